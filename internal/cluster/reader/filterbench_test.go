package reader

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var (
	// -cost.dir gives the cost of every filter in about three minutes, where a whole cluster takes many. It is off
	// because the test builds 10M rows, and measures speed. Give it after a change to filtered search. See
	// journal/search/filter-layout.md.
	costDir    = flag.String("cost.dir", "", "run TestCostOfFilters, and keep its regions and true answers in this directory")
	costRows   = flag.Int("cost.rows", 10_000_000, "rows")
	costDim    = flag.Int("cost.dim", 128, "dimensions")
	costMetric = flag.Int("cost.metric", int(vector.L2), "the metric, as a vector.Metric")
	// -cost.profile shows where each filter's time goes; neither its gain nor its overhead was measured. It is off
	// because the timings need no profile. Turn it on to find out why a filter is slow. journal/search/filter-layout.md quotes
	// such profiles, without naming the flag.
	costProfile = flag.Bool("cost.profile", false, "write a CPU profile for each filter to the directory")
	costFilters = flag.String("cost.filters", "none price:0.5 price:0.1 price:0.03 price:0.01 price:0.001 own:0.5 own:0.1 own:0.01 "+
		"other:0.5 other:0.1 other:0.01 opposite:0.5 opposite:0.1 opposite:0.01 both:0.1 both:0.01 in:0.001",
		"those of tidewater bench, and: both (own, and a tenth of the prices), equal (one seller), in (ten sellers)")
)

const (
	costValues     = 1_000_000 // price, category and style are spread evenly over the integers below this
	costSellers    = 10_000
	costRegionRows = 45_000
	costNodes      = 2
	// Each filter's searches calibrate the stopping rule, then are timed, and the first of those are scored.
	costWarmUps, costTimed, costScored = 2000, 4000, 300
)

// costData is the rows and filters of tidewater bench, without a cluster.
type costData struct {
	*workload.Synthetic
	schema    *schema.Schema
	metric    vector.Metric
	direction []float32
	styles    []float32 // a sample of the rows' products with direction, in order
}

func newCostData() *costData {
	d := &costData{Synthetic: workload.New(workload.Config{Seed: 1, Dim: *costDim}), metric: vector.Metric(*costMetric)}
	d.schema = &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: *costDim}
	for _, name := range []string{"price", "category", "style", "seller"} {
		d.schema.Attrs = append(d.schema.Attrs, schema.Field{Name: name, Type: schema.Int64})
	}
	d.direction = d.AppendRow(nil, 0)
	for i, x := range d.AppendRow(nil, 1) {
		d.direction[i] -= x
	}
	for n := range uint64(100_000) {
		d.styles = append(d.styles, vector.Dot(d.direction, d.AppendRow(nil, n)))
	}
	slices.Sort(d.styles)
	return d
}

func (d *costData) style(vec []float32) int64 {
	rank, _ := slices.BinarySearch(d.styles, vector.Dot(d.direction, vec))
	return int64(rank) * costValues / int64(len(d.styles)+1)
}

func (d *costData) row(n uint64) schema.Row {
	vec, random := d.AppendRow(nil, n), rand.New(rand.NewPCG(1, n))
	var values []schema.Value
	for _, x := range []int64{random.Int64N(costValues), int64(d.RowCategory(n) * costValues), d.style(vec), random.Int64N(costSellers)} {
		values = append(values, schema.Value{Type: schema.Int64, Int: x})
	}
	return schema.Row{Key: schema.Key{Int: int64(n)}, Vector: vec, Attrs: schema.AppendAttrs(nil, values)}
}

// where returns the filter of query n.
func (d *costData) where(name string, n uint64) string {
	kind, number, _ := strings.Cut(name, ":")
	share, _ := strconv.ParseFloat(number, 64)
	random := rand.New(rand.NewPCG(2, n))
	band := func(field string, start, share float64) string {
		low := int(max(0, min(start, 1-share)) * costValues)
		return fmt.Sprintf("%s >= %d and %[1]s < %[3]d", field, low, low+int(share*costValues))
	}
	u, own := random.Float64(), d.QueryCategory(n)
	switch kind {
	case "price":
		return band("price", u*(1-share), share)
	case "own":
		return band("category", own-u*share, share)
	case "other":
		return band("category", u*(0.5-share)+0.5*float64(1-int(2*own)), share)
	case "opposite":
		return band("style", float64(1-2*d.style(d.Query(n))/costValues), share)
	case "both":
		return band("category", own-u*share, share) + " and " + band("price", 0.9*random.Float64(), 0.1)
	case "equal":
		return fmt.Sprint("seller == ", random.IntN(costSellers))
	case "in":
		return "seller in " + strings.ReplaceAll(fmt.Sprint(random.Perm(costSellers)[:10]), " ", ",")
	}
	return ""
}

func inParallel(n int, f func(i int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for i := int(next.Add(1)); i <= n; i = int(next.Add(1)) {
				f(i - 1)
			}
		})
	}
	group.Wait()
}

// write clusters the rows into regions. It then routes every row again twice, as compactions would.
func (d *costData) write(t *testing.T, store blob.Store) (files []string) {
	const sampling, rounds = 20, 3
	dim := d.schema.Dim
	var sample []float32
	for n := range *costRows / sampling {
		sample = d.AppendRow(sample, uint64(n))
	}
	coarse, _ := ivf.Partition(sample, dim, ivf.Options{Metric: d.metric, RowsPerCell: costRegionRows / sampling})
	var pieces []*ivf.RegionCentroids
	for centroid := range slices.Chunk(coarse, dim) {
		pieces, files = append(pieces, ivf.NewRegionCentroids(dim, centroid)), append(files, fmt.Sprint(len(files)))
	}
	for round := range rounds {
		table, homes := ivf.NewTable(d.metric, pieces), make([]int, *costRows)
		inParallel(len(homes), func(n int) { homes[n] = table.Nearest(d.AppendRow(nil, uint64(n))).Region })
		members := make([][]uint64, len(pieces))
		for n, home := range homes {
			members[home] = append(members[home], uint64(n))
		}
		inParallel(len(pieces), func(i int) {
			var vectors []float32
			for _, n := range members[i] {
				vectors = d.AppendRow(vectors, n)
			}
			centroids, cells := ivf.Partition(vectors, dim, ivf.Options{Metric: d.metric, RowsPerCell: 256})
			pieces[i] = ivf.NewRegionCentroids(dim, centroids)
			if round < rounds-1 {
				return
			}
			byCell, region := make([][]uint64, len(centroids)/dim), segment.Region{Centres: centroids}
			for j, cell := range cells {
				byCell[cell] = append(byCell[cell], members[i][j])
			}
			for cell, rows := range byCell {
				for _, n := range rows {
					region.Rows.Append(d.row(n))
					region.Cells = append(region.Cells, uint32(cell))
				}
			}
			must(t, segment.WriteBase(t.Context(), store, files[i], &region))
		})
	}
	return files
}

// cachedInDir returns what compute gave the first time that it was asked for a name.
func cachedInDir[T any](t *testing.T, name string, compute func() T) (value T) {
	path := filepath.Join(*costDir, name+".json")
	data, err := os.ReadFile(path)
	if err != nil {
		data, err = json.Marshal(compute())
		must(t, err)
		must(t, os.WriteFile(path, data, 0o644))
	}
	must(t, json.Unmarshal(data, &value))
	return value
}

// serve loads the regions, and has some nodes serve them. It counts their calls and the time in them.
func (d *costData) serve(t *testing.T, store blob.Store, v *view.View, calls, busy *atomic.Int64) (*sealed.Shelf, []*sealed.Region) {
	shelf, regions := sealed.NewHost(store, t.TempDir()).NewShelf(d.schema), make([]*sealed.Region, len(v.Regions))
	inParallel(len(regions), func(i int) {
		var err error
		regions[i], err = shelf.Load(t.Context(), &v.Regions[i], d.metric)
		must(t, err)
	})
	snapshot, readers := shelf.Snapshot(regions, v), make(chan *sealed.Reader, runtime.GOMAXPROCS(0))
	for range cap(readers) {
		readers <- &sealed.Reader{Patient: true}
	}
	for n := range costNodes {
		node := listen(t)
		node.Handle(protocol.KindReadSealed, func(r transport.Request) {
			go func() {
				reader := <-readers
				defer func() { readers <- reader }()
				var m protocol.ReadSealed
				must(t, codec.Unmarshal(r.Body, &m))
				start := time.Now()
				result, err := reader.Read(t.Context(), snapshot, &m)
				must(t, err)
				calls.Add(1)
				busy.Add(int64(time.Since(start)))
				r.Reply(codec.Marshal(&result))
			}()
		})
		for i := n; i < len(regions); i += costNodes {
			v.Regions[i].Owners = []transport.Addr{node.Self()}
		}
	}
	return shelf, regions
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestCostOfFilters is a benchmark. It prints the processor time and the recall of searches of the
// sealed side, at rest and in one process, with their routing and messages.
func TestCostOfFilters(t *testing.T) {
	if *costDir == "" {
		t.Skip("it needs -cost.dir")
	}
	store, err := blob.Open(filepath.Join(*costDir, "store"))
	must(t, err)
	d, v := newCostData(), &view.View{Frontier: 1}
	for i, file := range cachedInDir(t, "regions", func() []string { return d.write(t, store) }) {
		v.Regions = append(v.Regions, view.Region{ID: view.RegionID(i + 1), File: file, Base: 1, Normalized: d.metric == vector.Cosine})
	}
	var calls, busy atomic.Int64
	shelf, regions := d.serve(t, store, v, &calls, &busy)
	defer shelf.Close(regions)
	index := func() (bytes int64) {
		inParallel(len(regions), func(i int) { shelf.Index(regions[i]) })
		for _, r := range regions {
			bytes += r.Bytes()
		}
		return bytes
	}
	plain, start := index(), processTime()
	shelf.Declare(d.schema, []string{"price", "category", "style", "seller"})
	indexed, entries := index(), float64(len(d.schema.Attrs)**costRows)
	fmt.Printf("%d regions; a row takes %.1f bytes, and each indexed field %.1f more and %.0f ns\n", len(regions),
		float64(plain)/float64(*costRows), float64(indexed-plain)/entries, float64(processTime()-start)/entries)
	cells, err := cellmap.NewCache(store).Open(t.Context(), v.Regions, d.schema.Dim, d.metric)
	must(t, err)

	fmt.Println("filter          cpu µs  on nodes  calls  nprobe  recall")
	names := strings.Fields(*costFilters)
	shoppers, all := make([]*shopper, len(names)), make([][]read.Request, len(names))
	for i, name := range names {
		c, _ := newReader(t, &fakeLogs{})
		shoppers[i] = &shopper{c, t, c.OpenView(v, &catalog.Collection{Schema: *d.schema, Metric: d.metric}, cells, nil)}
		all[i] = make([]read.Request, costTimed+costWarmUps)
		inParallel(len(all[i]), func(n int) {
			e, err := filter.Parse(d.where(name, uint64(n)), d.schema, nil)
			must(t, err)
			all[i][n] = read.Request{
				Source:    read.Source{Metric: d.metric, Vector: d.Query(uint64(n))},
				Filter:    e,
				Collector: read.Collector{Limit: 10},
			}
		})
		shoppers[i].search(all[i][0], recall.Default)
	}
	index() // as a query node does once a search has asked for two fields together
	inParallel(len(names), func(i int) {
		for _, request := range all[i][costTimed:] {
			shoppers[i].keys(request, recall.Default)
		}
	})
	for i, name := range names {
		s, requests := shoppers[i], all[i]
		truth := cachedInDir(t, name, func() [][]int64 {
			truth := make([][]int64, costScored)
			inParallel(costScored, func(n int) { truth[n] = s.search(requests[n], 1) })
			return truth
		})

		if *costProfile {
			file, err := os.Create(filepath.Join(*costDir, name+".pprof"))
			must(t, err)
			defer file.Close()
			must(t, pprof.StartCPUProfile(file))
		}
		calls.Store(0)
		busy.Store(0)
		start, answers := processTime(), make([][]int64, costTimed)
		inParallel(costTimed, func(n int) { answers[n] = s.search(requests[n], recall.Default) })
		spent := processTime() - start
		pprof.StopCPUProfile()

		sought, found := 0, 0
		for n, want := range truth {
			sought += len(want)
			found += len(slices.DeleteFunc(answers[n], func(key int64) bool { return !slices.Contains(want, key) }))
		}
		fmt.Printf("%-15s %6d %9d %6.1f %7.0f %7.3f\n", name, spent.Microseconds()/costTimed, busy.Load()/1000/costTimed,
			float64(calls.Load())/costTimed, s.calibrator.Estimates()[0].NProbe, float64(found)/float64(sought))
	}
}
