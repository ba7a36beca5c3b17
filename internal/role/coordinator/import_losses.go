package coordinator

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A file that ends the process which reads it would end every index node in turn. Nothing tells such an end from a kill
// for another reason, since the kernel's for lack of memory is the same signal. So a task that has lost a node waits for it to
// come back, and fails its job only if two stay down, or if it goes on losing them. A node that is paused, cut off or drained
// does not count, nor one that was dead already. Nor does any in a later stage, which reads only rows that have been checked.

const (
	maxNodesDown, maxLostProcesses = 2, 4
	// lossPatience is how long a task waits for its nodes. It is time for a lease to lapse, and for a restart.
	lossPatience = 15 * time.Second
)

// process is one run of a node.
type process struct {
	addr        transport.Addr
	incarnation uint64
}

func processAt(members []meta.Member, addr transport.Addr) process {
	for _, m := range members {
		if m.Addr == addr && m.Alive {
			return process{addr, m.Incarnation}
		}
	}
	return process{}
}

// hungUp reports whether a call had been sent when its peer closed the connection, as the kernel does for a process that ends.
func hungUp(err error) bool {
	closed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	return closed && strings.Contains(err.Error(), "call interrupted")
}

// taskLosses has the processes that have hung up on one task as it read a file.
type taskLosses struct {
	input     string
	processes []process
	last      time.Time
}

func (l *taskLosses) add(p process, now time.Time) {
	if p != (process{}) && !slices.Contains(l.processes, p) {
		l.processes, l.last = append(l.processes, p), now
	}
}

// mayRetry reports whether the task may be given to a node now. An error fails the job.
func (l *taskLosses) mayRetry(members []meta.Member, now time.Time) (bool, error) {
	var ended []transport.Addr
	down, allRestarted := map[transport.Addr]bool{}, true
	for _, p := range l.processes {
		switch processAt(members, p.addr) {
		case p: // Only the connection broke, or its lease has yet to lapse.
			allRestarted = false
		case process{}:
			ended, down[p.addr], allRestarted = append(ended, p.addr), true, false
		default:
			ended = append(ended, p.addr)
		}
	}
	if !allRestarted && now.Before(l.last.Add(lossPatience)) {
		return false, nil
	}
	if len(down) < maxNodesDown && len(ended) < maxLostProcesses {
		return true, nil
	}
	return false, failure.Invalid.Errorf("the index nodes %v each ended while reading %s, which may need more memory than they have; "+
		"write it with smaller pages and row groups, or start again if they were stopped for another reason", ended, l.input)
}

// stageLosses has the processes that have hung up on any of a stage's tasks since one last succeeded.
// One program writes all the parts of a folder, so they may all be bad alike, and no one task sees more than one loss.
type stageLosses struct{ taskLosses }

// mayStart returns how many of the ready tasks may begin. After a loss they run one at a time. An error fails the job.
func (l *stageLosses) mayStart(ready, running, indexNodes int, members []meta.Member, now time.Time) (int, error) {
	if len(l.processes) == 0 {
		return ready, nil
	}
	if indexNodes == 0 {
		_, err := l.mayRetry(members, now)
		return 0, err
	}
	return min(ready, max(1-running, 0)), nil
}
