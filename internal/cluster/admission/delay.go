package admission

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// journal/cluster/overload-by-delay.md has the trials behind these.
const (
	// Delay is measured over periods of at least delayPeriod. Each ends as a call does, so a stall of everything is a single period.
	delayPeriod = 100 * time.Millisecond
	// A period is a step towards overload if the queue is longer than ever by queueGrowth, and any other takes back stepDecay of one.
	// So a slow node's queue, which stops growing once it matches that node's delay, is soon forgotten, and a lasting excess of 2% is not.
	queueGrowth, stepDecay = 1.02, 0.25
	// An overload has at least leastSteps, which a stall of 150 ms does not, and adds at least longDelay. A refusal is worse than such a wait.
	leastSteps, longDelay = 4, 250 * time.Millisecond
	// Its steps, times the time that its queue would take to clear, must also reach overloadEvidence. That takes a second
	// at twice the capacity and two at a quarter over it. A host that takes nine tenths of the cores for half a second stays below.
	overloadEvidence = 10 * time.Second
	// The estimate of throughput keeps rateMemory of itself each period, so that one hiccup does not empty the queue.
	rateMemory = 0.8
	// The limit is lifted once no call has been refused for liftAfter.
	liftAfter = time.Second
)

// DelayPolicy describes the calls of a DelayLimit.
type DelayPolicy struct {
	kind Kind
	// target is how much queueing may add to their latency under overload.
	target time.Duration
	// So many calls are always let in, and their latency counts as the unloaded one.
	least float64
	// newestFirst says that the queue serves its newest calls first, so the latency of those that end does not show its length.
	newestFirst bool
	refusal     error
}

// ErrTooManyWrites is how a limit with the WriteDelay policy refuses a call.
var ErrTooManyWrites = failure.Overloaded.Errorf("this collection is being sent more writes than the cluster can take; retry later")

// The policies. A lower target is below what busy hosts add to calls that meet no queue, and the limit then shrinks until cores are idle.
var (
	searchDelay = &DelayPolicy{kind: Read, target: 60 * time.Millisecond, least: 64, newestFirst: true, refusal: ErrTooManySearches}
	WriteDelay  = &DelayPolicy{kind: Insert, target: 60 * time.Millisecond, least: 16, refusal: ErrTooManyWrites}
)

// DelayLimit refuses the calls that would only lengthen a queue, wherever in the cluster that stands and whatever has made
// it slow. It is wide open until calls are long delayed and their number has kept growing. It then lets in as many as, by
// Little's law, the measured throughput clears in their unloaded latency plus a target. The rest are refused at once.
//
// The zero value is ready to use. Every call must bring the same policy.
type DelayLimit struct {
	sharedRate atomic.Uint64 // the bits of rate

	mu      sync.Mutex // guards the fields below
	inside  int
	changed time.Time // when inside last did
	period  delaySample

	unloaded time.Duration // the latency without a queue
	rate     float64       // calls that end each second
	longest  float64       // the queue's length when it last grew, or zero if calls are not delayed
	steps    float64       // towards an overload

	limit   float64 // zero unless there is an overload
	refused time.Time
}

// delaySample sums up one period.
type delaySample struct {
	start   time.Time
	ended   int           // calls that succeeded
	latency time.Duration // of those, in all
	spent   time.Duration // inside during the period, by all calls
}

// Enter lets a call in or refuses it, unless its Claim is within its share. The caller ends one that was let in with Leave.
func (l *DelayLimit) Enter(ctx context.Context, p *DelayPolicy, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.refused) > liftAfter {
		l.limit = 0
	}
	if l.limit > 0 && l.inside >= int(l.limit) && !claimOf(ctx).isWithinShare(p.kind, l.limit) {
		l.refused = now
		return p.refusal
	}
	l.count(now, 1)
	return nil
}

// Leave ends a call. One that has failed says nothing of the cluster's speed.
func (l *DelayLimit) Leave(p *DelayPolicy, entered, now time.Time, succeeded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count(now, -1)
	if !succeeded {
		return
	}
	l.period.ended++
	l.period.latency += now.Sub(entered)
	if now.Sub(l.period.start) >= delayPeriod {
		l.adjust(p, now)
		l.period = delaySample{start: now}
	}
}

func (l *DelayLimit) count(now time.Time, change int) {
	if l.changed.IsZero() {
		l.changed, l.period.start = now, now
	}
	if now.After(l.changed) { // Callers read the clock before they take the lock.
		l.period.spent += time.Duration(l.inside) * now.Sub(l.changed)
		l.changed = now
	}
	l.inside += change
}

// adjust acts on a period that has ended.
func (l *DelayLimit) adjust(p *DelayPolicy, now time.Time) {
	length := now.Sub(l.period.start)
	queue, latency := float64(l.period.spent)/float64(length), l.period.latency/time.Duration(l.period.ended)
	l.rate = max(float64(l.period.ended)/length.Seconds(), rateMemory*l.rate)
	l.sharedRate.Store(math.Float64bits(l.rate))
	if queue <= p.least || latency < l.unloaded {
		l.unloaded = latency
	}
	if p.newestFirst {
		latency = max(latency, time.Duration(queue/l.rate*float64(time.Second)))
	}
	allowed := l.unloaded + max(p.target, l.unloaded) // A node that runs in bursts needs a burst's worth of calls waiting.
	switch {
	case latency <= allowed:
		l.longest, l.steps = 0, 0
		l.limit *= 1 + (1-float64(latency)/float64(allowed))/2 // Half of the slack, since the effect shows a period late.
	case l.limit > 0:
		l.limit = max(l.rate*allowed.Seconds(), p.least)
	case queue >= queueGrowth*l.longest:
		l.steps++
		if l.longest > 0 && length >= 2*delayPeriod { // A cluster that seldom runs has few periods. The first may be one long stall.
			l.steps++
		}
		l.longest = queue
		if l.steps >= leastSteps && latency > l.unloaded+longDelay && l.steps*queue/l.rate >= overloadEvidence.Seconds() {
			l.limit, l.refused = max(l.rate*allowed.Seconds(), p.least), now
			l.longest, l.steps = 0, 0
		}
	case l.steps > stepDecay:
		l.steps -= stepDecay
	default:
		l.longest, l.steps = queue, 0
	}
}

// throughput returns how many calls have lately ended each second.
func (l *DelayLimit) throughput() float64 { return math.Float64frombits(l.sharedRate.Load()) }
