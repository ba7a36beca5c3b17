package gateway

import "testing"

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
