package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// BenchmarkCheckpoint has one job of a collection of 300 million rows: 280 regions, and 90 deltas
// that each change 150,000 keys. Old rows' vectors are never read, so all the vectors are short.
func BenchmarkCheckpoint(b *testing.B) {
	const regions, rows, deltas, keys = 280, 50_000, 90, 150_000
	store, random, v := blob.NewMemory(), rand.New(rand.NewPCG(1, 2)), &view.View{}
	someRows := func(n int) (block Block) {
		for range n {
			block.Add(schema.Row{Key: key(random.IntN(300e6)), Vector: []float32{1, 2}}, 0)
		}
		return block
	}
	for id := range view.RegionID(regions) {
		r := view.Region{ID: id, File: fmt.Sprint("base", id), Rows: rows}
		must(b, WriteBase(b.Context(), store, r.File, &Region{Block: someRows(rows)}))
		v.Regions = append(v.Regions, r)
	}
	for range deltas {
		d := view.Delta{File: fmt.Sprint("delta", v.Frontier), After: v.Frontier, Through: v.Frontier + 1}
		changed, sections := make([]Changed, keys), make([]Section, regions)
		for i := range changed {
			changed[i] = Changed{key(random.IntN(300e6)), d.Through}
		}
		for i := range sections {
			sections[i] = Section{view.RegionID(i), someRows(20)}
		}
		must(b, WriteDelta(b.Context(), store, d.File, changed, sections))
		v.Frontier, v.Deltas = d.Through, append(v.Deltas, d)
	}
	checkpointed := &view.View{Frontier: v.Frontier}
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			c, _, err := WriteCheckpoint(b.Context(), store, fmt.Sprint(random.Uint64(), view.CheckpointSuffix), v, v.Regions)
			must(b, err)
			checkpointed.Checkpoints = []view.Checkpoint{c}
		}
	})
	for _, from := range []*view.View{v, checkpointed} {
		b.Run(fmt.Sprintf("replay one region with %d deltas", len(from.Deltas)), func(b *testing.B) {
			for b.Loop() {
				_, err := Replay(b.Context(), store, v.Regions[:1], from)
				must(b, err)
			}
		})
	}
}
