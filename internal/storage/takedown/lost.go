package takedown

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// lostFormat names an empty object after an interval. Prune does not take it for a file, so
// it outlasts the sealed files that seem to cover that interval.
const lostFormat = "lost-%d-%d"

func (r Record) lostFolder() string { return strings.TrimSuffix(r.folder, "/") + "-lost/" }

// AddLost stores an interval whose acknowledged deletes a shard's log is about to give up.
// The next seal covers that interval like any other, so Scan finds no gap there.
func (r Record) AddLost(ctx context.Context, lost Interval) error {
	err := r.store.Put(ctx, r.lostFolder()+fmt.Sprintf(lostFormat, uint64(lost.After), uint64(lost.Through)), nil)
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

// Lost returns the parts of the intervals of AddLost, and of any others, that are later than after, oldest first. Those that overlap are merged.
func (r Record) Lost(ctx context.Context, after hlc.Timestamp, others ...Interval) ([]Interval, error) {
	objects, err := r.store.List(ctx, r.lostFolder())
	if err != nil {
		return nil, err
	}
	lost := slices.Clone(others)
	for _, object := range objects {
		var i Interval
		if _, err := fmt.Sscanf(path.Base(object.Name), lostFormat, &i.After, &i.Through); err == nil {
			lost = append(lost, i)
		}
	}
	wanted := Interval{after, hlc.Max}
	return wanted.Without(wanted.Without(lost)), nil
}
