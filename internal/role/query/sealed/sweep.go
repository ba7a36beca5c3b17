package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// sweepRun is how many keys are looked up under one hold of a table's lock.
const sweepRun = 64

// sweep looks up a delta's keys, which every query node must do for all of them. One
// at a time, each would wait for memory. So it takes them table by table, and touches
// a run of entries before it examines any, which lets those waits overlap.
type sweep struct {
	hashes  []uint64
	order   []uint32 // positions of the keys, by table
	found   []hit
	places  []place
	touched uint64 // of no use, but that the loads must be made
}

// hit is a place that may hold one of the keys.
type hit struct {
	key uint32
	place
}

// run calls visit for each place that may hold a key, and pause between runs, with no lock held.
func (s *sweep) run(x *keyIndex, keys []segment.Changed, visit func(segment.Changed, place), pause func()) {
	ends, start := s.sort(keys), 0
	for table, end := range ends {
		for run := range slices.Chunk(s.order[start:end], sweepRun) {
			s.probe(&x.tables[table], run)
			for _, h := range s.found {
				visit(keys[h.key], h.place)
			}
			pause()
		}
		start = end
	}
}

// sort fills hashes and order, and returns where each table's keys end.
func (s *sweep) sort(keys []segment.Changed) (ends [len(keyIndex{}.tables)]int) {
	s.hashes, s.order = slices.Grow(s.hashes[:0], len(keys))[:len(keys)], slices.Grow(s.order[:0], len(keys))[:len(keys)]
	for i := range keys {
		s.hashes[i] = keys[i].Key.SeededHash()
		ends[uint8(s.hashes[i])]++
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

func (s *sweep) probe(t *keyTable, run []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.found = s.found[:0]; t.used == 0 {
		return
	}
	for _, key := range run {
		home := t.home(tagOf(s.hashes[key]))
		s.touched += t.entries[home] + t.entries[min(home+8, len(t.entries)-1)]
	}
	for _, key := range run {
		s.places = t.find(tagOf(s.hashes[key]), s.places[:0])
		for _, p := range s.places {
			s.found = append(s.found, hit{key, p})
		}
	}
}
