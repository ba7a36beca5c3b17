package sealed

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// A Scan wants the rows with the lowest keys, but rows are stored by cell, with their keys in no
// order. Once it has its limit of rows, only a lower key can matter. A zone map, which has the
// lowest key of every 64 rows, then rules out nearly all the rest without their being read.

// A Scan turns to the scalar indexes only after it has tested unindexedRows against its filter, and
// testsPerResult for each row of its limit. Most end sooner, and so cause no index to be built.
const unindexedRows, testsPerResult = 1 << 16, 8

// lowest offers the rows with the lowest keys that pass the filter.
func (r *Reader) lowest() error {
	if !r.Patient {
		return ErrSlow
	}
	sources := r.sources[:r.asked]
	slices.SortFunc(sources, func(a, b *source) int { return a.columns.lowest.Compare(b.columns.lowest) })
	keys, tested, indexed := r.q.Filter.KeyRange(), 0, false
	covered := r.lowestByKeyOrder(&keys)
	if covered == nil {
		if done, err := r.lowestInOrder(keys); done || err != nil {
			return err
		}
	}
	for i, s := range sources {
		if covered != nil && covered[i] >= int(s.columns.rows) {
			continue
		}
		r.candidates = append(r.candidates[:0], s.visible...)
		if covered != nil {
			r.candidates.removeFirst(covered[i])
		}
		r.candidates = s.columns.withKeysIn(r.candidates[:0], r.candidates, keys)
		count := r.candidates.count()
		if r.q.Filter != nil && tested > unindexedRows+testsPerResult*r.q.Limit && count*siftedShare > s.count {
			if !indexed {
				r.openIndexes()
				indexed = true
			}
			r.narrow(s)
			r.candidates.intersect(s.visible)
		}
		for row := range r.candidates.all() {
			key := s.columns.key(row)
			if !r.partial.Keeps(0, key) {
				continue
			}
			tested++
			if r.passes(s, row) {
				r.offer(s, row, read.Hit{})
			}
		}
		if last, full := r.partial.Last(); full {
			keys.LimitTo(last.Key)
		}
		err := r.meter.Check()
		if err != nil {
			return err
		}
	}
	return nil
}

// withKeysIn appends to dst, which is empty and may share the memory of rows, the set of those rows whose keys lie in a range.
func (c *columns) withKeysIn(dst, rows bitmap, keys filter.KeyRange) bitmap {
	for zone, word := range rows {
		first := uint32(zone * zoneRows)
		switch {
		case word == 0 || zone < len(c.zones) && keys.Above(c.key(first+uint32(c.zones[zone]))):
			word = 0
		case c.stringKeys:
			for rest := word; rest != 0; rest &= rest - 1 {
				i := bits.TrailingZeros64(rest)
				key := c.key(first + uint32(i))
				if keys.Below(key) || keys.Above(key) {
					word &^= 1 << i
				}
			}
		default:
			word &= intsBetween(c.ints[first/chunkWords][first%chunkWords:][:min(zoneRows, c.rows-first)], keys.Min.Int, keys.Max.Int)
		}
		dst = append(dst, word)
	}
	return dst
}

// intsBetween returns a bit for each of up to 64 keys, set if it lies from low to high. An iterator's later
// pages depend on its speed, because every zone has some key that an earlier page returned.
func intsBetween(keys []uint64, low, high int64) (word uint64) {
	if low > high {
		return 0
	}
	for i, key := range keys {
		if key-uint64(low) <= uint64(high-low) {
			word |= 1 << (i % 64)
		}
	}
	return word
}
