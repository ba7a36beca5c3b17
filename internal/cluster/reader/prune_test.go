package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// leftOut reports whether a thrifty search passes over a node that has only p.
func leftOut(p fanout.Part) bool {
	p.Owners = []*fanout.Peer{{}}
	shares, _ := fanout.Assign([]fanout.Part{p}, nil, true)
	return len(shares) == 0
}

func TestOnlyAShareOfUnlikelyCellsIsWeak(t *testing.T) {
	const probed = 300
	weak := func(ranks ...int) bool {
		var p fanout.Part
		for _, rank := range ranks {
			p.Cells, p.Benefit = append(p.Cells, uint32(rank)), p.Benefit+cellBenefit(rank, probed)
		}
		return leftOut(p)
	}
	if !weak(200, 250, 299) {
		t.Error("three of the last cells are worth a visit")
	}
	if weak(recall.MinNProbe-1) || weak(0, 1, 299) {
		t.Error("one of the nearest cells is left out")
	}
	if weak() {
		t.Error("a region that must be searched whole is left out")
	}
}

// Under IP the cell that a row goes to is often far down the list of its own vector's.
func TestTheOwnerOfARowIsNeverLeftOutOfASearchForIt(t *testing.T) {
	const regions, cells, rows = 100, 20, 200
	held, pieces := &Routes{}, make([]*ivf.RegionCentroids, regions)
	for r := range pieces {
		var centres []float32
		for n := range cells {
			centres = shopData.AppendRow(centres, uint64(rows+r*cells+n))
		}
		held.routed, pieces[r] = append(held.routed, fanout.Part{ID: view.RegionID(r)}), ivf.NewRegionCentroids(shopDim, centres)
	}
	for _, metric := range []vector.Metric{vector.L2, vector.IP} {
		table, missed := ivf.NewTable(metric, pieces), 0
		for n := range uint64(rows) {
			row := shopData.AppendRow(nil, n)
			home := table.Nearest(row)
			if !slices.ContainsFunc(held.partsFor(table.Route(row, 32, nil)), func(p fanout.Part) bool {
				return int(p.ID) == home.Region && slices.Contains(p.Cells, home.Cell) && !leftOut(p)
			}) {
				missed++
			}
		}
		if missed > 0 {
			t.Errorf("%v: with a node for each region, %d of %d rows' cells are left out", metric, missed, rows)
		}
	}
}

func TestABurstOfNearDuplicatesIsToldFromOtherQueries(t *testing.T) {
	const regions, cells, effort = 100, 20, 24
	random, original := rand.New(rand.NewPCG(1, 2)), shopData.AppendRow(nil, regions*cells)
	duplicate := func() []float32 {
		row := slices.Clone(original)
		for i := range row {
			row[i] += 1e-4 * float32(random.NormFloat64())
		}
		return row
	}
	pieces := make([]*ivf.RegionCentroids, regions)
	for r := range pieces {
		var centres []float32
		for n := range cells {
			if r < 8 && n < 10 {
				centres = append(centres, duplicate()...)
			} else {
				centres = shopData.AppendRow(centres, uint64(r*cells+n))
			}
		}
		pieces[r] = ivf.NewRegionCentroids(shopDim, centres)
	}
	table, mistaken := ivf.NewTable(vector.L2, pieces), 0
	if probed := len(table.Route(duplicate(), effort, nil)); !inBurst(probed, effort) {
		t.Errorf("a burst's %d cells may be left out", probed)
	}
	for n := range uint64(100) {
		if inBurst(len(table.Route(shopData.AppendQuery(nil, n, 0), effort, nil)), effort) {
			mistaken++
		}
	}
	if mistaken > 10 {
		t.Errorf("%d of 100 ordinary queries were taken for bursts", mistaken)
	}
}
