package view

import (
	"cmp"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Checkpoint is a file that replaces the deltas up to Through, for a group of regions. For each region it has a run,
// which is the live rows added since its last checkpoint, and a deletion vector over its base and all its runs.
type Checkpoint struct {
	File     string
	Through  hlc.Timestamp // a frontier, which no delta straddles
	Earliest hlc.Timestamp // of the changes in the deltas that it replaces, or 0 if there were none
	Bytes    int           // roughly
	Regions  []RegionID    // rising; some may have been compacted since
}

// CheckpointSuffix ends the name of every checkpoint file.
const CheckpointSuffix = ".checkpoint"

// Covers reports whether the checkpoint has a run and a deletion vector for a region.
func (c *Checkpoint) Covers(id RegionID) bool {
	_, found := slices.BinarySearch(c.Regions, id)
	return found
}

// Checkpointed returns the time after which a region of v needs the deltas.
// That is the time of its newest checkpoint, or else its Base.
func (v *View) Checkpointed(r *Region) hlc.Timestamp {
	for i := len(v.Checkpoints) - 1; i >= 0 && v.Checkpoints[i].Through > r.Base; i-- {
		if v.Checkpoints[i].Covers(r.ID) {
			return v.Checkpoints[i].Through
		}
	}
	return r.Base
}

// AllCheckpointed returns Checkpointed for each of v's regions, in far less time than asking for each.
func (v *View) AllCheckpointed() []hlc.Timestamp {
	times := make([]hlc.Timestamp, len(v.Regions))
	for i := range v.Regions {
		times[i] = v.Regions[i].Base
	}
	// The deltas reach back to every region's newest checkpoint, so any before them can be ignored.
	for _, c := range slices.Backward(v.Checkpoints) {
		if c.Through < v.DeltasBegin() {
			break
		}
		for _, id := range c.Regions {
			if i, found := v.regionIndex(id); found {
				times[i] = max(times[i], c.Through)
			}
		}
	}
	return times
}

// DeltasBegin returns the time after which v's deltas list every change.
func (v *View) DeltasBegin() hlc.Timestamp {
	if len(v.Deltas) == 0 {
		return v.Frontier
	}
	return v.Deltas[0].After
}

// Runs describes a region's runs as deltas, oldest first, for finding the file that has a row added at some time.
func Runs(checkpoints []Checkpoint, id RegionID) (runs []Delta) {
	var after hlc.Timestamp
	for i := range checkpoints {
		if c := &checkpoints[i]; c.Covers(id) {
			runs = append(runs, Delta{File: c.File, After: after, Through: c.Through})
			after = c.Through
		}
	}
	return runs
}

// AddCheckpoint adds a checkpoint to a draft, without changing the list that it shares with other views.
func (v *View) AddCheckpoint(c Checkpoint) {
	at, _ := slices.BinarySearchFunc(v.Checkpoints, c, func(a, b Checkpoint) int { return a.compare(&b) })
	v.Checkpoints = slices.Insert(slices.Clone(v.Checkpoints), at, c)
}

// Trim drops from a draft the checkpoints whose regions have all gone, and the deltas that no region needs.
// It keeps those that a query node may have yet to apply, and the one by which it recognises where it stands.
func (v *View) Trim() {
	v.Checkpoints = slices.DeleteFunc(slices.Clone(v.Checkpoints), func(c Checkpoint) bool {
		for _, id := range slices.Backward(c.Regions) { // The youngest is the likeliest to remain.
			if v.Region(id) != nil {
				return false
			}
		}
		return true
	})
	base, applied := v.Frontier, v.Floor
	for i, checkpointed := range v.AllCheckpointed() {
		base, applied = min(base, v.Regions[i].Base), min(applied, checkpointed)
	}
	v.Deltas = v.DeltasAfter(max(base, max(applied, 1)-1))
}

// EarliestChange returns the time of the oldest change that compaction has yet to fold into every region, or 0.
func (v *View) EarliestChange() (earliest hlc.Timestamp) {
	note := func(t hlc.Timestamp) {
		if t != 0 {
			earliest = min(cmp.Or(earliest, t), t)
		}
	}
	for i := range v.Checkpoints {
		note(v.Checkpoints[i].Earliest)
	}
	for i := range v.Deltas {
		note(v.Deltas[i].Earliest)
	}
	return earliest
}

func (v *View) validateCheckpoints() error {
	for i := range v.Checkpoints {
		c := &v.Checkpoints[i]
		if c.Through > v.Frontier || i > 0 && c.compare(&v.Checkpoints[i-1]) <= 0 {
			return v.invalid("checkpoint %s is out of order", c.File)
		}
		// Such a delta would add rows that the checkpoint's runs already have.
		if later := v.DeltasAfter(c.Through); len(later) > 0 && later[0].After < c.Through {
			return v.invalid("delta %s straddles checkpoint %s", later[0].File, c.File)
		}
	}
	return nil
}

func (c *Checkpoint) compare(o *Checkpoint) int {
	return cmp.Or(cmp.Compare(c.Through, o.Through), strings.Compare(c.File, o.File))
}

func (c *Checkpoint) grow(growth) {}

func (c *Checkpoint) grewFrom(o *Checkpoint) (growth, bool) { return growth{}, c.compare(o) == 0 }

func (c *Checkpoint) encode(w *codec.Writer) {
	w.Text(c.File)
	w.Uint64(uint64(c.Through))
	w.Uint64(uint64(c.Earliest))
	w.Int(int64(c.Bytes))
	w.Count(len(c.Regions))
	var last RegionID
	for _, id := range c.Regions {
		w.Uint(uint64(id - last))
		last = id
	}
}

func (c *Checkpoint) decode(r *codec.Reader) {
	*c = Checkpoint{File: r.Text(), Through: hlc.Timestamp(r.Uint64()), Earliest: hlc.Timestamp(r.Uint64()), Bytes: int(r.Int())}
	c.Regions = make([]RegionID, r.Count(1))
	var last RegionID
	for i := range c.Regions {
		last += RegionID(r.Uint())
		c.Regions[i] = last
	}
}
