package query

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestAViewOutlastsItsGraceWhileItsPagesAreBorrowed(t *testing.T) {
	s, now := views{byStamp: map[uint64]*servedView{}}, time.Unix(1e9, 0)
	s.install(&view.View{Number: 1, Stamp: 1}, nil)
	published := &view.View{Number: 2, Stamp: 2, Oldest: 2}
	for range 5 {
		s.expire(published, now)
		v := s.pin(1)
		if v == nil {
			t.Fatal("the view went between two pages")
		}
		s.extend(v, now)
		v.unpin()
		now = now.Add(grace / 2)
	}
	if s.expire(published, now.Add(grace)); s.pin(1) != nil {
		t.Fatal("the view stayed after its last page")
	}
}

func TestKeptViewsAreBounded(t *testing.T) {
	s, now := views{byStamp: map[uint64]*servedView{}}, time.Unix(1e9, 0)
	const count = maxKeptViews + 10
	for stamp := uint64(1); stamp <= count; stamp++ {
		s.install(&view.View{Number: view.Number(stamp), Stamp: stamp}, nil)
		s.keep([]uint64{stamp}, now.Add(protocol.ViewLease))
	}
	published := &view.View{Number: count + 1, Stamp: count + 1, Oldest: count + 1}
	s.expire(published, now)
	now = now.Add(2 * grace)
	s.expire(published, now)
	for _, c := range []struct{ budget, kept int }{{1000, maxKeptViews}, {5, 5}} {
		kept, _ := s.limitKept(now, int64(c.budget), func(*sealed.Snapshot) int64 { return 1 })
		if kept != c.kept || len(s.byStamp) != kept || s.byStamp[count] == nil {
			t.Fatalf("%d views are kept and %d served, want the newest %d", kept, len(s.byStamp), c.kept)
		}
	}
	s.expire(published, now.Add(protocol.ViewLease))
	if len(s.byStamp) != 0 {
		t.Fatalf("%d views outlived their leases", len(s.byStamp))
	}
}
