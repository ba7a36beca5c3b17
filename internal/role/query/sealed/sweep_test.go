package sealed

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// BenchmarkSweep looks up new keys, as a delta of inserts does, among 20M rows.
func BenchmarkSweep(b *testing.B) {
	var x keyIndex
	defer x.clear()
	next := int64(0)
	for ; next < 20e6; next++ {
		x.add(schema.Key{Int: next}, placeOf(1, 0))
	}
	keys := make([]segment.Changed, 1<<16)
	each := func(name string, look func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for i := range keys {
					keys[i].Key, next = schema.Key{Int: next}, next+1
				}
				look()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(keys)), "ns/key")
		})
	}
	var s sweep
	each("together", func() { s.run(&x, keys, func(segment.Changed, place) {}, func() {}) })
	each("singly", func() {
		for _, c := range keys {
			s.places = x.find(c.Key, s.places[:0])
		}
	})
}
