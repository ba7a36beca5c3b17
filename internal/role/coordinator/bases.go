package coordinator

import (
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// Up to fewRegions take under 100 KB, so a seal job carries them all and needs no view.
	fewRegions = 256
	// viewSpreadsIn is time for every node to read a new view. It is well within the time for which the one before is kept.
	viewSpreadsIn = 2 * time.Second
)

// sealBases chooses the view from which a seal job's regions are sent as a difference. The
// worker may still be reading the newest from the store, and the frontier must not wait for that.
type sealBases struct {
	newest, before *view.View
	since          time.Time // when newest was first seen
}

// note must be told of each published view.
func (b *sealBases) note(now time.Time, v *view.View) {
	if v != b.newest {
		*b = sealBases{newest: v, before: b.newest, since: now}
	}
}

func (b *sealBases) choose(now time.Time) *view.View {
	switch {
	case len(b.newest.Regions) <= fewRegions || b.before == nil:
		return &view.View{Collection: b.newest.Collection}
	case now.Sub(b.since) < viewSpreadsIn:
		return b.before
	}
	return b.newest
}
