package backup

import (
	"encoding/binary"

	"github.com/parcelbright/tidewater/internal/base/extsort"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A deletion is sorted as a record of its key, its time, its collection's number and its flags.
const (
	timeOffset       = len(takedown.Digest{})
	collectionOffset = timeOffset + 8
	flagsOffset      = collectionOffset + 4
)

// minJoinBatch is the fewest deletes that are worth a pass over the keys.
const minJoinBatch = 1 << 20

// deleteSet gathers deletes from any number of sources, and keeps those whose keys a backup has.
// It is a sort-merge join through temporary files.
type deleteSet struct {
	keys        *keyIndex
	collections collectionTable
	// pending is joined with the keys whenever it has as many records as they do. That bounds both
	// its space, and the cost of the passes over the keys. matches has the deletes that found a row.
	pending, matches extsort.Sorter
}

func newDeleteSet(keys *keyIndex) *deleteSet { return &deleteSet{keys: keys} }

// add takes a delete, which may have been added before with other flags.
func (s *deleteSet) add(x deletion) error {
	var record [flagsOffset + 1]byte
	copy(record[:], x.key[:])
	binary.BigEndian.PutUint64(record[timeOffset:], uint64(x.time))
	binary.BigEndian.PutUint32(record[collectionOffset:], s.collections.number(x.in))
	record[flagsOffset] = byte(x.flags)
	if err := s.pending.Add(record[:]); err != nil || s.pending.Len() < max(s.keys.rows, minJoinBatch) {
		return err
	}
	return s.join()
}

func (s *deleteSet) join() error {
	defer s.pending.Close()
	return s.pending.Each(func(record []byte) error {
		_, found, err := s.keys.find(takedown.Digest(record))
		if err != nil || !found {
			return err
		}
		return s.matches.Add(record)
	})
}

// each passes to visit every row that has deletes, with those. Each delete comes once, with
// all the flags that it was added with. The slice may be changed, but not kept.
func (s *deleteSet) each(visit func(row, []deletion) error) error {
	if err := s.join(); err != nil {
		return err
	}
	var group []deletion
	endGroup := func() error {
		if len(group) == 0 {
			return nil
		}
		defer func() { group = group[:0] }()
		r, _, err := s.keys.find(group[0].key)
		if err != nil {
			return err
		}
		return visit(r, group)
	}
	err := s.matches.Each(func(record []byte) error {
		x := deletion{
			key: takedown.Digest(record), time: hlc.Timestamp(binary.BigEndian.Uint64(record[timeOffset:])),
			in: s.collections.list[binary.BigEndian.Uint32(record[collectionOffset:])], flags: flags(record[flagsOffset]),
		}
		if len(group) > 0 && group[0].key != x.key {
			if err := endGroup(); err != nil {
				return err
			}
		}
		if i := indexOfCopy(group, x); i >= 0 {
			group[i].flags |= x.flags
		} else {
			group = append(group, x)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return endGroup()
}

// indexOfCopy returns the index of x among its key's deletes up to its time, or -1. The copy may have another of the collection's names.
func indexOfCopy(sorted []deletion, x deletion) int {
	for i := len(sorted) - 1; i >= 0 && sorted[i].time == x.time; i-- {
		if in := sorted[i].in; in.cluster == x.in.cluster && in.id == x.in.id && in.restored == x.in.restored {
			return i
		}
	}
	return -1
}

// close frees the set's space, and leaves it empty.
func (s *deleteSet) close() {
	s.pending.Close()
	s.matches.Close()
}
