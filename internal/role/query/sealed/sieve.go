package sealed

import (
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// keySieve picks out the changes that may concern a few regions, such as a compaction's outputs or a region that has
// just been loaded. It fits in a cache, where each lookup in the key index of the whole shelf would wait for memory.
type keySieve struct {
	keys     segment.KeyFilter
	climbers []*climber
	added    []uint32 // how many of each climber's rows keys has
	passed   []segment.Changed
}

// sieveIfFew returns a sieve for the climbers, if that is cheaper than looking up all the deltas' changes, and otherwise nil.
func sieveIfFew(climbers []*climber, deltas []view.Delta) *keySieve {
	const rowsPerLookup = 4 // that can be added to a filter in the time of one
	rows, bytes := 0, 0
	for _, r := range climbers {
		rows += int(r.columns.rows)
	}
	for _, d := range deltas {
		bytes += d.Bytes
	}
	if rows == 0 || climbers[0].shelf.recordBytes(int64(rows)) > rowsPerLookup*int64(bytes) {
		return nil
	}
	s := &keySieve{keys: segment.NewKeyFilter(rows), climbers: climbers, added: make([]uint32, len(climbers))}
	s.addNewRows()
	return s
}

func (s *keySieve) addNewRows() {
	for i, r := range s.climbers {
		for ; s.added[i] < r.columns.rows; s.added[i]++ {
			s.keys.Add(r.columns.key(s.added[i]).SeededHash())
		}
	}
}

// sift returns the changes whose keys the climbers may have by now. The result is valid until the next call.
func (s *keySieve) sift(changes []segment.Changed) []segment.Changed {
	s.addNewRows()
	s.passed = s.passed[:0]
	for i := range changes {
		if s.keys.MayHave(changes[i].Key.SeededHash()) {
			s.passed = append(s.passed, changes[i])
		}
	}
	return s.passed
}
