package admission

import (
	"math"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// journal/cluster/overload.md has the trials behind these.
const (
	// A gateway is crowded when more than longRunQueue goroutines wait for each
	// processor. At the highest rate that met the latency target the median was one.
	longRunQueue = 16
	// minReadsPerCore for each processor are never refused. A busy node's calls leave in batches, so about
	// 30 are inside in normal running, and a floor of 32 refused reads while cores were idle.
	minReadsPerCore = 64
	// maxReads is about as many as the reads' budget holds, so the limiter is then wide open.
	maxReads = 16 << 10
	// The limit halves in each halving that the gateway is crowded, and doubles in each
	// that it is not. So a burst must last over half a second to be taken for overload.
	halving = 100 * time.Millisecond
	// One look at the run queue stands for the time since the last, but for no more
	// than maxSampleSpan of crowding: a process that was paused is not overloaded.
	sampleEvery, maxSampleSpan = 5 * time.Millisecond, 50 * time.Millisecond
	// For cooldown after a refusal, crowding brings the limit straight down to near the
	// reads inside. Otherwise each lull would let a queue build for half a second again.
	cooldown = 2 * time.Second
	// For rationing after each refused read, inserts get rowsPerRead for each read that
	// is let in, and may save up maxRowTokens. That is the standard workload's ratio, so both lose the same share.
	rationing                 = 100 * time.Millisecond
	rowsPerRead, maxRowTokens = 2.4, 4096
)

// ErrSaturated is how a Limiter refuses a call.
var ErrSaturated = failure.Overloaded.Errorf("this gateway has more calls than processor time; retry later")

// Kind says how the limiter treats a kind of call.
type Kind int

// The kinds of call.
const (
	Unlimited Kind = iota // as every delete is
	Read
	Insert
)

// Limiter is an adaptive concurrency limit. It refuses the calls that a gateway has no processor
// time for, before it has decoded them. Let in, they would stand in one run queue with the replies,
// feeds and barriers that earlier calls are waiting for, and every call would be late.
//
// Only that queue closes it. Calls that wait for another node, however many, use no
// processor: a failover is not overload, and slow query nodes are for the SearchQueue.
//
// A caller is the number of a token. One that has less than an equal share of the limit is
// let in all the same, so a flood with one token does not have another's reads refused.
type Limiter struct {
	// Backlog, if it is set before the first call, counts the reads that wait for a processor without a goroutine.
	Backlog func() int

	processors int
	runnable   func() int // goroutines waiting for a processor
	turnstile  turnstile  // for reads, while others are being refused

	mu       sync.Mutex  // guards the fields below
	reads    int         // let in, and not yet answered
	byCaller map[int]int // those reads, for each caller that has any
	limit    float64     // on reads
	sampled  time.Time
	refused  time.Time // when a read last was, for want of processor time
	rows     float64   // that rationed inserts may yet have; negative after a large one
	bulk     bulkPace
}

// NewLimiter returns a limiter that is wide open.
func NewLimiter() *Limiter {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return NewLimiterFor(func() int {
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	})
}

// NewLimiterFor is NewLimiter with another source for the number of goroutines that wait for a processor.
func NewLimiterFor(runnable func() int) *Limiter {
	return &Limiter{
		processors: cpu.Cores(), limit: maxReads, rows: maxRowTokens, runnable: runnable, byCaller: map[int]int{},
		turnstile: turnstile{burst: burstPerCore * cpu.Cores(), yield: cpu.Yield},
	}
}

// Admit lets a call in and receives its request, or refuses it. An insert, which may be
// long, is refused unread. A read enters only once it has arrived, or clients that never
// send their requests could fill the limiter.
func (l *Limiter) Admit(kind Kind, caller int, now time.Time, receive func() ([]byte, error)) ([]byte, error) {
	if kind != Read {
		if err := l.Enter(kind, caller, now); err != nil {
			return nil, err
		}
		return receive()
	}
	body, err := receive()
	if err != nil {
		return nil, err
	}
	now = time.Now()
	err = l.Enter(kind, caller, now)
	if err == nil {
		l.AwaitTurn(now)
	}
	return body, err
}

// AwaitTurn holds back a read that has a goroutine of its own, while others are being refused.
func (l *Limiter) AwaitTurn(now time.Time) {
	if l.overloaded(now) {
		l.turnstile.pass()
	}
}

func (l *Limiter) overloaded(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Sub(l.refused) < cooldown
}

// Enter lets a call in or refuses it. The caller ends one that was let in with Leave.
func (l *Limiter) Enter(kind Kind, caller int, now time.Time) error {
	if kind == Unlimited {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if kind == Insert {
		if l.rows <= 0 && now.Sub(l.refused) < rationing {
			return ErrSaturated
		}
		return nil
	}
	l.adjust(now)
	if l.reads >= int(l.limit) && l.byCaller[caller]*len(l.byCaller) >= int(l.limit) {
		// A limiter that is wide open is full of reads that wait for other nodes, and inserts take nothing from those.
		if l.limit < maxReads {
			l.refused = now
		}
		return ErrSaturated
	}
	l.bulk.noteRead(now)
	l.byCaller[caller]++
	l.reads, l.rows = l.reads+1, min(l.rows+rowsPerRead, maxRowTokens)
	return nil
}

// Leave ends a call that was admitted at some time. A read's latency steers the pace of bulk inserts.
func (l *Limiter) Leave(kind Kind, caller int, admitted time.Time) {
	if kind != Read {
		return
	}
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bulk.feedback.observe(now, now.Sub(admitted))
	l.reads--
	l.byCaller[caller]--
	if l.byCaller[caller] == 0 {
		delete(l.byCaller, caller)
	}
}

// Charge counts an insert's rows, which are known only once it has been let in.
func (l *Limiter) Charge(rows int, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.refused) < rationing {
		l.rows -= float64(rows)
	}
}

// adjust moves the limit to where the gateway is crowded half the time. Crowding
// with few reads inside, as in a bulk load, is not for reads to pay for.
func (l *Limiter) adjust(now time.Time) {
	since, least := now.Sub(l.sampled), minReadsPerCore*l.processors
	if since < sampleEvery {
		return
	}
	l.sampled = now
	if l.reads >= least/2 && l.waiting() > longRunQueue*l.processors {
		since = -min(since, maxSampleSpan)
		if now.Sub(l.refused) < cooldown {
			l.limit = min(l.limit, 1.5*float64(l.reads))
		}
	}
	l.limit = max(min(l.limit*math.Exp2(float64(since)/float64(halving)), maxReads), float64(least))
}

// waiting returns how many goroutines and reads are waiting for a processor.
func (l *Limiter) waiting() int {
	waiting := l.runnable() + l.turnstile.backlog()
	if l.Backlog != nil {
		waiting += l.Backlog()
	}
	return waiting
}
