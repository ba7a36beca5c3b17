package growing

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Look-ups take no lock, so they meet a table that is being extended, rehashed and trimmed.
func TestNoDeleteIsMissedDuringAppendsAndTrims(t *testing.T) {
	const changes, trimEvery, kept = 60_000, 7000, 50
	s := New(0)
	var readers sync.WaitGroup
	var appended atomic.Int64
	for range 3 {
		readers.Go(func() {
			for n, last := int64(0), int64(0); last < changes; n++ {
				last = appended.Load()
				key := last - n%kept
				fate := s.Fate(schema.Key{Int: key}, 0, 0)
				if floor, _ := s.Bounds(); key > int64(floor) && fate.Takedown != hlc.Timestamp(key) {
					t.Errorf("with %d changes, the delete at %d has the fate %+v", last, key, fate)
					return
				}
			}
		})
	}
	for now := int64(1); now <= changes; now++ {
		s.Append(&Change{Time: hlc.Timestamp(now), Write: schema.Write{Deletes: []schema.Key{{Int: now}}}})
		appended.Store(now)
		s.IndexKeys()
		if now%trimEvery == 0 {
			floor := now - []int64{kept, trimEvery / 2}[now/trimEvery%2]
			readers.Go(func() { s.Trim(hlc.Timestamp(floor)) })
		}
	}
	readers.Wait()
}

func TestKeysThatArriveDuringARebuildAreKept(t *testing.T) {
	const before = 100
	for _, floor := range []hlc.Timestamp{0, before / 2, before - 1, before} {
		for _, meanwhile := range []int64{1, before, 100 * before} {
			s := New(0)
			for now := int64(1); now <= before; now++ {
				s.Append(&Change{Time: hlc.Timestamp(now), Write: schema.Write{Deletes: []schema.Key{{Int: now}}}})
			}
			s.IndexKeys()
			old, late := s.keys.linkedTable(), &Change{Time: before + 1}
			for i := range meanwhile {
				late.Deletes = append(late.Deletes, schema.Key{Int: before + 1 + i})
			}
			s.Append(late)
			s.IndexKeys()
			s.keys.rebuild(old, floor)
			for key := int64(1); key <= before+meanwhile; key++ {
				want := min(hlc.Timestamp(key), late.Time)
				if want <= floor {
					want = 0
				}
				if got := s.Fate(schema.Key{Int: key}, 0, 0).Takedown; got != want {
					t.Fatalf("floor %d, %d late keys: key %d was deleted at %d, want %d", floor, meanwhile, key, got, want)
				}
			}
		}
	}
}
