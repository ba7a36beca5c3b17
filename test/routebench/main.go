// Routebench measures a gateway's routing table at a size that one machine could not
// load: its cells are drawn from a tenth of the rows. It reports the CPU time of
// routing a query and of tagging a row, and how often the cell that a query's
// neighbour is tagged with is probed.
//
//	go run ./test/routebench -file /tmp/table
//
// The centres take about 10 minutes of CPU and 25 GB of memory to make, and are kept in -file.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

var (
	file    = flag.String("file", "", "where the centres are kept (required)")
	rows    = flag.Int("rows", 300_000_000, "rows that the table stands for")
	regions = flag.Int("regions", 7000, "regions, roughly")
	copies  = flag.Int("copies", 6, "copies of the table, used in turn so that no cache holds it")
	efforts = flag.String("efforts", "300,450", "efforts to try")
	// -cpuprofile shows where routing's time goes; neither its gain nor its overhead was measured. It is off because
	// the timings need no profile. Give it before tuning the router. journal/search/routing-table.md describes this program,
	// but not the flag.
	profile = flag.String("cpuprofile", "", "write a profile here")
)

func main() {
	if flag.Parse(); *file == "" {
		flag.Usage()
		os.Exit(2)
	}
	debug.SetGCPercent(30) // the sampled rows are most of the heap
	source := workload.New(workload.Config{Seed: 1, Dim: dim})
	b := bench{data: loadData(source)}
	for range *copies {
		b.tables = append(b.tables, b.table())
	}
	b.Centres = nil
	runtime.GC()
	if *profile != "" {
		f, err := os.Create(*profile)
		check(err)
		check(pprof.StartCPUProfile(f))
		defer pprof.StopCPUProfile()
	}
	runtime.LockOSThread()
	b.tag(source)
	fmt.Println("effort  recall  cells  regions  µs CPU")
	for field := range strings.SplitSeq(*efforts, ",") {
		effort, err := strconv.ParseFloat(field, 64)
		check(err)
		b.route(effort)
		b.widen(effort)
	}
}

type bench struct {
	*data
	tables []*ivf.Table
}

func (b *bench) tag(source *workload.Synthetic) {
	const calls, rowsPerCall = 1000, 10
	var vectors []float32
	for n := range uint64(calls * rowsPerCall) {
		vectors = source.AppendRow(vectors, 1<<40+n)
	}
	var distance float32
	took := b.time(calls, func(t *ivf.Table, call int) {
		for row := range slices.Chunk(vectors[call*rowsPerCall*dim:][:rowsPerCall*dim], dim) {
			distance += t.Nearest(row).Distance / (passes * calls * rowsPerCall)
		}
	})
	fmt.Printf("%d cells: %.1f µs to tag a row, at a mean distance of %.4f\n", b.tables[0].Cells(), took/rowsPerCall, distance)
}

func (b *bench) route(effort float64) {
	var probes []ivf.Probe
	took := b.time(len(b.Queries)/4, func(t *ivf.Table, i int) { probes = t.Route(b.Queries[i], effort, probes[:0]) })
	var found, sought, cells, regions float64
	for i, query := range b.Queries {
		probes = b.tables[0].Route(query, effort, probes[:0])
		for _, row := range b.Neighbours[i] {
			home := b.tables[0].Nearest(row)
			if sought++; includes(probes, home) {
				found++
			}
		}
		visited := map[int]bool{}
		for _, p := range probes {
			visited[p.Region] = true
		}
		cells, regions = cells+float64(len(probes)), regions+float64(len(visited))
	}
	n := float64(len(b.Queries))
	fmt.Printf("%6.0f  %.4f  %5.0f  %7.1f  %6.1f\n", effort, found/sought, cells/n, regions/n, took)
}

// widen measures second rounds of twice the cells, for the hardest sixth of the queries.
func (b *bench) widen(effort float64) {
	table, firsts, hardest := b.tables[0], make([][]ivf.Probe, len(b.Queries)), make([]int, len(b.Queries))
	for i, query := range b.Queries {
		firsts[i], hardest[i] = table.Route(query, effort, nil), i
	}
	slices.SortFunc(hardest, func(i, j int) int { return len(firsts[j]) - len(firsts[i]) })
	hardest = hardest[:len(hardest)/6]
	var probes []ivf.Probe
	routeAgain := func(t *ivf.Table, i int) { probes = t.RouteWide(b.Queries[i], 2*len(firsts[i]), nil, probes[:0]) }
	took := b.time(len(hardest)/8, func(t *ivf.Table, call int) { routeAgain(t, hardest[8*call]) })
	var found, sought, cells float64
	for _, i := range hardest {
		routeAgain(table, i)
		for _, row := range b.Neighbours[i] {
			home := table.Nearest(row)
			if sought++; includes(firsts[i], home) || includes(probes, home) {
				found++
			}
		}
		cells += float64(len(probes))
	}
	fmt.Printf("  wide  %.4f  %5.0f  %7s  %6.1f\n", found/sought, cells/float64(len(hardest)), "", took)
}

func includes(probes []ivf.Probe, cell ivf.Probe) bool {
	return slices.ContainsFunc(probes, func(p ivf.Probe) bool { return p.Region == cell.Region && p.Cell == cell.Cell })
}

const passes = 6

// time returns the microseconds of CPU for one of n calls. It takes the best pass
// over each stretch of calls, which leaves out most of a busy machine's noise.
func (b *bench) time(n int, call func(t *ivf.Table, i int)) float64 {
	const stretch = 50
	best := slices.Repeat([]time.Duration{time.Hour}, n/stretch)
	for pass := range passes {
		for s := range best {
			start := threadTime()
			for i := s * stretch; i < (s+1)*stretch; i++ {
				call(b.tables[(pass+i)%len(b.tables)], i)
			}
			best[s] = min(best[s], threadTime()-start)
		}
	}
	var sum time.Duration
	for _, took := range best {
		sum += took
	}
	return sum.Seconds() * 1e6 / float64(n)
}

func threadTime() time.Duration {
	var t unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
