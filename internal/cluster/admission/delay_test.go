package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// station is a simulated cluster behind a DelayLimit: one queue, and then a fixed latency. It moves a millisecond at a time.
type station struct {
	DelayLimit
	policy   *DelayPolicy
	capacity float64 // calls a second
	latency  time.Duration
	// So many of the calls also wait for a slow node, for about so long.
	slowShare float64
	slowBy    time.Duration

	now            time.Time
	random         *rand.Rand
	credit         float64
	queued         []time.Time
	served         []servedCall
	refusals, done int
	slowest        time.Duration
}

type servedCall struct{ entered, ends time.Time }

func eachPolicy(t *testing.T, test func(*testing.T, *station)) {
	for name, policy := range map[string]*DelayPolicy{"searches": searchDelay, "writes": WriteDelay} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				s := &station{policy: policy, capacity: 4000, latency: 5 * time.Millisecond, now: time.Unix(1, 0), random: rand.New(rand.NewPCG(seed, 0))}
				s.run(2000, time.Second)
				test(t, s)
			}
		})
	}
}

// run offers calls at random, at some mean rate, and counts afresh what becomes of them.
func (s *station) run(rate float64, length time.Duration) {
	s.refusals, s.done, s.slowest = 0, 0, 0
	for range length / time.Millisecond {
		for gap := s.random.ExpFloat64(); gap < rate/1000; gap += s.random.ExpFloat64() {
			s.offer()
		}
		s.tick()
	}
}

func (s *station) offer() {
	if s.Enter(context.Background(), s.policy, s.now) == nil {
		s.queued = append(s.queued, s.now)
	} else {
		s.refusals++
	}
}

func (s *station) tick() {
	s.now = s.now.Add(time.Millisecond)
	s.credit += s.capacity / 1000
	for ; s.credit >= 1 && len(s.queued) > 0; s.credit-- {
		latency := s.latency
		if s.slowShare > 0 && s.random.Float64() < s.slowShare {
			latency += time.Duration((0.5 + s.random.Float64()) * float64(s.slowBy))
		}
		s.served, s.queued = append(s.served, servedCall{s.queued[0], s.now.Add(latency)}), s.queued[1:]
	}
	s.credit = min(s.credit, 1)
	s.served = slices.DeleteFunc(s.served, func(c servedCall) bool {
		if c.ends.After(s.now) {
			return false
		}
		s.Leave(s.policy, c.entered, s.now, true)
		s.done, s.slowest = s.done+1, max(s.slowest, s.now.Sub(c.entered))
		return true
	})
}

// slowed is run with only a share of the capacity.
func (s *station) slowed(share, rate float64, length time.Duration) {
	usual := s.capacity
	s.capacity *= share
	s.run(rate, length)
	s.capacity = usual
}

// Bug 1442.
func TestAnOverloadIsRefusedAndEndsWithItsCause(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		for _, c := range []struct{ share, rate float64 }{{1, 8000}, {1, 5000}, {1, 40_000}, {0.25, 2000}} {
			s.slowed(c.share, c.rate, 6*time.Second)
			s.slowed(c.share, c.rate, 5*time.Second)
			if peak := 5 * c.share * s.capacity; float64(s.done) < 0.97*peak || s.slowest > 200*time.Millisecond {
				t.Errorf("%+v: %d of a possible %.0f were done, in up to %v", c, s.done, peak, s.slowest)
			}
			s.run(3000, 500*time.Millisecond)
			s.run(3000, 2*time.Second)
			if s.refusals > 0 || s.slowest > 20*time.Millisecond || s.limit != 0 {
				t.Errorf("%+v: afterwards %d were refused, and one took %v", c, s.refusals, s.slowest)
			}
		}
	})
}

func TestAStallWithCapacityToSpareRefusesNothing(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		for _, rate := range []float64{1000, 2800, 3600} {
			for _, share := range []float64{0, 0.1, 0.5} { // of the nodes, that go on
				s.slowed(share, rate, 150*time.Millisecond)
				refusals := s.refusals
				s.run(rate, 3*time.Second+time.Duration(s.random.IntN(100))*time.Millisecond)
				if refusals+s.refusals > 0 {
					t.Errorf("at %.0f a second, with %.1f of the capacity left, %d were refused", rate, share, refusals+s.refusals)
				}
			}
		}
	})
}

func TestAnOutageRefusesNothing(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		s.slowed(0, 2000, 2*time.Second)
		refusals := s.refusals
		s.run(2000, 3*time.Second)
		if refusals+s.refusals > 0 {
			t.Errorf("%d were refused", refusals+s.refusals)
		}
	})
}

func TestClientsThatWaitForTheirRepliesAreNeverRefused(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		for range 5000 {
			for range 2000 - s.inside {
				s.offer()
			}
			s.tick()
		}
		if s.refusals > 0 {
			t.Errorf("%d were refused", s.refusals)
		}
	})
}

// A slow disk or link makes every call late, but takes away no capacity.
func TestALongerLatencyIsNotTakenForAQueue(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		s.run(8000, 2*time.Second)
		s.latency = 200 * time.Millisecond
		s.run(2000, 8*time.Second)
		s.run(2000, 2*time.Second)
		if s.refusals > 0 {
			t.Errorf("%d were refused, with a limit of %.0f", s.refusals, s.limit)
		}
	})
}

func TestAClusterThatSeldomRunsIsOverloaded(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		for range 3 {
			s.slowed(0, 2000, 1200*time.Millisecond)
			s.run(2000, 10*time.Millisecond)
		}
		s.slowed(0, 2000, 2*time.Second)
		if s.refusals < 3500 {
			t.Errorf("only %d of about 4,000 were refused", s.refusals)
		}
		s.run(2000, 3*time.Second)
		s.run(2000, time.Second)
		if s.refusals > 0 {
			t.Errorf("%d were refused, 3 s after it had recovered", s.refusals)
		}
	})
}

// One gateway of many has a small part of the load, so its queue is long in time before it is in calls.
func TestAnOverloadOfFewWritesIsNoticedSoon(t *testing.T) {
	for seed := range uint64(4) {
		s := &station{policy: WriteDelay, capacity: 170, latency: 10 * time.Millisecond, now: time.Unix(1, 0), random: rand.New(rand.NewPCG(seed, 0))}
		s.run(70, time.Second)
		s.run(340, 1500*time.Millisecond)
		noticed := s.refusals > 0
		s.run(340, time.Second)
		s.run(340, 5*time.Second)
		if !noticed || s.slowest > 400*time.Millisecond || float64(s.done) < 0.97*5*s.capacity {
			t.Errorf("noticed within 1.5 s: %t; later %d were done, in up to %v", noticed, s.done, s.slowest)
		}
	}
}

// The first slow period has only some of them inside throughout, and the next has all.
func TestClientsThatWaitAreNotRefusedWhenTheClusterSlowsDown(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		s.run(0, 200*time.Millisecond)
		s.latency, s.capacity = 600*time.Millisecond, 1e6
		for range 5000 {
			for range 400 - s.inside {
				s.offer()
			}
			s.tick()
		}
		if s.refusals > 0 {
			t.Errorf("%d were refused", s.refusals)
		}
	})
}

// Bug 1720. Hosts take a part of some machine's cores at any moment, and a call waits for several machines.
func TestSlowNodesAreNoOverload(t *testing.T) {
	for name, c := range map[string]struct {
		share       float64
		least, most time.Duration
		lasts       time.Duration
	}{
		"one query node in four": {0.3, 100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second},
		"a leader of most":       {0.85, 300 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second},
		"some node of each":      {1, 20 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			eachPolicy(t, func(t *testing.T, s *station) {
				s.capacity, s.latency, s.slowShare = 6000, 25*time.Millisecond, c.share
				refusals := 0
				for range 10 * time.Second / c.lasts {
					s.slowBy = c.least + time.Duration(s.random.Int64N(int64(c.most-c.least)))
					s.run(3600, c.lasts)
					refusals += s.refusals
				}
				if refusals > 0 {
					t.Errorf("%d of about 36,000 were refused", refusals)
				}
			})
		})
	}
}

// Bug 1720.
func TestAStolenMomentIsNoOverload(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		for _, c := range []struct {
			share  float64 // of the capacity, that is left
			length time.Duration
		}{{0.1, 500 * time.Millisecond}, {0.3, 700 * time.Millisecond}, {0.5, 1500 * time.Millisecond}} {
			s.slowed(c.share, 2800, c.length)
			refusals := s.refusals
			s.run(2800, 3*time.Second+time.Duration(s.random.IntN(100))*time.Millisecond)
			if refusals+s.refusals > 0 {
				t.Errorf("%+v: %d were refused", c, refusals+s.refusals)
			}
		}
	})
}

func TestASlightOverloadIsRefusedInTheEnd(t *testing.T) {
	eachPolicy(t, func(t *testing.T, s *station) {
		s.run(4200, 10*time.Second)
		if s.refusals == 0 || s.slowest > 500*time.Millisecond {
			t.Errorf("%d were refused, and one took %v", s.refusals, s.slowest)
		}
	})
}
