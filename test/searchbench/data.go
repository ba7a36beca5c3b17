package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// data is a catalogue, some queries, and each query's true neighbours.
type data struct {
	metric           vector.Metric
	vectors, queries []float32
	truth            []uint32
}

func (d *data) row(i int) []float32 { return d.vectors[i**dim:][:*dim] }

// openSource returns the source of the rows, and the number of the row that is the first query.
func openSource() (source workload.Source, firstQuery uint64) {
	if *file == "" {
		return workload.New(workload.Config{Seed: *seed, Dim: *dim, Hard: *hard, Text: *text}), 1 << 40
	}
	source, err := workload.Open(*file, 1)
	check(err)
	*dim, *rows = source.Dim(), min(*rows, workload.DistinctRows(source)-*queries)
	return source, uint64(*rows)
}

func generate(source workload.Source, first uint64, n int) []float32 {
	vectors := make([]float32, n**dim)
	parallel(n, func(i int) { source.AppendRow(vectors[i**dim:][:0], first+uint64(i)) })
	return vectors
}

func loadData(metric vector.Metric) *data {
	source, firstQuery := openSource()
	d := &data{metric: metric, vectors: cached("rows.f32", func() []float32 { return generate(source, 0, *rows) })}
	d.loadQueries(source, firstQuery)
	return d
}

func (d *data) loadQueries(source workload.Source, first uint64) {
	d.queries = cached("queries.f32", func() []float32 { return generate(source, first, *queries) })
	*rows, *queries = len(d.vectors) / *dim, len(d.queries) / *dim
	d.truth = cached(fmt.Sprintf("truth-%v-%d.u32", d.metric, *k), d.bruteForce)
}

// bruteForce takes queries in batches, so that each row is fetched once for many.
func (d *data) bruteForce() []uint32 {
	const batch, chunk = 50, 64
	truth := make([]uint32, *queries**k)
	parallel((*queries+batch-1)/batch, func(b int) {
		best := make([][]uint64, min(batch, *queries-b*batch)) // sorted keys
		distances := make([]float32, chunk)
		for first := 0; first < *rows; first += chunk {
			distances = distances[:min(chunk, *rows-first)]
			for q := range best {
				d.metric.Distances(distances, d.queries[(b*batch+q)**dim:][:*dim], d.vectors[first**dim:])
				for i, distance := range distances {
					if key := kernel.SortKey(distance, uint32(first+i)); len(best[q]) < *k || key < best[q][*k-1] {
						at, _ := slices.BinarySearch(best[q], key)
						best[q] = slices.Insert(best[q], at, key)[:min(*k, len(best[q])+1)]
					}
				}
			}
		}
		for i, key := range slices.Concat(best...) {
			truth[b*batch**k+i] = uint32(key)
		}
	})
	return truth
}

// cached maps a file of the data folder, first computing it if it is not there.
func cached[T float32 | uint32](name string, compute func() []T) []T {
	path := filepath.Join(*dir, name)
	if _, err := os.Stat(path); err != nil {
		start := time.Now()
		values := compute()
		check(os.WriteFile(path+".part", unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), 4*len(values)), 0o644))
		check(os.Rename(path+".part", path))
		fmt.Printf("made %s in %.0f s\n", name, time.Since(start).Seconds())
	}
	f, err := os.Open(path)
	check(err)
	defer f.Close()
	info, err := f.Stat()
	check(err)
	memory, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	check(err)
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), len(memory)/4)
}

// parallel calls f for each number below n, and returns the time spent by all threads.
func parallel(n int, f func(i int)) time.Duration {
	var next, spent atomic.Int64
	var threads sync.WaitGroup
	stride := n/4096 + 1
	for range runtime.GOMAXPROCS(0) {
		threads.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			start := threadTime()
			for end := 0; end < n; {
				end = int(next.Add(int64(stride)))
				for i := end - stride; i < min(end, n); i++ {
					f(i)
				}
			}
			spent.Add(int64(threadTime() - start))
		})
	}
	threads.Wait()
	return time.Duration(spent.Load())
}
