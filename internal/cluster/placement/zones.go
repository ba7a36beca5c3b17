package placement

import (
	"cmp"
	"slices"
)

// A region is confined if all its copies are in one zone. Placement never confines a region in
// order to level the load or to gather neighbours, and it moves a copy of any that is confined.
// See journal/cluster/zones.md.

// maxZoneOverload is the most that the nodes of small zones are given, as a multiple of what
// they would hold without zones. With no limit, one node whose zone was misspelt, or the first
// to return in the second of two zones, would be given a copy of the whole collection.
const maxZoneOverload = 3

// noZone is the number of no zone.
const noZone = -1

// numberZones gives each node the number of its zone, and its weight. A node without a zone
// gets a number of its own, as does every node unless there are several zones.
func (l *Layout) numberZones() {
	first, several := "", false
	for _, n := range l.nodes {
		first = cmp.Or(first, n.Zone)
		several = several || n.Zone != "" && n.Zone != first
	}
	numbers, cores := map[string]int{}, make([]int, len(l.nodes))
	total, largest := 0, noZone
	for i, n := range l.nodes {
		number, known := numbers[n.Zone]
		if !known || !several || n.Zone == "" {
			number, numbers[n.Zone] = i, i
		}
		n.zone, n.weight = number, n.Cores
		cores[number] += n.Cores
		total += n.Cores
		if several && n.Zone != "" && (largest == noZone || cores[number] > cores[largest]) {
			largest = number
		}
	}
	if largest != noZone && 2*cores[largest] > total {
		l.discount(largest, cores[largest], total-cores[largest])
	}
	for _, n := range l.nodes {
		l.weight += n.weight
	}
}

// discount scales the weights when one zone has most of the cores. That zone can hold only one of
// each region's two copies, so its fair share is half, unless the rest would then be overloaded.
func (l *Layout) discount(zone, coresInside, coresOutside int) {
	inside, outside := coresOutside, coresInside
	l.lopsided = 2*maxZoneOverload*coresOutside < coresInside+coresOutside
	if l.lopsided {
		inside, outside = coresInside-(maxZoneOverload-1)*coresOutside, maxZoneOverload*coresInside
	}
	for _, n := range l.nodes {
		if n.zone == zone {
			n.weight *= inside
		} else {
			n.weight *= outside
		}
	}
}

// soleZone returns the zone that has all of r's copies but the one on except, which may
// be nil. It returns noZone if those are in several zones, or if there are none.
func (r *region) soleZone(except *node) int {
	zone := noZone
	for _, n := range r.holders {
		switch {
		case n == except:
		case zone == noZone:
			zone = n.zone
		case zone != n.zone:
			return noZone
		}
	}
	return zone
}

// confines reports whether moving a copy of r would take it from several zones to one.
func (r *region) confines(from, to *node) bool {
	return from.zone != to.zone && r.soleZone(from) == to.zone
}

// separate moves a copy of a confined region to another zone, if one can take it. Like the
// repair of a lost copy, it does not wait for a pinned region to be replaced.
func (l *Layout) separate(r *region) {
	zone := r.soleZone(nil)
	if zone == noZone || len(r.holders) < 2 {
		return
	}
	if to := l.best(r, nil); to != nil && to.zone != zone {
		l.move(r, worst(r, r.holders), to)
	}
}

// dispensable returns the holders that r can do without and still be in several zones, or all if there are none.
func (r *region) dispensable() []*node {
	holders := slices.DeleteFunc(slices.Clone(r.holders), func(n *node) bool { return r.soleZone(n) != noZone })
	if len(holders) == 0 {
		return r.holders
	}
	return holders
}
