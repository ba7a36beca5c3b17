package gateway

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// pythonThread is a thread of one pymilvus client, whose call always conflicts.
type pythonThread struct {
	starts time.Duration
	lost   int                  // attempts that no gateway saw
	delay  func() time.Duration // added to each sleep
	twins  bool
	// hurried has a timeout that allows no hold but the shortest.
	hurried bool
	// leaves, unless zero, is how often it is sent back before it gives up.
	leaves int
	// tried is how long the write takes to meet its conflict.
	tried time.Duration
}

func always(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

// play returns the ruling that ends the thread's call.
func (p pythonThread) play(t *testing.T, table *ChallengeTable) protocol.Ruling {
	time.Sleep(p.starts)
	for failures := p.lost + 1; ; failures++ {
		arrived := time.Now()
		ask := protocol.AskChallenge{Op: protocol.NoteArrival, Attempt: rand.Uint64(), Challenge: protocol.Challenge{Twins: p.twins, Elapsed: p.tried}}
		if !p.hurried {
			ask.MaxHold = time.Minute
		}
		table.Answer(t.Context(), ask)
		var found protocol.ChallengeFound
		for ask.Op = protocol.AwaitRuling; found.Ruling == protocol.Undecided; found = table.Answer(t.Context(), ask) {
			ask.Ago = time.Since(arrived)
		}
		if found.Ruling != protocol.SendBack || failures-p.lost == p.leaves {
			return found.Ruling
		}
		time.Sleep(protocol.Backoff(failures) + p.delay())
	}
}

func TestAStoppingGatewayFinishesItsChallengesAndBeginsNoOthers(t *testing.T) {
	for name, thread := range map[string]pythonThread{"prompt": {}, "held longest": {twins: true}, "gone": {leaves: 1}} {
		thread.delay = always(0)
		synctest.Test(t, func(t *testing.T) {
			var table ChallengeTable
			ended := make(chan protocol.Ruling, 1)
			go func() { ended <- thread.play(t, &table) }()
			synctest.Wait()
			began := time.Now()
			time.AfterFunc(time.Millisecond, func() {
				if _, err := table.serve(t.Context(), protocol.AskChallenge{Op: protocol.NoteDeparture}); err != nil {
					t.Errorf("%s: a challenge that had begun was refused: %v", name, err)
				}
				if _, err := table.serve(t.Context(), protocol.AskChallenge{Op: protocol.AwaitRuling, Request: 1}); err == nil {
					t.Errorf("%s: a new challenge was begun", name)
				}
			})
			table.drain()
			limit := maxChallengeDrain
			if name == "prompt" {
				limit = time.Second
			}
			if took := time.Since(began); len(ended) == 0 || took > limit {
				t.Errorf("%s: the gateway stopped after %v, when %d calls had ended", name, took, len(ended))
			}
			<-ended
		})
	}
}

// passes plays some threads at once, and counts the calls that pass.
func passes(t *testing.T, threads ...pythonThread) (passed int) {
	synctest.Test(t, func(t *testing.T) {
		var table ChallengeTable
		var playing sync.WaitGroup
		rulings := make([]protocol.Ruling, len(threads))
		for i, thread := range threads {
			playing.Go(func() { rulings[i] = thread.play(t, &table) })
		}
		playing.Wait()
		for _, r := range rulings {
			if r == protocol.Pass {
				passed++
			}
		}
	})
	return passed
}

// Bug 127. Two threads resend the same write, with any gap between them.
func TestIdenticalRetriesDoNotPassForEachOther(t *testing.T) {
	for gap := time.Duration(0); gap < 4*time.Second; gap += time.Millisecond + gap/20 {
		for _, delay := range []time.Duration{0, 7 * time.Millisecond, 80 * time.Millisecond} {
			for _, lost := range []int{1, 2} {
				first := pythonThread{lost: lost, delay: always(delay / time.Duration(lost*lost))}
				if passes(t, first, pythonThread{starts: gap, lost: 1, delay: always(0)}) > 0 {
					t.Errorf("with a gap of %v, a delay of %v and %d lost attempts, a retry passed", gap, delay, lost)
				}
			}
		}
	}
}

// Bug 32. The log knows that the write has applied twice. The first retry may then have lost any number of attempts, and be slow.
func TestATwinThatPassesForAnotherIsFoundOut(t *testing.T) {
	for gap := time.Duration(0); gap < 4*time.Second; gap += time.Millisecond + gap/5 {
		for lost := 1; lost < 9; lost++ {
			for _, delay := range []time.Duration{0, 900 * time.Millisecond} {
				first := pythonThread{lost: lost, delay: always(delay), twins: true}
				if passes(t, first, pythonThread{starts: gap, lost: 1, delay: always(0), twins: true}) > 0 {
					t.Errorf("with a gap of %v, a delay of %v and %d lost attempts, a retry passed", gap, delay, lost)
				}
			}
		}
	}
}

// Bug 127. One retry gives up after some rounds, and the other is first seen at any time after that. It passes only if it
// comes just when a new call would that had been sent back once, or twice if that is as often as the first was.
func TestARetryDoesNotInheritTheRoundsOfATwinThatGaveUp(t *testing.T) {
	for leaves := 2; leaves <= 5; leaves++ {
		var left time.Duration
		for failures := 2; failures <= leaves; failures++ {
			left += protocol.Backoff(failures)
		}
		for gap := time.Millisecond; gap < 11*time.Second; gap += time.Millisecond + gap/10 {
			if gap >= protocol.Backoff(1) && (gap < protocol.Backoff(2) || leaves == 2 && gap < protocol.Backoff(3)) {
				continue
			}
			if passes(t, pythonThread{lost: 1, delay: always(0), leaves: leaves}, pythonThread{starts: left + gap, lost: 1, delay: always(0)}) > 0 {
				t.Errorf("a retry passed that came %v after its twin had left in round %d", gap, leaves)
			}
		}
	}
}

// An identical call has given up, as one with _async=True does after its first round.
func TestANewCallPassesAfterATwinThatGaveUp(t *testing.T) {
	for leaves := 1; leaves <= 4; leaves++ {
		for starts := 400 * time.Millisecond; starts < 11*time.Second; starts += starts / 5 {
			if leaves > 1 && starts >= protocol.Backoff(cappedFailures) {
				break // It is then exactly like the twin's last retry, which is stopped.
			}
			for _, hurried := range []bool{false, true} {
				if passes(t, pythonThread{lost: 1, delay: always(0), leaves: leaves}, pythonThread{starts: starts, delay: always(0), hurried: hurried}) != 1 {
					t.Errorf("a new call failed that began at %v, after its twin had left in round %d", starts, leaves)
				}
			}
		}
	}
}

func TestASlowNewCallPassesItsConfirmation(t *testing.T) {
	for delay := time.Millisecond; delay < 1600*time.Millisecond; delay += time.Millisecond + delay/10 {
		if passes(t, pythonThread{delay: always(delay)}) != 1 {
			t.Errorf("a new call failed that was late by %v each time", delay)
		}
	}
}

// randomThreads returns from two to eight threads, which start within spread and are each time delayed by up to delay.
func randomThreads(seed uint64, lost int, spread, delay time.Duration) []pythonThread {
	r := rand.New(rand.NewPCG(seed, 0))
	threads := make([]pythonThread, 2+r.IntN(7))
	for i := range threads {
		own := rand.New(rand.NewPCG(seed, uint64(i+1)))
		threads[i] = pythonThread{starts: time.Duration(r.Int64N(int64(spread))), lost: lost,
			delay: func() time.Duration { return time.Duration(own.Int64N(int64(delay))) }}
	}
	return threads
}

func TestManyIdenticalRetriesDoNotPass(t *testing.T) {
	for seed := range uint64(300) {
		spread := 30 * time.Millisecond << (seed % 6)
		if n := passes(t, randomThreads(seed, 1, spread, 20*time.Millisecond)...); n > 0 {
			t.Errorf("seed %d: %d retries passed", seed, n)
		}
	}
}

// Bug 148. Threads make the same new call at about the same time, and wait for the interpreter before each attempt.
func TestIdenticalNewCallsAllPass(t *testing.T) {
	for seed := range uint64(600) {
		threads := randomThreads(seed, 0, 30*time.Millisecond<<(seed%6), 100*time.Millisecond)
		for i := range threads {
			threads[i].hurried = seed%12 < 6
		}
		if n := passes(t, threads...); n != len(threads) {
			t.Errorf("seed %d: %d of %d new calls passed", seed, n, len(threads))
		}
	}
}

// Another thread's first attempt arrives while a new call is away, and applies at once. The new call must still pass.
func TestAnAttemptThatAppliesAtOnceTakesNoCallsPlace(t *testing.T) {
	for _, after := range []time.Duration{5, 11, 35, 50} {
		synctest.Test(t, func(t *testing.T) {
			var table ChallengeTable
			other := time.AfterFunc(after*time.Millisecond, func() {
				table.Answer(t.Context(), protocol.AskChallenge{Op: protocol.NoteArrival, Attempt: 1})
				table.Answer(t.Context(), protocol.AskChallenge{Op: protocol.NoteDeparture, Attempt: 1})
			})
			defer other.Stop()
			if got := (pythonThread{delay: always(30 * time.Millisecond)}).play(t, &table); got != protocol.Pass {
				t.Errorf("with the other at %d ms, the ruling is %d", after, got)
			}
		})
	}
}

// stoppedInTurns plays six threads that each make two calls in turn for half a minute, and counts the calls that are stopped.
// A thread waits for the interpreter before each attempt.
func stoppedInTurns(t *testing.T, seed uint64, meanDelay time.Duration) int {
	var stopped atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		var tables [2]ChallengeTable
		var playing sync.WaitGroup
		end := time.Now().Add(30 * time.Second)
		for i := range uint64(6) {
			r := rand.New(rand.NewPCG(seed, i))
			delay := func() time.Duration { return time.Duration((r.ExpFloat64() + r.ExpFloat64()) * float64(meanDelay) / 2) }
			playing.Go(func() {
				for n := 0; time.Now().Before(end); n++ {
					if (pythonThread{starts: delay(), delay: delay, tried: time.Millisecond, twins: n%2 == 0 && r.IntN(2) == 0}).play(t, &tables[n%2]) != protocol.Pass {
						stopped.Add(1)
					}
				}
			})
		}
		playing.Wait()
	})
	return int(stopped.Load())
}

// Bug 148. Calls join a test in different rounds, so that some have reached pymilvus's longest sleep while others have hardly begun.
// A few calls are still stopped: those that are overtaken before anything is known of their threads.
func TestIdenticalNewCallsPassWhenTheyKeepJoining(t *testing.T) {
	const runs, allowed, allowedTogether = 300, 10, 3
	failed, together := 0, 0
	for seed := range uint64(runs) {
		stopped := stoppedInTurns(t, seed, 120*time.Millisecond)
		failed, together = failed+min(stopped, 1), together+min(stopped/6, 1)
	}
	if failed > allowed || together > allowedTogether {
		t.Errorf("new calls were stopped in %d runs of %d, and six or more in %d", failed, runs, together)
	}
}

// Retries join a test at any time, and have lost different numbers of attempts.
func TestRetriesThatKeepJoiningDoNotPass(t *testing.T) {
	for seed := range uint64(600) {
		threads := randomThreads(seed, 1, 200*time.Millisecond<<(seed%7), 20*time.Millisecond)
		for i := range threads {
			threads[i].lost += i % 2 * int(seed%2)
			threads[i].tried = time.Millisecond
		}
		if n := passes(t, threads...); n > 0 {
			t.Errorf("seed %d: %d retries passed", seed, n)
		}
	}
}
