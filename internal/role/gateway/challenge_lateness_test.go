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

// Bug 148. Six threads list one row and take it down, in turns and for half a minute. Each is late before every attempt, by less than a hold allows.
func TestNoCallOfThreadsThatAreLateWithinTheHoldIsStopped(t *testing.T) {
	const limit = minHold - protocol.FirstBackoff
	patterns := map[string]func(thread uint64, r *rand.Rand) time.Duration{
		"at random":       func(_ uint64, r *rand.Rand) time.Duration { return time.Duration(r.Int64N(int64(limit))) },
		"hardly":          func(_ uint64, r *rand.Rand) time.Duration { return time.Duration(r.Int64N(int64(limit / 4))) },
		"all or nothing":  func(_ uint64, r *rand.Rand) time.Duration { return time.Duration(r.IntN(2)) * (limit - 1) },
		"each by its own": func(thread uint64, _ *rand.Rand) time.Duration { return time.Duration(thread) * (limit - 1) / 5 },
	}
	for name, lateness := range patterns {
		var stopped, made atomic.Int64
		for seed := range uint64(25) {
			synctest.Test(t, func(t *testing.T) {
				var tables [2]ChallengeTable
				var playing sync.WaitGroup
				end := time.Now().Add(30 * time.Second)
				for i := range uint64(6) {
					r := rand.New(rand.NewPCG(seed, i))
					// No two events share an instant, so that the scheduler decides nothing.
					delay := func() time.Duration {
						return max(lateness(i, r)-time.Millisecond, 0) + time.Duration(r.Int64N(int64(time.Millisecond)))
					}
					playing.Go(func() {
						for n := 0; time.Now().Before(end); n++ {
							made.Add(1)
							call := pythonThread{starts: delay(), delay: delay, tried: time.Millisecond, twins: n%2 == 0 && r.IntN(2) == 0}
							if call.play(t, &tables[n%2]) != protocol.Pass {
								stopped.Add(1)
							}
						}
					})
				}
				playing.Wait()
			})
		}
		if stopped.Load() > 0 {
			t.Errorf("late %s: %d of %d new calls were stopped", name, stopped.Load(), made.Load())
		}
	}
}
