package ivf

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

var (
	hugeRegions = flag.Int("regions", 4000, "regions in BenchmarkHugeTable; 4 billion rows make 86000, which take 20 GB and 10 minutes of CPU")
	hugeDim     = flag.Int("dim", 768, "dimensions in BenchmarkHugeTable")
)

// cellsPerRegion is 16 million cells over 86,000 regions.
const cellsPerRegion = 186

// standIn returns the regions of a table whose centroids are rows of the synthetic catalogue, and the
// CPU time that NewRegionCentroids took over them. A row's latent point does not depend on its width, so the rows
// are divided into regions at 128 dimensions, which is several times quicker.
func standIn(regionCount, dim int) ([]*RegionCentroids, time.Duration) {
	const narrowDim, samplePerRegion, perRegion = 128, 8, 128
	narrow, wide := workload.New(workload.Config{Seed: 1, Dim: narrowDim}), workload.New(workload.Config{Seed: 1, Dim: dim})
	middles, _ := Partition(catalogue(0, regionCount*samplePerRegion, narrowDim), narrowDim, Options{RowsPerCell: samplePerRegion})
	count := len(middles) / narrowDim
	nearestCells := make([]int32, regionCount*cellsPerRegion)
	finder, members := finderOf(middles, narrowDim, perRegion)
	inParallel(len(nearestCells), func(n int) {
		var row [narrowDim]float32
		p := finder.Nearest(narrow.AppendRow(row[:0], 1<<32+uint64(n)))
		nearestCells[n] = members[p.Region][p.Cell]
	})
	rows := make([][]uint64, count)
	for n, nearestCell := range nearestCells {
		rows[nearestCell] = append(rows[nearestCell], 1<<32+uint64(n))
	}
	rows = slices.DeleteFunc(rows, func(r []uint64) bool { return len(r) == 0 })
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })

	regions := make([]*RegionCentroids, len(rows))
	buffers := sync.Pool{New: func() any { return new([]float32) }}
	var took atomic.Int64
	inParallel(len(regions), func(r int) {
		buffer := buffers.Get().(*[]float32)
		defer buffers.Put(buffer)
		*buffer = (*buffer)[:0]
		for _, n := range rows[r] {
			*buffer = wide.AppendRow(*buffer, n)
		}
		took.Add(int64(cpuTime(func() { regions[r] = NewRegionCentroids(dim, *buffer) })))
	})
	return regions, time.Duration(took.Load())
}

// finderOf returns a table whose cells are some points, and which point each cell is.
func finderOf(points []float32, dim, perRegion int) (*Table, [][]int32) {
	centroids, assigned := Partition(points, dim, Options{RowsPerCell: perRegion})
	members, grouped := make([][]int32, len(centroids)/dim), make([][]float32, len(centroids)/dim)
	for i, g := range assigned {
		members[g], grouped[g] = append(members[g], int32(i)), append(grouped[g], points[i*dim:][:dim]...)
	}
	var regions []*RegionCentroids
	for _, group := range grouped {
		regions = append(regions, NewRegionCentroids(dim, group))
	}
	return NewTable(vector.L2, regions), members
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

// cpuTime leaves out the time for which a busy machine runs something else.
func cpuTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

// flatten returns a table of the same regions that scores every one of them.
func flatten(t *Table) *Table {
	flat := *t
	flat.above = nil
	flat.encodeRegions()
	return &flat
}

// replace returns t with some regions, chosen at random, taken out and added again at the end, as compaction does.
func replace(t *Table, n int, random *rand.Rand) *Table {
	previous := sequence(len(t.regions))
	regions := slices.Clone(t.regions)
	for range n {
		r := random.IntN(len(t.regions))
		if previous[r] >= 0 {
			regions, previous = append(regions, regions[r]), append(previous, -1)
			regions[r], previous[r] = nil, -2
		}
	}
	return t.Update(slices.DeleteFunc(regions, func(p *RegionCentroids) bool { return p == nil }), slices.DeleteFunc(previous, func(r int32) bool { return r == -2 }))
}

// BenchmarkHugeTable times a table of stand-in centroids, with the level above its regions and without.
// It reports the share of the nearest cells that a query finds, and of rows that are tagged with
// the nearest cell. Both go by a search without the level that is many times wider.
//
//	go test -v -run '^$' -bench HugeTable -timeout 1h ./internal/index/ivf -regions 86000
func BenchmarkHugeTable(b *testing.B) {
	const samples, nearest, nprobe = 1000, 100, 600
	dim := *hugeDim
	regions, encoding := standIn(*hugeRegions, dim)
	var table *Table
	grouping := cpuTime(func() { table = NewTable(vector.L2, regions) })
	bytes := 0
	for _, p := range regions {
		bytes += int(unsafe.Sizeof(*p)) + 4*(len(p.origin)+len(p.steps)+len(p.squares)) + len(p.blocks) + len(p.codes)
	}
	b.Logf("%d cells in %d regions take %d MB, and %v of CPU to encode and %v to group", table.cells, len(regions), bytes/1e6, encoding, grouping)

	flat, vectors := flatten(table), matrix{dim, catalogue(1<<40, samples, dim)}
	truth := make([][]Probe, samples)
	inParallel(samples, func(i int) { truth[i] = flat.RouteWide(vectors.row(i), 200*nearest, nil, nil)[:nearest] })
	for _, design := range []struct {
		name  string
		table *Table
	}{{"flat", flat}, {"levels", table}} {
		var probes []Probe
		b.Run("Route/"+design.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				probes = design.table.Route(vectors.row(i%samples), nprobe, probes[:0])
			}
			found, cells, _ := accuracy(design.table, vectors, truth, nprobe)
			b.ReportMetric(found, "found")
			b.ReportMetric(cells, "cells")
		})
		b.Run("Nearest/"+design.name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				design.table.Nearest(vectors.row(i % samples))
			}
			_, _, tagged := accuracy(design.table, vectors, truth, 1)
			b.ReportMetric(tagged, "nearest")
		})
	}
	b.Run("Update/20", func(b *testing.B) {
		for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
			table = replace(table, 20, random)
		}
	})
}

// accuracy returns the share of the true cells that Route finds, the mean number of cells that
// it gives, and the share of vectors for which Nearest gives the first of the true cells.
func accuracy(t *Table, vectors matrix, truth [][]Probe, nprobe float64) (found, cells, tagged float64) {
	n := float64(len(truth))
	for i, want := range truth {
		probes := t.Route(vectors.row(i), nprobe, nil)
		for _, cell := range want {
			if includes(probes, cell) {
				found += 1 / (n * float64(len(want)))
			}
		}
		if includes(want[:1], probes[0]) {
			tagged += 1 / n
		}
		cells += float64(len(probes)) / n
	}
	return found, cells, tagged
}
