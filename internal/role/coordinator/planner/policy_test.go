package planner

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestOnlyVeryWideRowsShrinkRegions(t *testing.T) {
	p := newWorld(t, 1).planner()
	p.policy = DefaultPolicy
	job := p.workers.job(0)
	for width, want := range map[int]int{4: 64_000, 4 * 128: 64_000, 4*768 + 100: 64_000, 4 * 4096: 12_800, 64 << 10: 3200} {
		if got := min(job.RegionRows, job.RegionBytes/width); got != want {
			t.Errorf("rows of %d bytes: regions of %d rows, want %d", width, got, want)
		}
	}
}

func TestPlacementWeighsRegionsByTheirBytes(t *testing.T) {
	p := newWorld(t, 1).planner()
	many, wide := view.Region{Rows: 64_000, Bytes: 4 << 20}, view.Region{Rows: 100, Bytes: 8 << 10}
	wide.Add(100, 8<<20)
	if p.placer.placeable(wide, copies).Rows <= p.placer.placeable(many, copies).Rows {
		t.Error("the region with more bytes weighs less")
	}
}
