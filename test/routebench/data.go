package main

import (
	"encoding/gob"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

const (
	dim = 128
	// thinning is how many rows each sampled one stands for.
	thinning = 10
	// regionSample is how many rows place each region's middle.
	regionSample = 128
)

// data is what is slow to make, and so is kept in a file.
type data struct {
	Centres    [][]float32 // by region
	Queries    [][]float32
	Neighbours [][][]float32 // the sampled rows nearest to each query
}

func loadData(source *workload.Synthetic) *data {
	var d data
	if f, err := os.Open(*file); err == nil {
		defer f.Close()
		check(gob.NewDecoder(f).Decode(&d))
		return &d
	}
	cells := d.cluster(source, divide(source))
	d.findNeighbours(source, cells)
	f, err := os.Create(*file)
	check(err)
	check(gob.NewEncoder(f).Encode(&d))
	check(f.Close())
	return &d
}

// divide returns the numbers of each region's sampled rows.
func divide(source *workload.Synthetic) [][]uint64 {
	const middlesPerPiece = 32
	var sample []float32
	for n := range uint64(*regions * regionSample) {
		sample = source.AppendRow(sample, n)
	}
	middles, _ := ivf.Partition(sample, dim, ivf.Options{RowsPerCell: regionSample})
	var pieces []*ivf.RegionCentroids
	for some := range slices.Chunk(middles, middlesPerPiece*dim) {
		pieces = append(pieces, ivf.NewRegionCentroids(dim, some))
	}
	table, homes := ivf.NewTable(vector.L2, pieces), make([]int32, *rows/thinning)
	inParallel(len(homes), func(n int) {
		var row [dim]float32
		p := table.Nearest(source.AppendRow(row[:0], uint64(n)))
		homes[n] = int32(p.Region*middlesPerPiece + int(p.Cell))
	})
	members := make([][]uint64, len(middles)/dim)
	for n, home := range homes {
		members[home] = append(members[home], uint64(n))
	}
	return slices.DeleteFunc(members, func(m []uint64) bool { return len(m) == 0 })
}

// cluster sets the centres, and returns the rows of each region's cells, end to end.
func (d *data) cluster(source *workload.Synthetic, members [][]uint64) [][][]float32 {
	d.Centres = make([][]float32, len(members))
	cells := make([][][]float32, len(members))
	inParallel(len(members), func(r int) {
		vectors := make([]float32, 0, len(members[r])*dim)
		for _, n := range members[r] {
			vectors = source.AppendRow(vectors, n)
		}
		centres, of := ivf.Partition(vectors, dim, ivf.Options{RowsPerCell: ivf.RowsPerCell / thinning})
		d.Centres[r], cells[r] = centres, make([][]float32, len(centres)/dim)
		for i, cell := range of {
			cells[r][cell] = append(cells[r][cell], vectors[i*dim:][:dim]...)
		}
		for cell, rows := range cells[r] {
			cells[r][cell] = slices.Clone(rows)
		}
	})
	return cells
}

// findNeighbours searches several times more cells than any query will.
func (d *data) findNeighbours(source *workload.Synthetic, cells [][][]float32) {
	const queries, neighbours, effort = 20_000, 3, 2500
	table := d.table()
	d.Queries, d.Neighbours = make([][]float32, queries), make([][][]float32, queries)
	inParallel(queries, func(i int) {
		query, top := source.Query(uint64(i)), read.Partial{}
		top.Reset(read.Collector{Limit: neighbours})
		for _, p := range table.Route(query, effort, nil) {
			for row := range slices.Chunk(cells[p.Region][p.Cell], dim) {
				if distance := vector.SquaredL2(query, row); top.Admits(distance) {
					top.Offer(read.Hit{Row: schema.Row{Vector: row}, Distance: distance})
				}
			}
		}
		for _, hit := range top.Hits() {
			d.Neighbours[i] = append(d.Neighbours[i], hit.Vector)
		}
		d.Queries[i] = query
	})
}

func (d *data) table() *ivf.Table {
	pieces := make([]*ivf.RegionCentroids, len(d.Centres))
	inParallel(len(pieces), func(r int) { pieces[r] = ivf.NewRegionCentroids(dim, d.Centres[r]) })
	return ivf.NewTable(vector.L2, pieces)
}

func inParallel(n int, do func(i int)) {
	var workers sync.WaitGroup
	for w, step := 0, runtime.GOMAXPROCS(0); w < step; w++ {
		workers.Go(func() {
			for i := w; i < n; i += step {
				do(i)
			}
		})
	}
	workers.Wait()
}
