package main

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
)

// A trace has so many centroids, and so many of the nearest rows in their cells.
const tracedCells, tracedRows = 1200, 64

// recording is all that a replay needs to know about a collection and its queries.
type recording struct {
	Cells  int
	Names  []string  // by sort
	Traces [][]trace // likewise
}

// trace is what one query would find, however far it went.
type trace struct {
	Centroids []float32 // squared distances, rising
	Rows      []neighbour
}

type neighbour struct {
	Distance, Residual float32
	CellRank           int // from 0
}

// cell holds its rows end to end.
type cell struct{ centroid, rows []float32 }

func record(c catalogue, rows int, seed uint64) *recording {
	vectors := make([]float32, 0, rows*c.dim)
	for range rows {
		vectors = append(vectors, c.draw()...)
	}
	centroids, assigned := ivf.Partition(vectors, c.dim, ivf.Options{Seed: seed})
	var cells []cell
	for centroid := range slices.Chunk(centroids, c.dim) {
		cells = append(cells, cell{centroid: centroid})
	}
	for row, i := range assigned {
		cells[i].rows = append(cells[i].rows, vectors[row*c.dim:][:c.dim]...)
	}

	r := &recording{Cells: len(cells)}
	var group sync.WaitGroup
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, sort := range c.sorts(seed) {
		traces := make([]trace, sort.count)
		r.Names, r.Traces = append(r.Names, sort.name), append(r.Traces, traces)
		for batch := range slices.Chunk(traces, 200) {
			queries := make([][]float32, len(batch))
			for i := range queries {
				queries[i] = sort.draw()
			}
			slots <- struct{}{}
			group.Go(func() {
				traceAll(batch, queries, cells)
				<-slots
			})
		}
	}
	group.Wait()
	return r
}

// traceAll fills in a trace for each query. It goes cell by cell, so that the queries share each read of memory.
func traceAll(traces []trace, queries [][]float32, cells []cell) {
	type visit struct{ query, rank int }
	visits := make([][]visit, len(cells))
	distances, order := make([]float32, len(cells)), make([]int, len(cells))
	for q, query := range queries {
		for i := range cells {
			distances[i], order[i] = vector.SquaredL2(query, cells[i].centroid), i
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
		for rank, i := range order[:min(len(order), tracedCells)] {
			traces[q].Centroids = append(traces[q].Centroids, distances[i])
			visits[i] = append(visits[i], visit{q, rank})
		}
	}
	for i, c := range cells {
		for _, v := range visits[i] {
			t := &traces[v.query]
			for row := range slices.Chunk(c.rows, len(c.centroid)) {
				distance := vector.SquaredL2(queries[v.query], row)
				if len(t.Rows) < tracedRows || distance < t.Rows[tracedRows-1].Distance {
					t.add(neighbour{distance, float32(math.Sqrt(float64(vector.SquaredL2(row, c.centroid)))), v.rank})
				}
			}
		}
	}
}

func (t *trace) add(row neighbour) {
	at, _ := slices.BinarySearchFunc(t.Rows, row, func(a, b neighbour) int { return cmp.Compare(a.Distance, b.Distance) })
	t.Rows = slices.Insert(t.Rows, at, row)
	t.Rows = t.Rows[:min(len(t.Rows), tracedRows)]
}
