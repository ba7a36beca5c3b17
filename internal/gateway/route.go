package gateway

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/router"
)

// smallCollection is the most cells that a node searches whole in a few milliseconds.
const smallCollection = 2048

// setEffort says how many cells to probe. There is no point in naming them all.
func (s *search) setEffort(effort float64) {
	if s.effort = max(effort, 1); s.effort >= float64(s.view.atlas.Table.Cells()) {
		s.effort = 0
	}
}

// route returns the parts of the sealed side that the search visits.
func (s *search) route() []part {
	if s.effort == 0 {
		return s.view.regions
	}
	return s.view.parts(s.view.atlas.Table.Route(s.request.Vector, s.effort, make([]router.Probe, 0, 256)))
}

// parts groups probes by region, and adds the regions that no probe can name.
func (v *heldView) parts(probes []router.Probe) []part {
	type tally struct{ region, cells int }
	tallies, which := make([]tally, 0, 64), make([]int, 0, 512)
	for _, probe := range probes {
		i := slices.IndexFunc(tallies, func(t tally) bool { return t.region == probe.Region })
		if i < 0 {
			i, tallies = len(tallies), append(tallies, tally{region: probe.Region})
		}
		tallies[i].cells++
		which = append(which, i)
	}
	parts, cells := make([]part, len(tallies), len(tallies)+len(v.strays)), make([]uint32, len(probes))
	for i, t := range tallies {
		parts[i] = v.routed[t.region]
		parts[i].cells, cells = cells[:0:t.cells], cells[t.cells:]
	}
	for i, probe := range probes {
		parts[which[i]].cells = append(parts[which[i]].cells, probe.Cell)
	}
	return append(parts, v.strays...)
}
