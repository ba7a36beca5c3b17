package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// checkLengths requires that no row of a view is longer than its region says.
func (w *world) checkLengths(v *view.View) {
	holdings, err := w.replay(v, v.Regions)
	w.expect(err == nil, "a view cannot be loaded")
	for i, h := range holdings {
		lengths := v.Regions[i].Lengths
		for row := range h.Len() {
			vec := h.Row(row).Vector
			w.expect(!lengths.Known() || vector.Dot(vec, vec) <= lengths.Longest*lengths.Longest, "a row is longer than its region's longest")
		}
	}
}

func TestViewsRecordLengthsOnceTheVersionAllowsAndKeepThemCurrent(t *testing.T) {
	w := newWorld(t, 1)
	ip := *w.collection
	ip.Metric = vector.IP
	w.planner().SetCollection(&ip)
	w.fill(500)
	known := func(r view.Region) bool { return r.Lengths.Known() }
	allKnown := func() bool {
		return !slices.ContainsFunc(w.view().Regions, func(r view.Region) bool { return !known(r) })
	}
	for _, v := range w.published {
		w.expect(!slices.ContainsFunc(v.Regions, known), "a view has lengths that an older node cannot read")
	}

	w.planner().SetRecordsLengths(true)
	w.announce()
	w.until("every region has been measured", time.Minute, allKnown)
	for key := int64(500); key < 1100; key += 50 { // Ever longer rows arrive while their regions are compacted.
		w.insert(key+1, key+50)
		w.write(key, slices.Repeat([]float32{float32(key) / 100}, testDim))
		w.untilSealed(time.Minute)
		w.checkLengths(w.view())
		w.expect(allKnown(), "a seal or a compaction has lost a region's lengths")
	}
	w.run(time.Minute)
	w.checkLengths(w.view())
}
