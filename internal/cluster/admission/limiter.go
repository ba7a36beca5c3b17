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
	// minCallsPerCore for each processor are never refused. A busy node's calls leave in batches, so about
	// 30 are inside in normal running, and a floor of 32 refused reads while cores were idle.
	minCallsPerCore = 64
	// minDeletesPerCore is over 100 ms of a processor's work. Without any limit, a flood of them closed its connections and most failed.
	minDeletesPerCore = 1024
	// maxCalls is about as many as a budget holds, so the limiter is then wide open.
	maxCalls = 16 << 10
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
	Unlimited Kind = iota
	Read
	Insert
	// Delete is refused only in a flood of deletes. Its caller is its connection, so that the flood does not keep out another client's takedown.
	Delete
)

// Limiter is an adaptive concurrency limit. It refuses the calls that a gateway has no processor
// time for, before it has decoded them. Let in, they would stand in one run queue with the replies,
// replication streams and barriers that earlier calls are waiting for, and every call would be late.
//
// Only that queue closes it. Calls that wait for another node, however many, use no
// processor: a failover is not overload, and slow query nodes are for the SearchQueue.
//
// A caller is the number of a token or a user. One that has less than its share of the limit, by weight,
// is let in all the same, so one caller's flood does not have another's calls refused.
type Limiter struct {
	// Backlog, if it is set before the first call, counts the reads that wait for a processor without a goroutine.
	Backlog func() int
	// Weight, if it is set before the first call, returns a caller's weight. Otherwise each has 1.
	Weight func(caller int) int

	processors int
	runnable   func() int // goroutines waiting for a processor
	turnstile  turnstile  // for reads, while others are being refused

	mu                     sync.Mutex // guards the fields below
	reads, writes, deletes gate
	rows                   float64 // that rationed inserts may yet have; negative after a large one
	bulk                   bulkPace
}

// gate is a Limiter's count and limit of one kind of call.
type gate struct {
	inside   int                // let in, and not yet answered
	byCaller map[int]callerLoad // for each caller that has any
	weights  int                // of those callers, in all
	limit    float64
	floor    int // of limit, for each processor
	sampled  time.Time
	refused  time.Time // when a call last was, for want of processor time
}

type callerLoad struct{ inside, weight int }

func openGate(floor int) gate {
	return gate{limit: maxCalls, floor: floor, byCaller: map[int]callerLoad{}}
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
		processors: cpu.Cores(), rows: maxRowTokens, runnable: runnable,
		reads: openGate(minCallsPerCore), writes: openGate(minCallsPerCore), deletes: openGate(minDeletesPerCore),
		turnstile: turnstile{burst: burstPerCore * cpu.Cores(), yield: cpu.Yield},
	}
}

// Admit lets a call in and receives its request, or refuses it. An insert, which may be long, is refused
// unread. A call enters only once it has arrived, or clients that never send their requests could fill the limiter.
func (l *Limiter) Admit(kind Kind, caller int, now time.Time, receive func() ([]byte, error)) ([]byte, error) {
	if kind == Insert {
		if err := l.Check(kind, caller, now); err != nil {
			return nil, err
		}
	}
	body, err := receive()
	if err != nil {
		return nil, err
	}
	if kind == Insert {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.count(&l.writes, caller, 1)
		return body, nil
	}
	now = time.Now()
	err = l.Enter(kind, caller, now)
	if err == nil && kind == Read {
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
	return now.Sub(l.reads.refused) < cooldown
}

// Check refuses a call that Enter would refuse, and lets none in.
func (l *Limiter) Check(kind Kind, caller int, now time.Time) error {
	if kind == Unlimited {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.judge(kind, caller, now)
}

// Enter lets a call in or refuses it. The caller ends one that was let in with Leave.
func (l *Limiter) Enter(kind Kind, caller int, now time.Time) error {
	if kind == Unlimited {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.judge(kind, caller, now); err != nil {
		return err
	}
	l.count(l.gateOf(kind), caller, 1)
	if kind == Read {
		l.bulk.noteRead(now)
		l.rows = min(l.rows+rowsPerRead, maxRowTokens)
	}
	return nil
}

func (l *Limiter) gateOf(kind Kind) *gate {
	switch kind {
	case Read:
		return &l.reads
	case Insert:
		return &l.writes
	}
	return &l.deletes
}

// judge returns the refusal of a call, or nil. The caller holds mu.
func (l *Limiter) judge(kind Kind, caller int, now time.Time) error {
	if kind == Insert && l.rows <= 0 && now.Sub(l.reads.refused) < rationing {
		return ErrSaturated
	}
	g := l.gateOf(kind)
	l.adjust(g, now)
	if g.inside < int(g.limit) || g.isWithinShare(caller, int(g.limit)) {
		return nil
	}
	// A gate that is wide open is full of calls that wait for other nodes, and other calls take nothing from those.
	if g.limit < maxCalls {
		g.refused = now
	}
	return ErrSaturated
}

// isWithinShare reports whether a caller has fewer calls inside than its share of a limit.
func (g *gate) isWithinShare(caller, limit int) bool {
	load, known := g.byCaller[caller]
	return !known || load.inside*g.weights < limit*load.weight
}

// count adds to a caller's calls inside a gate. The caller holds mu.
func (l *Limiter) count(g *gate, caller, change int) {
	load, known := g.byCaller[caller]
	if !known {
		load.weight = 1
		if l.Weight != nil && g != &l.deletes {
			load.weight = l.Weight(caller)
		}
		g.weights += load.weight
	}
	g.inside += change
	load.inside += change
	g.byCaller[caller] = load
	if load.inside == 0 {
		g.weights -= load.weight
		delete(g.byCaller, caller)
	}
}

// Leave ends a call that was admitted at some time. A read's latency steers the pace of bulk inserts.
func (l *Limiter) Leave(kind Kind, caller int, admitted time.Time) {
	if kind == Unlimited {
		return
	}
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(l.gateOf(kind), caller, -1)
	if kind == Read {
		l.bulk.feedback.observe(now, now.Sub(admitted))
	}
}

// Charge counts an insert's rows, which are known only once it has been let in.
func (l *Limiter) Charge(rows int, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.reads.refused) < rationing {
		l.rows -= float64(rows)
	}
}

// adjust moves a limit to where the gateway is crowded half the time. Crowding
// with few of its calls inside, as in a bulk load, is not for those to pay for.
func (l *Limiter) adjust(g *gate, now time.Time) {
	since, least := now.Sub(g.sampled), g.floor*l.processors
	if since < sampleEvery {
		return
	}
	g.sampled = now
	if g.inside >= least/2 && l.waiting() > longRunQueue*l.processors {
		since = -min(since, maxSampleSpan)
		if now.Sub(g.refused) < cooldown {
			g.limit = min(g.limit, 1.5*float64(g.inside))
		}
	}
	g.limit = max(min(g.limit*math.Exp2(float64(since)/float64(halving)), maxCalls), float64(least))
}

// waiting returns how many goroutines and reads are waiting for a processor.
func (l *Limiter) waiting() int {
	waiting := l.runnable() + l.turnstile.backlog()
	if l.Backlog != nil {
		waiting += l.Backlog()
	}
	return waiting
}
