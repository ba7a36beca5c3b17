package milvus

import (
	"math"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cpu"
	"github.com/parcelbright/tidewater/internal/failure"
)

// journal/overload.md has the trials behind these.
const (
	// A gateway is crowded when more than longRunQueue goroutines wait for each
	// processor. At the highest rate that met the latency target the median was one.
	longRunQueue = 16
	// leastReads for each processor are never refused. Fewer left cores idle, and
	// twice as many missed the latency target.
	leastReads = 32
	// mostReads is about as many as the reads' budget holds, so the valve is then wide open.
	mostReads = 16 << 10
	// The limit halves in each halving that the gateway is crowded, and doubles in each
	// that it is not. So a burst must last over half a second to be taken for overload.
	halving = 100 * time.Millisecond
	// One look at the run queue stands for the time since the last, but for no more
	// than longestLook of crowding: a process that was paused is not overloaded.
	lookEvery, longestLook = 5 * time.Millisecond, 50 * time.Millisecond
	// For wariness after a refusal, crowding brings the limit straight down to near the
	// reads inside. Otherwise each lull would let a queue build for half a second again.
	wariness = 2 * time.Second
	// For rationing after each refused read, inserts get rowsPerRead for each read that
	// is let in, a quarter more than the standard workload's, and may save up mostRows.
	rationing             = 100 * time.Millisecond
	rowsPerRead, mostRows = 3, 4096
)

var errSaturated = failure.Overloaded.Errorf("this gateway has more calls than processor time; retry later")

// flow says how the valve treats a kind of call.
type flow int

const (
	free flow = iota // as every delete is
	reading
	inserting
)

// valve refuses the calls that a gateway has no processor time for, before it has decoded
// them. Let in, they would stand in one run queue with the replies, feeds and barriers
// that earlier calls are waiting for, and every call would be late.
//
// Only that queue closes it. Calls that wait for another node, however many, use no
// processor: a failover is not overload, and slow query nodes are for the gateway's gate.
type valve struct {
	processors int
	runnable   func() int // goroutines waiting for a processor

	mu      sync.Mutex // guards the fields below
	reads   int        // let in, and not yet answered
	limit   float64    // on reads
	looked  time.Time
	refused time.Time // when a read last was
	rows    int       // that rationed inserts may yet have; negative after a large one
	bulk    bulkPace
}

func newValve() *valve {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return &valve{processors: cpu.Cores(), limit: mostReads, rows: mostRows, runnable: func() int {
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}}
}

// admit is enter for a call whose request has yet to be received. An insert, which may be
// long, is refused unread. A read enters only once it has arrived, or clients that never
// send their requests could fill the valve.
func (v *valve) admit(f flow, now time.Time, receive func() ([]byte, error)) ([]byte, error) {
	if f != reading {
		if err := v.enter(f, now); err != nil {
			return nil, err
		}
		return receive()
	}
	body, err := receive()
	if err != nil {
		return nil, err
	}
	return body, v.enter(f, time.Now())
}

// enter lets a call in or refuses it. The caller ends one that was let in with leave.
func (v *valve) enter(f flow, now time.Time) error {
	if f == free {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if f == inserting {
		if v.rows <= 0 && now.Sub(v.refused) < rationing {
			return errSaturated
		}
		return nil
	}
	if v.adjust(now); v.reads >= int(v.limit) {
		v.refused = now
		return errSaturated
	}
	v.bulk.noteRead(now)
	v.reads, v.rows = v.reads+1, min(v.rows+rowsPerRead, mostRows)
	return nil
}

func (v *valve) leave(f flow) {
	if f == reading {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.reads--
	}
}

// charge counts an insert's rows, which are known only once it has been let in.
func (v *valve) charge(rows int, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if now.Sub(v.refused) < rationing {
		v.rows -= rows
	}
}

// adjust moves the limit to where the gateway is crowded half the time. Crowding
// with few reads inside, as in a bulk load, is not for reads to pay for.
func (v *valve) adjust(now time.Time) {
	since, least := now.Sub(v.looked), leastReads*v.processors
	if since < lookEvery {
		return
	}
	if v.looked = now; v.reads >= least/2 && v.runnable() > longRunQueue*v.processors {
		since = -min(since, longestLook)
		if now.Sub(v.refused) < wariness {
			v.limit = min(v.limit, 1.5*float64(v.reads))
		}
	}
	v.limit = max(min(v.limit*math.Exp2(float64(since)/float64(halving)), mostReads), float64(least))
}
