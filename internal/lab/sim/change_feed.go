package sim

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// feedRetentionSeconds lets runs expire many times during the faults.
const feedRetentionSeconds = 4

const feedChangesRead, feedRunsExpired = "changes read from the feed", "views that dropped runs of log segments"

// checkFeed reads all that a view's change feed has, in small pages, and compares it with the logs.
func (w *world) checkFeed(v *view.View) {
	if v.Archive.Retention == 0 {
		return
	}
	type entry struct {
		time    hlc.Timestamp
		key     schema.Key
		deleted bool
	}
	after := v.ArchivedAfter()
	var want, got []entry
	for _, log := range w.model.logs {
		for _, c := range log.changes {
			if c.Time <= after || c.Time > v.Floor {
				continue
			}
			for i, key := range slices.Concat(c.Deletes, c.Rows.Keys) {
				want = append(want, entry{c.Time, key, i < len(c.Deletes)})
			}
		}
	}
	slices.SortStableFunc(want, func(a, b entry) int { return cmp.Compare(a.time, b.time) })
	reader := archive.Reader{
		Store: w.store.Memory, View: v, Shards: w.shape.shards, MaxChanges: 97, MaxBytes: 4 << 10,
		Reserve: func(int64) error { return nil },
	}
	for at := archive.After(after); at.Time <= v.Floor; {
		page, err := reader.Read(context.Background(), at)
		if err != nil {
			w.fail("the change feed of view %d cannot be read: %v", v.Number, err)
		}
		for _, c := range page.Changes {
			if c.Op != archive.Ban {
				got = append(got, entry{c.Time, c.Row.Key, c.Op == archive.Delete})
			}
		}
		at = page.Next
	}
	if !slices.Equal(got, want) {
		w.fail("the change feed of view %d has %d changes, which are not the %d of the logs", v.Number, len(got), len(want))
	}
	w.counts[feedChangesRead] += len(got)
}

// checkRetention requires a new view to drop no change that its floor has yet to make readable.
func (w *world) checkRetention(v *view.View) {
	if !w.shape.feed {
		return
	}
	if v.Archive.Retention == 0 || v.ArchivedAfter() > w.view.Floor {
		w.fail("view %d keeps changes only after %v, but the feed had reached only %v", v.Number, v.ArchivedAfter(), w.view.Floor)
	}
	if v.ArchivedAfter() > w.view.ArchivedAfter() {
		w.counts[feedRunsExpired]++
	}
	w.checkFeed(v)
}
