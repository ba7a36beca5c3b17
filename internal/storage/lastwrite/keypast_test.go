package lastwrite

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Bugs 2191 and 2192.
func TestDeletesFromALogThatWasAheadKeepTheirTimesAndCauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		truncate := func(r *replica, keys []schema.Key) hlc.Timestamp {
			_, newest := r.segment.Bounds()
			r.segment.Append(&growing.Change{Time: newest + 1, Write: schema.Write{Deletes: keys}, Cause: schema.Truncate})
			return newest + 1
		}
		check := func(r *replica, want ...KeyPast) {
			t.Helper()
			q := Query{Inserted: keysOf(1, 3), EachKey: true, Segment: r.segment, Began: r.began, Patience: time.Minute}
			if got := r.record.LookUp(t.Context(), q).Keys; !slices.Equal(got, want) {
				t.Errorf("collection %d has %+v, want %+v", r.ID.Collection, got, want)
			}
		}
		store := blob.NewMemory()
		first := newReplica(t, shardOf(store, 1, 0, 1), 1000)
		truncated := truncate(first, keysOf(1, 3))
		takenDown := first.write(nil, keysOf(2, 1), 0)
		first.drop()

		second := newReplica(t, shardOf(store, 2, 0, 1), 100)
		cleared, down := KeyPast{Deleted: 99, Stamped: truncated, Cleared: true}, KeyPast{Deleted: 99, Stamped: takenDown}
		check(second, cleared, down, cleared)
		second.write(nil, keysOf(3, 1), 0)
		second.drop()

		check(newReplica(t, shardOf(store, 3, 0, 1), 100), cleared, down, KeyPast{Deleted: 99, Stamped: truncated})
	})
}
