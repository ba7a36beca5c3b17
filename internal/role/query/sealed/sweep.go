package sealed

import (
	"iter"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// sweepRun is how many keys are handled under one hold of a table's lock.
const sweepRun = 64

// sweep looks up, adds or removes many keys of the key index. One at a time, each would take a lock and
// wait for memory. So it takes them table by table, and touches a run of entries before it examines
// any, which lets those waits overlap.
type sweep struct {
	hashes  []uint64
	order   []uint32 // positions of the keys, by table
	found   []hit
	places  []place
	touched uint64 // of no use, but that the loads must be made
	// expect, if set, is shown the places of a run before any is visited.
	expect func(place)
}

// hit is a place that may hold one of the keys.
type hit struct {
	key uint32
	place
}

// run calls visit for each place that may hold a key, and pause between runs, with no lock held.
func (s *sweep) run(x *keyIndex, keys []segment.Changed, visit func(segment.Changed, place), pause func()) {
	s.hashes = slices.Grow(s.hashes[:0], len(keys))
	for i := range keys {
		s.hashes = append(s.hashes, keys[i].Key.SeededHash())
	}
	for t, run := range s.runs(x) {
		s.found = s.found[:0]
		s.locked(t, run, func(key uint32, tag uint64) {
			s.places = t.find(tag, s.places[:0])
			for _, p := range s.places {
				s.found = append(s.found, hit{key, p})
			}
		})
		for i := 0; s.expect != nil && i < len(s.found); i++ {
			s.expect(s.found[i].place)
		}
		for _, h := range s.found {
			visit(keys[h.key], h.place)
		}
		pause()
	}
}

// addKeys gives the key index those of the regions' rows that it lacks.
func (s *sweep) addKeys(x *keyIndex, regions []*Region, pause func()) {
	s.hashes, s.places = s.hashes[:0], s.places[:0]
	for _, r := range regions {
		s.list(r, r.keysIndexed, r.columns.rows)
	}
	s.change(x, (*keyTable).add, pause)
	for _, r := range regions {
		r.keysIndexed = r.columns.rows
	}
}

// removeKeys takes all of a region's rows out of the key index.
func (s *sweep) removeKeys(r *Region, pause func()) {
	s.hashes, s.places = s.hashes[:0], s.places[:0]
	s.list(r, 0, r.keysIndexed)
	s.change(&r.shelf.keys, (*keyTable).remove, pause)
}

// list appends the hashes and the places of some rows.
func (s *sweep) list(r *Region, first, end uint32) {
	s.hashes, s.places = slices.Grow(s.hashes, int(end-first)), slices.Grow(s.places, int(end-first))
	for row := first; row < end; row++ {
		s.hashes, s.places = append(s.hashes, r.columns.key(row).SeededHash()), append(s.places, placeOf(r.slot, row))
	}
}

// change applies the entry of each listed row to its table.
func (s *sweep) change(x *keyIndex, apply func(t *keyTable, entry uint64), pause func()) {
	for t, run := range s.runs(x) {
		s.locked(t, run, func(key uint32, tag uint64) { apply(t, tag|uint64(s.places[key])) })
		pause()
	}
}

// runs yields the positions of the hashes, up to sweepRun of one table's at a time.
func (s *sweep) runs(x *keyIndex) iter.Seq2[*keyTable, []uint32] {
	return func(yield func(*keyTable, []uint32) bool) {
		start := 0
		for table, end := range s.sort() {
			for run := range slices.Chunk(s.order[start:end], sweepRun) {
				if !yield(&x.tables[table], run) {
					return
				}
			}
			start = end
		}
	}
}

// sort fills order, and returns where each table's keys end.
func (s *sweep) sort() (ends [len(keyIndex{}.tables)]int) {
	s.order = slices.Grow(s.order[:0], len(s.hashes))[:len(s.hashes)]
	for _, hash := range s.hashes {
		ends[uint8(hash)]++
	}
	start := 0
	for table, n := range ends {
		ends[table], start = start, start+n
	}
	for i, hash := range s.hashes {
		s.order[ends[uint8(hash)]] = uint32(i)
		ends[uint8(hash)]++
	}
	return ends
}

// locked calls use for each key of a run, while it holds their table's lock.
func (s *sweep) locked(t *keyTable, run []uint32, use func(key uint32, tag uint64)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := 0; t.used > 0 && i < len(run); i++ {
		home := t.home(tagOf(s.hashes[run[i]]))
		s.touched += t.entries[home] + t.entries[min(home+8, len(t.entries)-1)]
	}
	for _, key := range run {
		use(key, tagOf(s.hashes[key]))
	}
}
