package gateway

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/schema"
)

func TestOnlyAWriteOfAKeyThatARelativeMayHaveDeletedNeedsACheckpoint(t *testing.T) {
	mirror, w := growing.New(10), &relativeWatch{shards: 1}
	expect := func(key int64, want bool, when string) {
		t.Helper()
		if got := w.spares([]*growing.Segment{mirror}, []schema.Key{{Int: key}}); got != want {
			t.Fatalf("%s, spares(%d) = %t", when, key, got)
		}
	}
	remove := func(change growing.Change, keys ...schema.Key) {
		change.Deletes = keys
		mirror.Append(&change)
	}
	expect(1, false, "before any checkpoint")
	w.cover(10)
	remove(growing.Change{Time: 11}, schema.Key{Int: 1})
	remove(growing.Change{Time: 13}, schema.Key{Int: 2})
	expect(1, false, "after its delete")
	expect(3, true, "after the deletes of other keys")
	w.cover(12)
	expect(1, true, "after its checkpoint")
	expect(2, false, "after a checkpoint that came before its delete")

	remove(growing.Change{Time: 14}, make([]schema.Key, maxWatchedDeletes+1)...)
	expect(3, false, "after too many deletes")
	w.cover(14)
	expect(3, true, "after the checkpoint of those")

	mirror = growing.New(20)
	remove(growing.Change{Time: 21}, schema.Key{Int: 1})
	expect(3, false, "after a gap in the mirror")
}
