package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// flood has some clients of one caller send batches, whose searches take 10 ms each, until ctx ends. It returns the number begun.
func flood(ctx context.Context, s *Shares, name string, weight, clients, vectors int) *atomic.Int64 {
	var begun atomic.Int64
	for range clients {
		go func() {
			for ctx.Err() == nil {
				var claim Claim
				if s.BeginBatch(ctx, &claim, name, weight) == nil {
					_ = NewWindow(64, 64).Each(context.WithValue(ctx, ClaimKey{}, &claim), vectors, func(context.Context, int) (bool, error) {
						begun.Add(1)
						time.Sleep(10 * time.Millisecond)
						return true, nil
					})
				}
				claim.Release()
			}
		}()
	}
	return &begun
}

func TestBatchesShareByWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		s := NewShares()
		s.cores = 8 / slotsPerCore
		// After two seconds of something, a caller should have had about so many searches under way in the last.
		expect := func(what string, begun *atomic.Int64, least, most int64, meanwhile func()) {
			t.Helper()
			for i := range 8 {
				if i == 4 {
					begun.Store(0)
				}
				meanwhile()
				s.Active(time.Now())
				time.Sleep(ExchangeEvery + time.Microsecond)
			}
			synctest.Wait()
			if n := (begun.Load() + 50) / 100; n < least || n > most {
				t.Errorf("%s, a caller has %d searches under way, not %d to %d", what, n, least, most)
			}
		}
		reading := func(name string, weight int) func() { return func() { s.NoteRead(name, weight, time.Now()) } }
		fraud := flood(ctx, s, "fraud", 1, 4, 128)
		expect("alone", fraud, 256, 256, reading("fraud", 1))
		quarters := 0
		expect("beside a probe", fraud, 256, 256, func() {
			if quarters%4 == 0 {
				s.NoteRead("probe", 1, time.Now())
			}
			quarters++
		})
		expect("beside a buyer", fraud, 8, 8, reading("buyer", 1))
		expect("beside a buyer of weight 4", fraud, 2, 2, reading("buyer", 4))
		expect("beside a buyer of weight 1,000", fraud, 1, 1, reading("buyer", 1000))
		time.Sleep(activeFor)
		expect("once the buyer has gone", fraud, 256, 256, func() {})
		expect("beside another gateway's buyer", fraud, 4, 4, func() {
			s.Hear([]protocol.ActiveCaller{{Name: "buyer", Weight: 2, Interactive: true}, {Name: "fraud", Weight: 1}}, time.Now())
		})
		time.Sleep(newsLife)
		report := flood(ctx, s, "report", 3, 4, 128)
		expect("beside heavier batches", fraud, 44, 64, func() {})
		expect("beside lighter batches", report, 120, 175, func() {})

		// The others widen for a moment whenever a batch ends. While none does, the shares are exact.
		stop()
		time.Sleep(time.Second)
		ctx, stop = context.WithCancel(t.Context())
		fraud, report = flood(ctx, s, "fraud", 1, 4, 1<<15), flood(ctx, s, "report", 3, 4, 1<<15)
		expect("beside heavier batches that last", fraud, 48, 48, func() {})
		expect("beside lighter batches that last", report, 144, 144, func() {})

		stop()
		time.Sleep(2 * forgetAfter)
		if callers, lately := s.Active(time.Now()); lately {
			t.Errorf("idle callers are kept: %v", callers)
		}
	})
}

func TestALineOfBatchesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewShares()
		for range leastReads {
			s.NoteRead("buyer", 1000, time.Now())
		}
		ctx, leave := context.WithCancel(t.Context())
		var first, last, next Claim
		if err := s.BeginBatch(ctx, &first, "fraud", 1); err != nil {
			t.Fatal(err)
		}
		flood(ctx, s, "fraud", 1, maxWaitingBatches, 128)
		synctest.Wait()
		if err := s.BeginBatch(ctx, &last, "fraud", 1); !errors.Is(err, ErrTooManyBatches) {
			t.Errorf("a batch at the end of a full line got %v", err)
		}
		last.Release()
		leave()
		synctest.Wait()
		first.Release()
		if err := s.BeginBatch(t.Context(), &next, "fraud", 1); err != nil || next.share.running != 1 {
			t.Errorf("after the line had left, a batch got %v, with %d running", err, next.share.running)
		}
	})
}

// Two callers ask for all that they can get of a limit that is closed, and their calls end in order.
func TestAClosedLimitIsSharedByWeight(t *testing.T) {
	const limit = 400
	now := time.Now()
	for name, open := range map[string]func() (enter func(context.Context) error, leave func()){
		"delay": func() (func(context.Context) error, func()) {
			l := &DelayLimit{limit: limit, refused: now}
			return func(ctx context.Context) error { return l.Enter(ctx, searchDelay, now) }, func() { l.Leave(searchDelay, now, now, false) }
		},
		"replicas": func() (func(context.Context) error, func()) {
			l := &ReplicaLimit{limit: limit, refused: now, heard: now}
			return func(ctx context.Context) error { return l.Enter(ctx, now) }, func() { l.Leave(now, context.Canceled) }
		},
	} {
		enter, leave := open()
		limiter := NewLimiterFor(func() int { return 0 })
		limiter.Weight = func(caller int) int { return caller }
		var inside []int
		fill := func(caller int) {
			ctx := context.WithValue(t.Context(), ClaimKey{}, &Claim{Limiter: limiter, Caller: caller})
			for limiter.Enter(Read, caller, now) == nil && enter(ctx) == nil {
				inside = append(inside, caller)
			}
			limiter.Leave(Read, caller, now)
		}
		fill(1)
		if len(inside) != limit {
			t.Errorf("%s: a lone caller has %d calls inside", name, len(inside))
		}
		for range 20 * limit {
			leave()
			limiter.Leave(Read, inside[0], now)
			inside = inside[1:]
			fill(1) // The lighter one has the first try at each place.
			fill(3)
		}
		if light, heavy := limiter.reads.byCaller[1].inside, limiter.reads.byCaller[3].inside; light > 105 || light < 95 || heavy < 295 || heavy > 305 {
			t.Errorf("%s: callers of weights 1 and 3 have %d and %d calls inside", name, light, heavy)
		}
	}
}
