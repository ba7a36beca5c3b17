package indexer

import (
	"context"
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// BenchmarkInput compares the two ways in which a job gets a region's rows. Borrowing is
// timed without the owners' share of the work, and without the network's.
func BenchmarkInput(b *testing.B) {
	const dim, baseRows, deltas, sectionRows, otherKeysPerRow = 128, 45_000, 40, 900, 100
	const rows = baseRows + deltas*sectionRows
	ctx, store, source := b.Context(), blob.NewMemory(), workload.New(workload.Config{Seed: 1, Dim: dim})
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	var key int64
	newRows := func(n int) (block segment.Block) {
		for range n {
			key++
			block.Add(schema.Row{Key: schema.Key{Int: key}, Vector: source.Row(uint64(key))}, 0)
		}
		return block
	}
	var page protocol.Page
	lend := func(block *segment.Block, first segment.Origin) error {
		for i, origin := range first.Run(block) {
			page.Rows.Append(schema.Row{Key: block.Keys[i]})
			page.Hashes, page.Origins = append(page.Hashes, vector.Hash(block.Row(i).Vector)), append(page.Origins, uint64(origin))
		}
		return nil
	}
	region, v := view.Region{ID: 1, File: "base", Rows: baseRows, Added: rows - baseRows}, &view.View{}
	check(segment.WriteBase(ctx, store, region.File, &segment.Region{Centres: make([]float32, dim), Block: newRows(baseRows)}))
	base, err := segment.OpenBase(ctx, store, region.File)
	check(err)
	check(base.Stream(ctx, lend))
	for n := range hlc.Timestamp(deltas) {
		delta, section := view.Delta{File: fmt.Sprint("delta-", uint64(n)), After: n, Through: n + 1}, newRows(sectionRows)
		changed := make([]segment.Changed, otherKeysPerRow*rows/deltas)
		for i := range changed {
			key++
			changed[i] = segment.Changed{Key: schema.Key{Int: key}, Time: delta.Through}
		}
		check(segment.WriteDelta(ctx, store, delta.File, changed, []segment.Section{{Region: region.ID, Block: section}}))
		check(lend(&section, segment.DeltaOrigin(delta)))
		v.Deltas = append(v.Deltas, delta)
	}
	w := NewWorker(store)
	w.Lender = func(context.Context, transport.Addr, protocol.AskPage) (protocol.Page, error) { return page, nil }

	b.Run("replay", func(b *testing.B) {
		for b.Loop() {
			_, err := segment.Replay(ctx, store, []view.Region{region}, v)
			check(err)
		}
	})
	b.Run("borrow", func(b *testing.B) {
		for b.Loop() {
			_, err := w.borrow(ctx, []transport.Addr{"a", "b"}, 2, v, region, dim)
			check(err)
		}
	})
}
