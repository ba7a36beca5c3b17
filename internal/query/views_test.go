package query

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/view"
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
