package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// maxRulingWait is how long one request for a ruling is held. It is well under challengeCallTimeout.
	maxRulingWait = 100 * time.Millisecond
	// maxChallengeCalls bounds the calls from other gateways that are handled at once.
	maxChallengeCalls = 1024
	// maxChallengedRequests bounds each of a table's two maps, and maxIdenticalCalls the calls
	// that are followed for one request. A call whose record is lost cannot show that it is new, which is safe.
	maxChallengedRequests, maxIdenticalCalls = 1 << 14, 256
	// maxChallengeDrain outlasts the longest hold, and the rounds before it.
	maxChallengeDrain = maxHold + time.Second
	// challengeDrainPause is the time between a stopping gateway's looks at its table. It lets the last reply leave.
	challengeDrainPause = 50 * time.Millisecond
)

// DrainChallenges leaves new challenges to the other gateways, and waits for the end of those whose records are here.
func (g *Gateway) DrainChallenges() { g.challenges.drain() }

// ChallengeTable holds the records of challenged calls. The zero value is empty.
//
// An answer is timed before it leaves, and an arrival after it has happened. So the time that
// messages take can make a new call look like a retry, and never the reverse.
type ChallengeTable struct {
	mu           sync.Mutex // guards the maps, and what they point to
	newer, older map[challengeKey]*identicalCalls
	draining     atomic.Bool
}

// serve handles protocol.KindChallenge.
func (t *ChallengeTable) serve(ctx context.Context, ask protocol.AskChallenge) (protocol.ChallengeFound, error) {
	if t.draining.Load() && !t.has(ask, time.Now()) {
		return protocol.ChallengeFound{}, failure.Unavailable.Errorf("this gateway is stopping")
	}
	return t.Answer(ctx, ask), nil
}

func (t *ChallengeTable) drain() {
	t.draining.Store(true)
	for end := time.Now().Add(maxChallengeDrain); time.Now().Before(end); {
		wasEmpty := t.empty(time.Now())
		time.Sleep(challengeDrainPause)
		if wasEmpty && t.empty(time.Now()) {
			return
		}
	}
}

// empty reports whether every record has been collected or has expired.
func (t *ChallengeTable) empty(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, requests := range []map[challengeKey]*identicalCalls{t.newer, t.older} {
		for key := range requests {
			calls := t.find(protocol.AskChallenge{Client: key.client, Request: key.request}, now)
			awaited := slices.ContainsFunc(calls.rulings, func(r ruling) bool { return !r.withdrawn })
			if calls.test != nil || len(calls.records) > 0 || awaited {
				return false
			}
		}
	}
	return true
}

type challengeKey struct{ client, request uint64 }

// identicalCalls has the records of one request. Threads that share a client can make it at the same time.
type identicalCalls struct {
	records []challengeRecord // of Go and Node calls, oldest first
	test    *backoffTest      // of pymilvus calls, or nil
	rulings []ruling          // that their attempts have yet to collect
	threads threadLateness
	changed chan struct{} // closed when those who await a ruling should look again, or nil
}

type challengeRecord struct {
	protocol.Challenge
	answered time.Time
}

// Answer carries out an operation. Only AwaitRuling waits, and for no longer than maxRulingWait.
func (t *ChallengeTable) Answer(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound {
	began := time.Now()
	arrived, end := began.Add(-ask.Ago), began.Add(maxRulingWait)
	for now := began; ; now = time.Now() {
		found, due, changed := t.answer(ask, arrived, now)
		if changed == nil || !now.Before(end) {
			return found
		}
		select {
		case <-ctx.Done():
			return found
		case <-changed:
		case <-time.After(min(due.Sub(now), end.Sub(now))):
		}
	}
}

// answer is Answer without the wait. For an attempt that has no ruling yet, it also says when to ask again.
func (t *ChallengeTable) answer(ask protocol.AskChallenge, arrived, now time.Time) (found protocol.ChallengeFound, due time.Time, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	calls := t.find(ask, now)
	if makesRecord(ask) || ask.Op == protocol.Withdraw {
		t.keep(ask, calls)
	}
	switch ask.Op {
	case protocol.PutChallenge:
		calls.records = append(calls.records[:min(len(calls.records), maxIdenticalCalls-1)], challengeRecord{ask.Challenge, now})
	case protocol.TakeChallenge:
		found = calls.take(arrived)
	case protocol.NoteArrival:
		if calls.test != nil && calls.test.count(ask.Attempt, arrived, now) != nil {
			found = protocol.ChallengeFound{Found: true, Challenge: calls.test.Challenge, Absence: arrived.Sub(calls.test.answered)}
		}
	case protocol.NoteDeparture:
		calls.depart(ask.Attempt)
	case protocol.Withdraw:
		calls.withdraw(ask.Attempt, now)
	case protocol.AwaitRuling:
		found, due = calls.await(ask, arrived, now)
		if found.Ruling == protocol.Undecided {
			if calls.changed == nil {
				calls.changed = make(chan struct{})
			}
			changed = calls.changed
		}
	}
	return found, due, changed
}

func makesRecord(ask protocol.AskChallenge) bool {
	return ask.Op == protocol.PutChallenge || ask.Op == protocol.AwaitRuling
}

func (t *ChallengeTable) keep(ask protocol.AskChallenge, calls *identicalCalls) {
	if t.newer == nil || len(t.newer) == maxChallengedRequests {
		t.newer, t.older = map[challengeKey]*identicalCalls{}, t.newer
	}
	t.newer[challengeKey{ask.Client, ask.Request}] = calls
}

// adopt goes on with a test that another gateway began, and reports whether the attempt is to be sent back. The record counts that answer.
func (t *ChallengeTable) adopt(ask protocol.AskChallenge, record protocol.Challenge) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	calls := t.find(ask, now)
	if calls.test != nil {
		return false
	}
	t.keep(ask, calls)
	calls.test = newBackoffTest(record, record.Answers, ask.Attempt, now)
	calls.test.began = now.Add(record.FirstHeld - record.Elapsed)
	return true
}

// has reports whether the table holds anything that an operation needs.
func (t *ChallengeTable) has(ask protocol.AskChallenge, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	calls := t.find(ask, now)
	return calls.test != nil || calls.rulingOf(ask.Attempt) >= 0 || ask.Op == protocol.TakeChallenge && len(calls.records) > 0
}

// find returns the records of a request, without those that have expired. If there are none, the result is not in the table.
func (t *ChallengeTable) find(ask protocol.AskChallenge, now time.Time) *identicalCalls {
	key := challengeKey{ask.Client, ask.Request}
	calls := cmp.Or(t.newer[key], t.older[key])
	if calls == nil {
		return &identicalCalls{}
	}
	calls.records = slices.DeleteFunc(calls.records, func(r challengeRecord) bool { return now.Sub(r.answered) >= protocol.ChallengeLife })
	calls.rulings = slices.DeleteFunc(calls.rulings, func(r ruling) bool { return now.Sub(r.made) >= protocol.ChallengeLife })
	if calls.test != nil && calls.test.abandoned(now) {
		calls.test = nil
	}
	return calls
}

// take returns the record of a Go or Node call whose next attempt has arrived.
func (c *identicalCalls) take(arrived time.Time) protocol.ChallengeFound {
	i := slices.IndexFunc(c.records, func(r challengeRecord) bool { return arrived.Sub(r.answered) >= r.Soonest })
	if i < 0 {
		return protocol.ChallengeFound{}
	}
	r := c.records[i]
	if r.New || !r.Shared { // Otherwise it is about the client, and serves all of its calls.
		c.records = slices.Delete(c.records, i, i+1)
	}
	return protocol.ChallengeFound{Found: true, Challenge: r.Challenge, Absence: arrived.Sub(r.answered)}
}
