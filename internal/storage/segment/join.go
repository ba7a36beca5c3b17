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

// joiner finds when some keys last changed.
type joiner struct {
	stored  KeyFilter
	latest  map[schema.Key]hlc.Timestamp // of the changed keys that pass stored
	matched KeyFilter                    // of the keys in latest; see finish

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
	for i, c := range j.untested {
		if passed[i] {
			j.latest[c.Key] = max(j.latest[c.Key], c.Time)
		}
	}
	j.unadded, j.untested = j.unadded[:0], j.untested[:0]
}

// finish must come between the last addChanged and the first changedAfter.
func (j *joiner) finish() {
	j.flush()
	j.stored, j.matched = nil, NewKeyFilter(len(j.latest))
	for key := range j.latest {
		j.matched.Add(key.SeededHash())
	}
}

func (j *joiner) changedAfter(key schema.Key, t hlc.Timestamp) bool {
	return j.matched.MayHave(key.SeededHash()) && j.latest[key] > t
}

// addedRows is a section of a delta, whose rows were live at the delta's end.
type addedRows struct {
	*Block
	through hlc.Timestamp
}

// join returns each region's new run after some deltas, and its state, whose digest does not count that run yet.
// The regions' bases must be their newest checkpoints.
func join(ctx context.Context, store blob.Store, regions []view.Region, stored []*Stored, deltas []view.Delta) ([]Block, []state, error) {
	entries, err := ReadEntries(ctx, stored)
	if err != nil {
		return nil, nil, err
	}
	j := &joiner{stored: NewKeyFilter(int((&view.View{Regions: regions}).StoredRows())), latest: map[schema.Key]hlc.Timestamp{}}
	for i := range entries {
		if err := entries[i].Visit(func(_ int, e *Entry) { j.addStored(e.Key) }); err != nil {
			return nil, nil, err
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
		return nil, nil, err
	}
	j.finish()

	runs, states := make([]Block, len(regions)), make([]state, len(regions))
	for i, r := range regions {
		runs[i] = j.survivors(added[r.ID])
		states[i], err = j.nextState(stored[i], &entries[i], runs[i].Len())
		if err != nil {
			return nil, nil, err
		}
	}
	return runs, states, nil
}

func (j *joiner) survivors(sections []addedRows) (live Block) {
	rows := 0
	for _, section := range sections {
		rows += section.Len()
		live.Precision = max(live.Precision, section.Precision)
	}
	if rows > 0 {
		live.Grow(rows, sections[0].Dim())
	}
	for _, section := range sections {
		for i, key := range section.Keys {
			if !j.changedAfter(key, section.through) {
				live.Add(section.Row(i), section.Cells[i])
			}
		}
	}
	return live
}

// nextState returns a region's state once it has gained a run of so many rows.
func (j *joiner) nextState(old *Stored, entries *Entries, run int) (state, error) {
	s := state{sizes: []int{entries.Len(), run}, dead: make([]bool, entries.Len()+run), live: run}
	if len(old.runs) > 0 {
		s.sizes = append(slices.Clone(old.state.sizes), run)
	}
	copy(s.dead, old.Dead())
	err := entries.Visit(func(position int, e *Entry) {
		if s.dead[position] || j.changedAfter(e.Key, old.Through) {
			s.dead[position] = true
			return
		}
		s.live++
		s.digest += uint32(e.Hash)
	})
	return s, err
}
