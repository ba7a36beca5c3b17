package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// faultyHome is the home of every client. For a while it is paused, or dead.
type faultyHome struct {
	table       ChallengeTable
	from, until time.Time
	dead        bool
}

func (h *faultyHome) homesOf(uint64) []transport.Addr { return []transport.Addr{"home", "self"} }
func (h *faultyHome) TooSlow(transport.Addr) bool     { return false }

// downFor returns how long the home is yet to be down.
func (h *faultyHome) downFor() time.Duration {
	if time.Now().Before(h.from) {
		return 0
	}
	return time.Until(h.until)
}

// callHome carries out the operation even if its caller has given up.
func (h *faultyHome) callHome(ctx context.Context, _ transport.Addr, timeout time.Duration, ask protocol.AskChallenge) (protocol.ChallengeFound, error) {
	if h.dead && h.downFor() > 0 {
		return protocol.ChallengeFound{}, errors.New("connection refused")
	}
	replied := make(chan protocol.ChallengeFound, 1)
	go func() {
		time.Sleep(h.downFor())
		found := h.table.Answer(ctx, ask)
		time.Sleep(h.downFor())
		replied <- found
	}()
	select {
	case found := <-replied:
		return found, nil
	case <-time.After(timeout):
		return protocol.ChallengeFound{}, context.DeadlineExceeded
	}
}

func (h *faultyHome) newGateway() challengeRouter {
	return challengeRouter{h, "self", &ChallengeTable{}, &lodgedRequests{}}
}

// playThrough is play, with each attempt sent to the next of some gateways. It also returns when the last ruling dates the call.
func (p pythonThread) playThrough(t *testing.T, gateways ...challengeRouter) (found protocol.ChallengeFound, dated time.Time) {
	time.Sleep(p.starts)
	for failures := p.lost + 1; ; failures++ {
		arrived, g := time.Now(), gateways[(failures-p.lost-1)%len(gateways)]
		ask := protocol.AskChallenge{Op: protocol.NoteArrival, Attempt: rand.Uint64(), MaxHold: time.Minute}
		g.route(t.Context(), ask)
		ask.Op, ask.Challenge.Partial = protocol.AwaitRuling, failures == 1
		for found.Ruling = protocol.Undecided; found.Ruling == protocol.Undecided; found = g.route(t.Context(), ask) {
			ask.Ago = time.Since(arrived)
			ask.Challenge.Elapsed = ask.Ago
		}
		if found.Ruling != protocol.SendBack {
			return found, arrived.Add(-found.Absence - found.Challenge.Elapsed)
		}
		time.Sleep(protocol.Backoff(failures) + p.delay())
	}
}

// withFaultyHomes runs a scenario with a home that fails at each of many moments, and in each way.
func withFaultyHomes(t *testing.T, lengths []time.Duration, scenario func(*testing.T, *faultyHome)) {
	for after := time.Millisecond; after < 2*time.Second; after += time.Millisecond + after/8 {
		for _, length := range lengths {
			synctest.Test(t, func(t *testing.T) {
				scenario(t, &faultyHome{from: time.Now().Add(after), until: time.Now().Add(after + length), dead: length == time.Hour})
				if t.Failed() {
					t.Logf("the home was down from %v on, for %v", after, length)
				}
				time.Sleep(2 * time.Hour)
			})
		}
	}
}

var everyOutage = []time.Duration{200 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond, time.Second, time.Minute, time.Hour}

// Bug 2000.
func TestANewCallKeepsItsCountAndDateWhenItsHomeFails(t *testing.T) {
	for _, delay := range []time.Duration{0, 25 * time.Millisecond, 100 * time.Millisecond} {
		withFaultyHomes(t, everyOutage, func(t *testing.T, home *faultyHome) {
			began := time.Now()
			found, dated := pythonThread{delay: always(delay)}.playThrough(t, home.newGateway())
			if found.Ruling != protocol.Pass || dated.After(began) || !found.Challenge.Partial {
				t.Errorf("a new call that is late by %v ended with %+v, and is dated %v late", delay, found, dated.Sub(began))
			}
		})
	}
}

// Bug 2000.
func TestIdenticalNewCallsOutwaitAPausedHome(t *testing.T) {
	withFaultyHomes(t, everyOutage[:4], func(t *testing.T, home *faultyHome) {
		var threads sync.WaitGroup
		g := home.newGateway()
		for i := range time.Duration(3) { // No two start at the same instant, so that the scheduler decides nothing.
			threads.Go(func() {
				if found, _ := (pythonThread{starts: i * 300 * time.Microsecond, delay: always(25*time.Millisecond + i*time.Microsecond)}).playThrough(t, g); found.Ruling != protocol.Pass {
					t.Errorf("a new call ended with %+v", found)
				}
			})
		}
		threads.Wait()
	})
}

func TestNoRetryPassesWhenItsHomeFails(t *testing.T) {
	for lost := 1; lost <= 3; lost++ {
		for _, n := range []int{1, 2} {
			withFaultyHomes(t, everyOutage, func(t *testing.T, home *faultyHome) {
				gateways := []challengeRouter{home.newGateway(), home.newGateway()}
				if found, _ := (pythonThread{lost: lost, delay: always(0)}).playThrough(t, gateways[:n]...); found.Ruling == protocol.Pass {
					t.Errorf("a retry that had lost %d attempts passed through %d gateways", lost, n)
				}
			})
		}
	}
}

// A new call begins at one gateway and passes at another. The first still has its count when a later call's retry arrives.
func TestARetryInheritsNoCountFromACallThatEndedElsewhere(t *testing.T) {
	for gap := time.Duration(0); gap < 11*time.Second; gap += time.Millisecond + gap/4 {
		synctest.Test(t, func(t *testing.T) {
			home := &faultyHome{dead: true}
			first := home.newGateway()
			pythonThread{delay: always(0)}.playThrough(t, first, home.newGateway())
			home.until = time.Now().Add(time.Hour)
			if found, _ := (pythonThread{starts: gap, lost: 1, delay: always(0)}).playThrough(t, first); found.Ruling == protocol.Pass {
				t.Errorf("a retry passed that came %v after the call had ended", gap)
			}
		})
	}
}

// The home wakes while the retry sleeps, and only then sees the attempt that its gateway has since sent back by itself.
func TestAHomeThatWakesLateShortensNoSleep(t *testing.T) {
	for length := 200 * time.Millisecond; length < 1200*time.Millisecond; length += 3 * time.Millisecond {
		for _, after := range []time.Duration{0, time.Millisecond, 40 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				home := &faultyHome{from: time.Now().Add(after), until: time.Now().Add(after + length)}
				if found, _ := (pythonThread{lost: 1, delay: always(0)}).playThrough(t, home.newGateway(), home.newGateway()); found.Ruling == protocol.Pass {
					t.Errorf("a retry passed, with the home paused from %v on, for %v", after, length)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}
