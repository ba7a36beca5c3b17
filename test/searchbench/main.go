// Searchbench measures the sealed search alone, routing included: the CPU time
// of one thread against recall, with no network or churn.
//
//	go run ./test/searchbench -dir /tmp/sb -rows 10000000 -nprobes 100,150,200
//	python3 test/searchbench/compare_faiss.py /tmp/sb
//
// Rows, queries, true neighbours and cells are kept in -dir for later runs, and
// for the script, so use a new folder for different data.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

var (
	dir  = flag.String("dir", "", "folder for the data (required)")
	rows = flag.Int("rows", 1_000_000, "rows in the catalogue")
	dim  = flag.Int("dim", 128, "dimensions")
	// -hard shows costs that the standard data hides: at 1M rows, a recall of 0.95 took 133 of 4,096 k-means lists,
	// against 60. It is off because the standard data is what the benchmark uses. Turn it on before settling a constant
	// that trades recall for speed. See journal/performance/benchmark.md, and journal/search/wide-searches.md for a use.
	hard = flag.Bool("hard", false, "use the harder catalogue")
	// -text and -file show what wide vectors really cost, which the standard data understates. They are off for the same
	// reason as -hard. Use them to judge any change to the codes. See journal/search/real-spectrum.md.
	text = flag.Bool("text", false, "use the catalogue that has the spectrum of text embeddings")
	file = flag.String("file", "", "take the rows, and then the queries, from this fvecs file")
	// -store shows what churn costs a search, which cells drawn afresh do not. It is off because it needs a cluster
	// that has run. Use it to judge any change to routing. See journal/search/cost-of-lineages.md.
	storeDir    = flag.String("store", "", "search the first collection in this store, which no cluster may be using")
	seed        = flag.Uint64("seed", 1, "of the synthetic rows and queries")
	metricName  = flag.String("metric", "L2", "L2, IP or COSINE")
	k           = flag.Int("k", 10, "neighbours a query")
	nodes       = flag.Int("nodes", 1, "query nodes, each of which finds the best rows of its own regions")
	queries     = flag.Int("queries", 2000, "held-out queries")
	rowsPerCell = flag.Int("cell", ivf.RowsPerCell, "mean rows a cell")
	regionRows  = flag.Int("region", 40_000, "mean rows a region")
	nprobes     = flag.String("nprobes", "50,100,150,200", "nprobes to try")
	// -cpuprofile shows where a search's time goes; neither its gain nor its overhead was measured. It is off because
	// the timings need no profile. Give it before tuning the scan. journal/search/short-codes.md quotes such a profile,
	// without naming the flag.
	profile = flag.String("cpuprofile", "", "write a profile of the searches here")
)

func main() {
	flag.Parse()
	metric, known := vector.ParseMetric(*metricName)
	if *dir == "" || !known {
		flag.Usage()
		os.Exit(2)
	}
	check(os.MkdirAll(*dir, 0o755))
	var c *catalogue
	if *storeDir != "" {
		c = loadCatalogue(metric)
	} else {
		c = buildCatalogue(loadData(metric))
	}
	if *profile != "" {
		f, err := os.Create(*profile)
		check(err)
		check(pprof.StartCPUProfile(f))
		defer pprof.StopCPUProfile()
	}
	runtime.LockOSThread()
	c.measureAssign()
	fmt.Println("nprobe  recall  µs CPU  routing  regions  cells  scanned  reranked   read  unreached")
	for field := range strings.SplitSeq(*nprobes, ",") {
		nprobe, err := strconv.ParseFloat(field, 64)
		check(err)
		c.measure(nprobe)
	}
}

// searcher does for one query what a gateway and a query node do between them.
type searcher struct {
	*catalogue
	cells   rabitq.Searcher
	probes  []ivf.Probe
	byOwner [][]uint32
	owners  []int
	routing time.Duration
	hits    []rabitq.Hit
	work    rabitq.Work
}

func (s *searcher) search(query []float32, nprobe float64) []rabitq.Hit {
	start := time.Now()
	s.probes = s.table.Route(query, nprobe, s.probes[:0])
	s.routing += time.Since(start)
	return s.scan(query)
}

// scan searches the cells of s.probes.
func (s *searcher) scan(query []float32) []rabitq.Hit {
	s.owners = s.owners[:0]
	for _, p := range s.probes {
		if len(s.byOwner[p.Region]) == 0 {
			s.owners = append(s.owners, p.Region)
		}
		s.byOwner[p.Region] = append(s.byOwner[p.Region], p.Cell)
	}
	s.hits, s.work = s.hits[:0], rabitq.Work{}
	for node := range *nodes {
		s.scanNode(query, node)
	}
	slices.SortFunc(s.hits, func(a, b rabitq.Hit) int { return cmp.Compare(a.Distance, b.Distance) })
	return s.hits[:min(*k, len(s.hits))]
}

// scanNode does one query node's share of a search.
func (s *searcher) scanNode(query []float32, node int) {
	s.cells.Reset(query, s.metric, read.Collector{Limit: *k}.FirstAsk().Limit)
	for _, r := range s.owners {
		if r%*nodes == node {
			s.cells.Scan(s.indexes[r], s.byOwner[r], func(uint32) bool { return true })
			s.byOwner[r] = s.byOwner[r][:0]
		}
	}
	hits, err := s.cells.Finish(func(_ int, row uint32, dst []float32) error {
		copy(dst, s.row(int(row)))
		return nil
	})
	check(err)
	s.hits = append(s.hits, hits...)
	work := s.cells.Work()
	s.work.Scanned += work.Scanned
	s.work.Reranked += work.Reranked
	s.work.Read += work.Read
}

// measure runs every query three times, and reports the median pass.
func (c *catalogue) measure(nprobe float64) {
	s := searcher{catalogue: c, byOwner: make([][]uint32, len(c.indexes))}
	var found, regions, cells, scanned, reranked, read int
	var passes []time.Duration
	answers := make([]rabitq.Hit, *queries**k)
	for range 3 {
		start := threadTime()
		for q := range *queries {
			copy(answers[q**k:], s.search(c.queries[q**dim:][:*dim], nprobe))
			work := s.work
			regions, cells = regions+len(s.owners), cells+len(s.probes)
			scanned, reranked, read = scanned+work.Scanned, reranked+work.Reranked, read+work.Read
		}
		passes = append(passes, threadTime()-start)
	}
	// Each true neighbour is looked for in the answer, so a row that was found twice counts once.
	for i, row := range c.truth {
		if slices.ContainsFunc(answers[i / *k * *k:][:*k], func(hit rabitq.Hit) bool { return hit.Row == row }) {
			found++
		}
	}
	slices.Sort(passes)
	mean := func(sum int) float64 { return float64(sum) / float64(len(passes)**queries) }
	fmt.Printf("%6.0f  %.4f  %6.1f  %7.1f  %7.1f  %5.0f  %7.0f  %8.0f  %5.2f  %9d\n", nprobe,
		float64(found)/float64(len(answers)), passes[1].Seconds()*1e6/float64(*queries), mean(int(s.routing))/1e3,
		mean(regions), mean(cells), mean(scanned), mean(reranked), mean(read), c.unreached(nprobe))
}

// measureAssign times the search for a new row's cell.
func (c *catalogue) measureAssign() {
	const passes = 50
	start := threadTime()
	for i := range passes * *queries {
		c.table.Nearest(c.queries[i%*queries**dim:][:*dim])
	}
	fmt.Printf("a new row's cell takes %.2f µs to find\n", (threadTime()-start).Seconds()*1e6/float64(passes**queries))
}

// unreached returns for how many of about 20,000 rows the route of the row's own vector lacks its cell.
func (c *catalogue) unreached(nprobe float64) (count int) {
	var route []ivf.Probe
	stride, place := *rows/20_000+1, 0
	for region, x := range c.indexes {
		for cell := range x.Cells() {
			for ; place < x.Rows(cell); place += stride {
				route = c.table.Route(c.row(int(x.Row(cell, place))), nprobe, route[:0])
				if !slices.ContainsFunc(route, func(p ivf.Probe) bool { return p.Region == region && int(p.Cell) == cell }) {
					count++
				}
			}
			place -= x.Rows(cell)
		}
	}
	return count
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
