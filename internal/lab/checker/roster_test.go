package checker

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The roster may leave out a key only if the plain walk did, or it cannot be live.
func TestTheRosterHidesNoKeyThatMatters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var calls []*Call
	for i := range 3000 {
		sent, key := time.Duration(1+7*i), int64(max(0, i/6-random.IntN(20)))
		c := call(pick(random, Insert, Delete, Delete, Count, Exact), sent, uint64(sent)+random.Uint64N(30), key)
		c.Returned += pick(random, 0, 0, 0, 1500*ms)
		if c.isRead() {
			c.Keys, c.Level, c.Bound = nil, pick(random, Strong, Bounded, Eventually), pick(random, 0, 10*time.Second)
			c.Timestamp -= random.Uint64N(c.Timestamp)
		} else {
			pick(random, unknown, refused, overREST, ownRead, ownRead, ownRead, ownRead)(c)
		}
		calls = append(calls, c)
	}
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
	r := newRoster(newModel(calls), calls)
	for _, c := range calls {
		if !c.isRead() {
			continue
		}
		got, skipGone := slices.Sorted(r.asked(c)), c.seesTakedowns() || c.Kind != Count
		var want []int64
		for key, l := range r.model {
			_, listed := slices.BinarySearch(got, int64(key))
			walked := l.born <= c.Returned && !(skipGone && l.gone < c.Sent)
			if walked && (listed || skipGone || slices.ContainsFunc(c.states(nil, l.writes), isInsert)) {
				want = append(want, int64(key))
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%v covers\n%v, not\n%v", c, got, want)
		}
	}
}

func TestATranslatedCallContainsTheTrueOne(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	theirClock := func(at time.Duration) time.Duration { return time.Hour + at*11/10 }
	var theirs, ours []beat
	for instant := 10 * ms; instant < time.Second; instant += 10 * ms {
		stay := func() time.Duration { return time.Duration(random.Int64N(int64(4 * ms))) }
		theirs = append(theirs, beat{theirClock(instant - stay()), theirClock(instant + stay())})
		ours = append(ours, beat{instant - stay(), instant + stay()})
	}
	for sent := 15 * ms; sent < 900*ms; sent += 700 * time.Microsecond {
		returned := sent + time.Duration(random.Int64N(int64(50*ms)))
		c := &Call{Sent: theirClock(sent), Returned: theirClock(returned)}
		if c.translate(theirs, ours); c.Sent > sent || c.Returned < returned || c.Returned-c.Sent > returned-sent+40*ms {
			t.Fatalf("a call from %v to %v became one from %v to %v", sent, returned, c.Sent, c.Returned)
		}
	}
}

func TestAnotherPartsWritesKeepTheirOrder(t *testing.T) {
	foreign := func(c *Call) { c.Origin, c.Sent, c.Returned = &Origin{1, c.Sent, c.Returned}, 0, 50*ms }
	calls := []*Call{with(put(10, 1, 1, 2), foreign), with(call(Delete, 30, 2, 1, 2), foreign), get(Strong, 100, 2, 10)}
	if broken := Check(&History{Calls: calls}).Broken(); broken&Takedowns == 0 {
		t.Errorf("a row that another part had deleted was returned, yet only this was broken: %v", broken)
	}
}
