package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func (w *world) write(key int64, vec []float32) {
	k, shard := schema.Key{Int: key}, schema.Key{Int: key}.Shard(len(w.logs))
	w.clock = w.clock.Next(w.now)
	c := &growing.Change{Time: w.clock}
	if vec == nil {
		c.Deletes = []schema.Key{k}
	} else {
		c.Rows.Append(schema.Row{Key: k, Vector: vec})
	}
	w.logs[shard] = append(w.logs[shard], c)
}

// insert writes keys from..to-1, with random vectors.
func (w *world) insert(from, to int64) {
	for key := from; key < to; key++ {
		vec := make([]float32, testDim)
		for i := range vec {
			vec[i] = float32(w.rand.NormFloat64())
		}
		w.write(key, vec)
	}
}

func (w *world) delete(from, to int64) {
	for key := from; key < to; key++ {
		w.write(key, nil)
	}
}

// liveAt is the model: the vector of each key that is live at t.
func (w *world) liveAt(t hlc.Timestamp) map[schema.Key][]float32 {
	live := map[schema.Key][]float32{}
	for _, c := range slices.Concat(w.logs...) {
		switch {
		case c.Time > t:
		case c.Deletes != nil:
			delete(live, c.Deletes[0])
		default:
			live[c.Rows.Keys[0]] = c.Rows.Vectors
		}
	}
	return live
}
