package growing

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

type trusting struct{}

func (trusting) Retag(hint schema.Tag, _ []float32) schema.Tag { return hint }

// BenchmarkNearest searches one shard's three seconds of rows. There are many shards,
// taken in turn, since routing leaves nothing in the cache between a gateway's searches.
func BenchmarkNearest(b *testing.B) {
	const shards, dim, cellsPerRegion, probesPerRegion = 24, 128, 170, 6
	for _, size := range []struct {
		name                  string
		regions, rows, probes int
	}{{"10M", 250, 10_000, 150}, {"300M", 7000, 45_000, 450}, {"popular", 100, 45_000, 450}} {
		rng := rand.New(rand.NewPCG(1, 1))
		inRegion := func(r int) schema.Tag { return schema.Tag{Region: uint32(r), Cell: rng.Uint32N(cellsPerRegion)} }
		q := &read.Request{Source: read.Source{Vector: make([]float32, dim)}, Collector: read.Collector{Limit: 13}}
		q.Vector[0] = 1 // A vector of length zero has no usable code.
		var indexes [shards]*Cells
		newest := hlc.Timestamp(size.rows / 3)
		for i := range indexes {
			s := New(0)
			for now := range newest {
				c := &Change{Time: now + 1}
				for range 3 {
					c.Rows.Append(schema.Row{Key: schema.Key{Int: rng.Int64()}, Vector: q.Vector})
					c.Tags = append(c.Tags, inRegion(rng.IntN(size.regions)))
				}
				s.Append(c)
			}
			indexes[i] = NewCells(0, trusting{}, s)
			indexes[i].File()
		}
		queries := make([][]schema.Tag, 1009)
		for i := range queries {
			regions := rng.Perm(size.regions)[:size.probes/probesPerRegion]
			for range size.probes {
				queries[i] = append(queries[i], inRegion(regions[rng.IntN(len(regions))]))
			}
		}
		b.Run(size.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if _, err := indexes[i%shards].Nearest(newest, queries[i%len(queries)], -1, q); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkHistory keeps the keys of a gateway's mirrors at the full load, for each row.
func BenchmarkHistory(b *testing.B) {
	const shards, held, rowsPerChange = 16, 30_000, 3
	var segments [shards]*Segment
	for i := range segments {
		segments[i] = New(0)
	}
	rng := rand.New(rand.NewPCG(1, 1))
	step := func(i int) {
		s, now := segments[i%shards], hlc.Timestamp(i/shards+1)
		c := &Change{Time: now}
		for range rowsPerChange {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: rng.Int64()}})
		}
		s.Append(c)
		s.Fate(schema.Key{Int: rng.Int64()}, 0, now)
		if now > held && now%(held/3) == 0 {
			s.Trim(now - held)
		}
	}
	i := 0
	for ; i < 2*shards*held; i++ {
		step(i)
	}
	for ; b.Loop(); i++ {
		step(i)
	}
}

// BenchmarkEveryRow compares the two ways to rank a long backlog, for each row.
func BenchmarkEveryRow(b *testing.B) {
	const dim, newest, rowsPerChange = 128, 100_000, 3
	rng, s := rand.New(rand.NewPCG(1, 1)), New(0)
	for now := range hlc.Timestamp(newest) {
		c := &Change{Time: now + 1}
		for range rowsPerChange {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: rng.Int64()}, Vector: normalVector(rng, dim, 0, 1)})
			c.Tags = append(c.Tags, schema.Tag{Region: rng.Uint32N(40), Cell: rng.Uint32N(170)})
		}
		s.Append(c)
	}
	cells, q := NewCells(0, trusting{}, s), read.Nearest(vector.L2, normalVector(rng, dim, 0, 1), 13)
	cells.File()
	s.IndexKeys()
	run := func(name string, search func() (read.Result, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := search(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*newest*rowsPerChange), "ns/row")
		})
	}
	run("scan", func() (read.Result, error) { return s.Read(0, newest, &q) })
	run("codes", func() (read.Result, error) { return cells.Nearest(newest, nil, math.MaxFloat32, &q) })
}
