package ban

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Bug 497.
func TestTheLossOfAnOlderFileIsNoticedUntilItsBansAreBack(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, order := NewLedger(store, "c"), Order{ID: 1}
	first := order.Records([]schema.Key{{Int: 1}})
	check(l.Add(ctx, first))
	older, err := store.List(ctx, Folder)
	check(err)
	check(l.Add(ctx, order.Records([]schema.Key{{Int: 2}})))
	for shard := range 2 {
		within := ShardRange(shard, 2)
		set, err := l.Load(ctx, within)
		check(err)
		check(l.Tally(ctx, within, set.Len(), set.Checksum()))
		check(l.Tally(ctx, within, 0, 0)) // as a replica may that has yet to load the ledger
		check(l.PruneTallies(ctx, within))
	}
	check(blob.DeleteAll(ctx, store, older))
	if _, err := l.LoadWhole(ctx, All); err == nil {
		t.Fatal("a ledger that has lost a ban was taken for whole")
	}
	if _, err := l.LoadWhole(ctx, ShardRange(first[0].Key.Shard(5), 5)); err == nil {
		t.Fatal("a shard of a later collection, which has more of them, did not notice the loss")
	}
	check(l.Add(ctx, first))
	_, err = l.LoadWhole(ctx, ShardRange(2, 5))
	check(err)
	_, err = l.LoadWhole(ctx, All)
	check(err)
}
