package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestRollCallFindsOnlyTheNodesThatAnswerIt(t *testing.T) {
	store := blob.NewMemory()
	first, second := meta.Member{Name: "first", Addr: "[::1]:1", Alive: true}, meta.Member{Name: "second", Addr: "b:2", Alive: true}
	for _, running := range []meta.Member{first, second} {
		present, err := callRoll(t.Context(), store, func() error {
			answered := answerRollCalls(t.Context(), store, running, nil)
			answerRollCalls(t.Context(), store, running, answered)
			return nil
		})
		if err != nil || len(present) != 1 || present[0].Addr != running.Addr || !present[0].Alive {
			t.Errorf("got %v, %v; want %v alone", present, err, running)
		}
	}
	if left, err := store.List(t.Context(), "roll-calls/"); err != nil || len(left) > 0 {
		t.Errorf("it left %v, %v", left, err)
	}
}

// poorStore delays its listings, and fails those that begin during an outage.
type poorStore struct {
	blob.Store
	delay           time.Duration
	outFrom, outEnd time.Time
}

func (s poorStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if now := time.Now(); now.After(s.outFrom) && now.Before(s.outEnd) {
		return nil, context.DeadlineExceeded
	}
	if err := wait.Sleep(ctx, s.delay); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, folder)
}

// Bugs 732 and 733.
func TestANodeAnswersALongRollCallOrItsContactLapses(t *testing.T) {
	const opens = 20 * time.Second
	for delay := time.Duration(0); delay < 12*time.Second; delay += 550 * time.Millisecond {
		for outage := time.Duration(0); outage < 10*time.Second; outage += 700 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				store, node := blob.NewMemory(), Node{Contact: NewContact()}
				poor := poorStore{store, delay, time.Now().Add(opens), time.Now().Add(opens + outage)}
				go AnswerRollCalls(t.Context(), poor, meta.Member{Addr: "a:1"}, node.Contact)
				time.Sleep(opens)
				before := node.Lapses()
				present, err := callRoll(t.Context(), store, func() error { return wait.Sleep(t.Context(), cutOffAfter+200*time.Millisecond) })
				lapsed := node.CutOff() || node.Lapses() > before
				if err != nil || len(present) == 0 && !lapsed {
					t.Errorf("with listings of %v and an outage of %v, an absent node is still in contact (%v)", delay, outage, err)
				}
				if lapsed && outage == 0 && delay < cutOffAfter-pollEvery {
					t.Errorf("listings of %v cut the node off", delay)
				}
			})
		}
	}
}
