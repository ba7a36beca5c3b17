package segment

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A checkpoint joins some 16 million stored keys with about as many changed ones, and one in twenty match. A hash table
// of either side would take a gigabyte. So a filter of the stored keys picks out the changes that may matter, and
// only those go in a table.

// joinBatch is how many keys are hashed before the filter is touched for any, so that its cache misses overlap.
const joinBatch = 64

// joiner picks out the changes to some keys.
type joiner struct {
	stored  KeyFilter
	matched []Changed // those that pass stored

	unadded  []uint64
	untested []Changed
}

func (j *joiner) addStored(key schema.Key) {
	j.unadded = append(j.unadded, key.SeededHash())
	if len(j.unadded) == joinBatch {
		j.flush()
	}
}

// addChanged must come after addStored for the rows that the change kills.
func (j *joiner) addChanged(c *Changed) {
	j.untested = append(j.untested, *c)
	if len(j.untested) == joinBatch {
		j.flush()
	}
}

func (j *joiner) flush() {
	for _, hash := range j.unadded {
		j.stored.Add(hash)
	}
	var hashes [joinBatch]uint64
	var passed [joinBatch]bool
	for i := range j.untested {
		hashes[i] = j.untested[i].Key.SeededHash()
	}
	for i := range j.untested {
		passed[i] = j.stored.MayHave(hashes[i])
	}
	for i := range j.untested {
		if passed[i] {
			j.matched = appendChanged(j.matched, &j.untested[i])
		}
	}
	j.unadded, j.untested = j.unadded[:0], j.untested[:0]
}

// addedRows is a section of a delta, whose rows were live at the delta's end.
type addedRows struct {
	*Block
	through hlc.Timestamp
}

// joined is what some deltas do to some regions.
type joined struct {
	*changeTable
	matched KeyFilter // of the table's keys; it fits a cache, and rules out most of a large collection's rows
	entries []Entries // of each region's older rows
	added   map[view.RegionID][]addedRows
}

// join reads the deltas. The regions' bases must be their newest checkpoints.
func join(ctx context.Context, store blob.Store, regions []view.Region, stored []*Stored, deltas []view.Delta) (*joined, error) {
	entries, err := ReadEntries(ctx, stored)
	if err != nil {
		return nil, err
	}
	j := &joiner{stored: NewKeyFilter(int((&view.View{Regions: regions}).StoredRows()))}
	for i := range entries {
		if err := entries[i].Visit(func(_ int, e *Entry) { j.addStored(e.Key) }); err != nil {
			return nil, err
		}
	}
	added := map[view.RegionID][]addedRows{}
	err = newReplay(regions).read(ctx, store, deltas, func(delta view.Delta, s *rawShare) error {
		err := s.visitChanged(j.addChanged)
		for i := range s.sections {
			section := &s.sections[i]
			added[section.Region] = append(added[section.Region], addedRows{&section.Block, delta.Through})
			for _, key := range section.Keys {
				j.addStored(key)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	j.flush()
	table := newChangeTable(j.matched)
	matched := NewKeyFilter(len(table.changed))
	for i := range table.changed {
		matched.Add(table.changed[i].Key.SeededHash())
	}
	return &joined{table, matched, entries, added}, nil
}

// gatherRun makes a block hold the added rows of a region that are still live. It reuses the block's memory.
func (j *joined) gatherRun(id view.RegionID, run *Block) {
	run.truncate(0, 0)
	run.Precision = schema.Float32Vector
	var hashes []uint64
	for _, section := range j.added[id] {
		run.Precision, hashes = max(run.Precision, section.Precision), hashes[:0]
		for _, key := range section.Keys {
			hashes = append(hashes, j.expect(key))
		}
		for i, key := range section.Keys {
			if !j.changedAfter(key, hashes[i], section.through) {
				run.Add(section.Row(i), section.Cells[i])
			}
		}
	}
}

// nextState returns a region's state once it has gained a run of so many rows. Its digest does not count those yet.
func (j *joined) nextState(old *Stored, entries *Entries, run int) (state, error) {
	s := state{sizes: []int{entries.Len(), run}, dead: make([]bool, entries.Len()+run), live: run}
	if len(old.runs) > 0 {
		s.sizes = append(slices.Clone(old.state.sizes), run)
	}
	copy(s.dead, old.Dead())
	type suspect struct {
		Entry
		position int
		keyHash  uint64
	}
	suspects := make([]suspect, 0, joinBatch) // counted as live while their slots are fetched
	settle := func() {
		for _, x := range suspects {
			if j.changedAfter(x.Key, x.keyHash, old.Through) {
				s.dead[x.position] = true
				s.live--
				s.digest -= uint32(x.Hash)
			}
		}
		suspects = suspects[:0]
	}
	err := entries.Visit(func(position int, e *Entry) {
		if s.dead[position] {
			return
		}
		s.live++
		s.digest += uint32(e.Hash)
		if j.matched.MayHave(e.Key.SeededHash()) {
			suspects = append(suspects, suspect{*e, position, j.expect(e.Key)})
		}
		if len(suspects) == joinBatch {
			settle()
		}
	})
	settle()
	return s, err
}
