package cellmap

import (
	"math/bits"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// place is a region's position in the table, and its number of cells.
type place struct {
	id              view.RegionID
	position, cells uint32
}

// places is a hash table with linear probing, in which a slot without cells is free. Every view
// needs its own, and it is built several times faster than a map.
type places []place

func newPlaces(ids []view.RegionID, entries []*entry) places {
	table := make(places, 1<<bits.Len(uint(len(ids)+len(ids)/2)))
	for i, id := range ids {
		*table.slot(id) = place{id, uint32(i), uint32(entries[i].cells)}
	}
	return table
}

// find returns a region's place, which has no cells if the region is not in the table.
func (t places) find(id view.RegionID) place { return *t.slot(id) }

// slot returns the slot that holds a region, or else the free one where it belongs.
func (t places) slot(id view.RegionID) *place {
	const golden = 0x9e3779b9 // spreads consecutive IDs evenly
	i := int(uint64(uint32(id)*golden) * uint64(len(t)) >> 32)
	for t[i].cells > 0 && t[i].id != id {
		i = (i + 1) & (len(t) - 1)
	}
	return &t[i]
}
