package admission

import (
	"testing"
	"time"
)

// rig is a limiter of one processor, with a run queue and a clock that the test sets.
type rig struct {
	*Limiter
	queue int
	now   time.Time
}

func newRig() *rig {
	r := &rig{Limiter: NewLimiter(), now: time.Unix(1, 0)}
	r.processors, r.runnable = 1, func() int { return r.queue }
	return r
}

// admits leaves a read inside, and no other call.
func (r *rig) admits(kind Kind) bool {
	if kind == Read {
		return r.Enter(kind, 0, r.now) == nil
	}
	return r.Check(kind, 0, r.now) == nil
}

// offer tops up the reads inside to so many at every look, and counts the looks with a refusal.
func (r *rig) offer(reads int, length time.Duration) (refusals int) {
	for range length / sampleEvery {
		if r.now = r.now.Add(sampleEvery); r.reads.inside > 0 {
			r.Leave(Read, 0, time.Now())
		}
		for r.reads.inside < reads && r.admits(Read) {
		}
		if r.reads.inside < reads {
			refusals++
		}
		for r.reads.inside > int(r.reads.limit) {
			r.Leave(Read, 0, time.Now())
		}
	}
	return refusals
}

func saturatedRig() *rig {
	r := newRig()
	r.queue = 10 * longRunQueue
	r.offer(1000, 2*time.Second)
	return r
}

func TestLimiterRefusesNothingShortOfOverload(t *testing.T) {
	for name, story := range map[string]func(*rig) int{
		"thousands wait for a new leader": func(r *rig) int { return r.offer(5000, 3*time.Second) },
		"a burst of 0.4 s": func(r *rig) int {
			r.queue = 1000
			return r.offer(500, 400*time.Millisecond)
		},
		"a pause, and the calls that it held up": func(r *rig) int {
			r.offer(100, time.Second)
			r.queue, r.now = 1000, r.now.Add(10*time.Second)
			return r.offer(2000, 200*time.Millisecond)
		},
		"a few reads beside a bulk load, and then a burst": func(r *rig) int {
			r.queue = 1000
			return r.offer(minCallsPerCore/4, time.Minute) + r.offer(500, 400*time.Millisecond)
		},
	} {
		r := newRig()
		if refusals := story(r); refusals > 0 {
			t.Errorf("%s: %d refusals", name, refusals)
		}
		if r.Charge(1e6, r.now); !r.admits(Insert) {
			t.Errorf("%s: an insert was refused", name)
		}
	}
}

func TestLimiterClosesUnderOverloadAndOpensAfter(t *testing.T) {
	r := saturatedRig()
	if r.reads.inside != minCallsPerCore || r.admits(Read) || !r.admits(Unlimited) {
		t.Fatalf("%d reads are inside, and the limit is %.0f", r.reads.inside, r.reads.limit)
	}
	r.queue = 0
	r.offer(minCallsPerCore, 500*time.Millisecond)
	r.queue = 1000
	if r.offer(2*minCallsPerCore, 2*halving) == 0 {
		t.Error("a short lull let the queue build again")
	}
	r.queue = 0
	if r.offer(minCallsPerCore, time.Second); r.offer(5000, time.Second) > 0 {
		t.Errorf("a second after the overload the limit is %.0f", r.reads.limit)
	}
}

func TestLimiterRationsInsertsOnlyWhileItRefusesReads(t *testing.T) {
	const looks = 10_000 // each lets one read in
	taken := func(rowsOffered int) (rows int) {
		r := saturatedRig()
		for range looks {
			if r.offer(1000, sampleEvery); r.admits(Insert) {
				r.Charge(rowsOffered, r.now)
				rows += rowsOffered
			}
		}
		if r.now = r.now.Add(rationing); !r.admits(Insert) {
			t.Errorf("at %d rows a read, inserts are still refused when reads no longer are", rowsOffered)
		}
		return rows
	}
	for _, offered := range []int{3, 10, 5000} {
		if rows, share := taken(offered), int(rowsPerRead*looks); rows < share || rows > share+maxRowTokens+offered {
			t.Errorf("offered %d rows a read, it took %d in %d reads", offered, rows, looks)
		}
	}
}

func TestLimiterReadsTheRunQueue(t *testing.T) {
	if n := NewLimiter().runnable(); n < 0 { // it panics if the runtime has no such metric
		t.Errorf("%d goroutines are runnable", n)
	}
}

func TestReadsThatOnlyWaitDoNotRationInserts(t *testing.T) {
	r := newRig()
	if r.offer(maxCalls+1, time.Second) == 0 {
		t.Fatal("the limiter never filled")
	}
	r.Charge(1e6, r.now)
	if !r.admits(Insert) {
		t.Error("an insert was refused, although the processors are idle")
	}
}

// Bug 174: a flood of searches with one token had nearly all of another's refused.
func TestACallerKeepsItsShareOfASaturatedLimiter(t *testing.T) {
	r := saturatedRig()
	for r.admits(Read) {
	}
	admitted := 0
	for admitted < maxCalls && r.Enter(Read, 1, r.now) == nil {
		admitted++
	}
	if share := int(r.reads.limit+1) / 2; admitted != share || r.admits(Read) {
		t.Errorf("another caller had %d reads let in, of a limit of %.0f", admitted, r.reads.limit)
	}
	for range admitted {
		r.Leave(Read, 1, time.Now())
	}
	if len(r.reads.byCaller) != 1 {
		t.Errorf("a caller that has left still has a share: %v", r.reads.byCaller)
	}
}

// Bug 1442: only reads could close the limiter, so a flood of writes filled the run queue.
func TestWritesAloneCloseTheLimiter(t *testing.T) {
	r := newRig()
	r.queue = 10 * longRunQueue
	for range time.Second / sampleEvery {
		r.now = r.now.Add(sampleEvery)
		for range 10 {
			_ = r.Enter(Insert, 0, r.now)
		}
	}
	if r.writes.limit != minCallsPerCore || r.admits(Insert) || !r.admits(Read) || !r.admits(Unlimited) {
		t.Fatalf("the limit on writes is %.0f, and that on reads %.0f", r.writes.limit, r.reads.limit)
	}
	r.queue, r.now = 0, r.now.Add(time.Second)
	if !r.admits(Insert) {
		t.Error("writes are still refused a second after the overload")
	}
}

// Bug 1442.
func TestOnlyAFloodOfDeletesHasDeletesRefused(t *testing.T) {
	const flooder, other = 1, 2
	r := saturatedRig()
	for range minDeletesPerCore {
		r.now = r.now.Add(sampleEvery)
		if r.Enter(Delete, flooder, r.now) != nil {
			t.Fatalf("a delete was refused with only %d inside", r.deletes.inside)
		}
	}
	if r.Check(Delete, flooder, r.now) == nil || r.Enter(Delete, other, r.now) != nil || r.Enter(Delete, other, r.now) != nil {
		t.Errorf("with a limit of %.0f, the deletes inside are %v", r.deletes.limit, r.deletes.byCaller)
	}
}
