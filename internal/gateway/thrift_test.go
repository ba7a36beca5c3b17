package gateway

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

func TestOnlyAShareOfUnlikelyCellsIsWeak(t *testing.T) {
	const probed = 300
	holding := func(ranks ...int) share {
		var p part
		for _, rank := range ranks {
			p.cells, p.worth = append(p.cells, uint32(rank)), p.worth+cellWorth(rank, probed)
		}
		return share{parts: []part{p}}
	}
	if !holding(200, 250, 299).weak() {
		t.Error("three of the last cells are worth a visit")
	}
	if holding(leastEffort-1).weak() || holding(0, 1, 299).weak() {
		t.Error("one of the nearest cells is left out")
	}
	if holding().weak() {
		t.Error("a region that must be searched whole is left out")
	}
}

// Under IP the cell that a row goes to is often far down the list of its own vector's.
func TestTheOwnerOfARowIsNeverLeftOutOfASearchForIt(t *testing.T) {
	const regions, cells, rows = 100, 20, 200
	held, pieces := &heldView{}, make([]*router.Piece, regions)
	for r := range pieces {
		var centres []float32
		for n := range cells {
			centres = shopData.AppendRow(centres, uint64(rows+r*cells+n))
		}
		held.routed, pieces[r] = append(held.routed, part{id: view.RegionID(r)}), router.NewPiece(shopDim, centres)
	}
	for _, metric := range []vector.Metric{vector.L2, vector.IP} {
		table, missed := router.NewTable(metric, pieces), 0
		for n := range uint64(rows) {
			row := shopData.AppendRow(nil, n)
			home := table.Nearest(row)
			if !slices.ContainsFunc(held.parts(table.Route(row, 32, nil)), func(p part) bool {
				return int(p.id) == home.Region && slices.Contains(p.cells, home.Cell) && !share{parts: []part{p}}.weak()
			}) {
				missed++
			}
		}
		if missed > 0 {
			t.Errorf("%v: with a node for each region, %d of %d rows' cells are left out", metric, missed, rows)
		}
	}
}
