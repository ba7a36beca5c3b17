package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// diskCheckEvery is several times the pause between an idle shard's writes, so a disk
// that holds a working replica is never probed.
const diskCheckEvery = time.Second

// diskHealth tracks whether the node's log disk works, even while it holds no replica. A spare
// node with a failed disk must not be given one, and a node whose replicas have all been moved
// away must notice when its disk works again.
type diskHealth struct {
	// idleChecks counts the checks since a write last succeeded. Counting checks instead of
	// time keeps a process that was paused from blaming its disk.
	idleChecks atomic.Int32
	lastError  atomic.Pointer[error] // of the last write, or nil if that succeeded
}

// record notes the result of a write by a replica or by the probe.
func (d *diskHealth) record(err error) {
	if err != nil {
		d.lastError.Store(&err)
		return
	}
	d.lastError.Store(nil)
	d.idleChecks.Store(0)
}

// watchDisk probes the disk whenever nothing has been written to it for a while, until ctx ends.
func (s *Server) watchDisk(ctx context.Context) {
	done := make(chan struct{})
	defer func() { <-done }()
	due := wait.NewSignal()
	go func() { // A probe may hang, and the checks must go on meanwhile.
		defer close(done)
		for {
			select {
			case <-due:
				s.disk.record(raftlog.Probe(raftlog.Dir(s.Dir)))
			case <-ctx.Done():
				return
			}
		}
	}()
	for wait.Sleep(ctx, diskCheckEvery) == nil {
		if s.disk.idleChecks.Add(1) > 1 {
			due.Raise()
		}
	}
}

// diskFailed reports whether nothing can be written here, or some replica cannot write its log or list its folder.
func (s *Server) diskFailed() bool {
	// The first two checks pass before a probe starts.
	if time.Duration(s.disk.idleChecks.Load()-2)*diskCheckEvery >= raftlog.DiskTimeout {
		return true
	}
	for _, r := range s.all() {
		if last := r.report(); last.diskFailed || errors.Is(last.openError, raftlog.ErrBadFolder) {
			return true
		}
	}
	return false
}

// diskProblems describes a failed disk, and the replicas whose logs cannot be opened.
func (s *Server) diskProblems() (problems []protocol.Problem) {
	if s.diskFailed() {
		cause := "writes do not return"
		if err := s.disk.lastError.Load(); err != nil {
			cause = (*err).Error()
		}
		detail := fmt.Sprintf("logs cannot be written in %s (%s), so this node acknowledges no writes", s.Dir, cause)
		for _, r := range s.all() {
			if err := r.report().openError; errors.Is(err, raftlog.ErrBadFolder) {
				detail = fmt.Sprintf("a log's folder in %s cannot be listed (%v), so this node's replicas are moved to any spare nodes", s.Dir, err)
			}
		}
		problems = append(problems, protocol.Problem{Kind: "log_disk_failed", Detail: detail})
	}
	var unopened []string
	for _, r := range s.all() {
		if err := r.report().openError; err != nil {
			unopened = append(unopened, fmt.Sprintf("shard %s is not running here: %v", r.name, err))
		}
	}
	slices.Sort(unopened)
	for _, detail := range unopened {
		problems = append(problems, protocol.Problem{Kind: "log_not_open", Detail: detail})
	}
	return problems
}
