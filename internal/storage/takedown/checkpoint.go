package takedown

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Checkpoint relates the logs of two collections without trusting any clock. Somebody saw that the first had
// reached Deletes, and then took a strong snapshot of the second at Writes. So every write in the second that
// is later than Writes was acknowledged after the first had committed all its deletes up to Deletes.
//
// Only older programs stored checkpoints. Each change now carries its Positions instead.
type Checkpoint struct{ Deletes, Writes hlc.Timestamp }

// Checkpoints are those of one pair of collections. Both fields rise from each to the next.
type Checkpoints []Checkpoint

// NewCheckpoints orders some checkpoints, and leaves out those that another implies.
func NewCheckpoints(all ...Checkpoint) (useful Checkpoints) {
	all = slices.SortedFunc(slices.Values(all), func(a, b Checkpoint) int {
		return cmp.Or(cmp.Compare(a.Writes, b.Writes), cmp.Compare(b.Deletes, a.Deletes))
	})
	for _, c := range all {
		if len(useful) == 0 || c.Deletes > useful[len(useful)-1].Deletes {
			useful = append(useful, c)
		}
	}
	return useful
}

// WritesAfter returns a time in the second log after which every write is known to follow a delete
// in the first. It returns hlc.Max if there is none.
func (cs Checkpoints) WritesAfter(deleted hlc.Timestamp) hlc.Timestamp {
	i, _ := slices.BinarySearchFunc(cs, deleted, func(c Checkpoint, t hlc.Timestamp) int { return cmp.Compare(c.Deletes, t) })
	if i == len(cs) {
		return hlc.Max
	}
	return cs[i].Writes
}

// checkpointRecord holds an empty file for each checkpoint. Its name has a checksum, and it expires
// together with the record of the writes that it concerns.
func checkpointRecord(store blob.Store, deletesIn, writesIn uint64) Record {
	return Record{store, fmt.Sprintf("%s%d-before-%d/", root, deletesIn, writesIn)}
}

// ReadCheckpoints returns the intact checkpoints of the collections with those IDs.
func ReadCheckpoints(ctx context.Context, store blob.Store, deletesIn, writesIn uint64) (Checkpoints, error) {
	files, err := checkpointRecord(store, deletesIn, writesIn).list(ctx, Interval{Through: hlc.Max})
	var all []Checkpoint
	for _, f := range files {
		if f.checksum == f.sum(Marshal(nil)) {
			all = append(all, Checkpoint{f.After, f.Through})
		}
	}
	return NewCheckpoints(all...), err
}
