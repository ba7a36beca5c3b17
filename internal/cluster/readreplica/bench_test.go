package readreplica

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// testAtlas has regions with IDs from 1, and centroids of one dimension.
func testAtlas(t testing.TB, regions, cells int) *cellmap.Atlas {
	store := blob.NewMemory()
	var all []view.Region
	for id := 1; id <= regions; id++ {
		centres := make([]float32, cells)
		for i := range centres {
			centres[i] = float32(id*cells + i)
		}
		r := view.Region{ID: view.RegionID(id), File: view.FilePrefix(1, 1, uint64(id))}
		if err := segment.WriteBase(t.Context(), store, r.File, &segment.Region{Centres: centres}); err != nil {
			t.Fatal(err)
		}
		all = append(all, r)
	}
	atlas, err := cellmap.NewCache(store).Open(t.Context(), all, 1, vector.L2)
	if err != nil {
		t.Fatal(err)
	}
	return atlas
}

// The shape of 300M rows under the full load, as one of seven replicas sees it.
const (
	fullRegions, fullCells, fullDim = 7000, 170, 128
	fullProbes, fullProbedRegions   = 600, 40
	fullRows, fullSearches          = 60_000, 3600 // a second
	fullSealEvery, fullSealTakes    = time.Second, 2 * time.Second
)

// fullLoad fills three mirrors in real time. Its timestamps are durations since began.
type fullLoad struct {
	began   time.Time
	regions float64
	mirrors []*growing.Segment
	rng     *rand.Rand
	noise   []float32
	rows    int64
	fed     atomic.Uint64
}

func newFullLoad() *fullLoad {
	l := &fullLoad{regions: fullRegions, mirrors: []*growing.Segment{growing.New(0), growing.New(0), growing.New(0)}, rng: rand.New(rand.NewPCG(1, 1))}
	for range 1 << 16 {
		l.noise = append(l.noise, float32(l.rng.NormFloat64()))
	}
	return l
}

func timestampAfter(d time.Duration) hlc.Timestamp { return hlc.Timestamp(0).Add(d) }

func (l *fullLoad) newest() hlc.Timestamp { return hlc.Timestamp(l.fed.Load()) }

func (l *fullLoad) finish(t testing.TB, r *Replica, v *View, q Read) {
	at := shardclient.Snapshot{Time: l.newest(), Shards: l.mirrors}
	reply, err := r.Finish(t.Context(), &Request{At: at, View: v.id, Reads: []Read{q}}, nil)
	if err != nil || reply.Outcomes[0].Err != nil {
		t.Error(err, reply.Outcomes)
	}
}

// popularRegion draws regions unevenly, and alike for rows and for searches.
func (l *fullLoad) popularRegion(rng *rand.Rand) uint32 {
	return 1 + uint32(l.regions*rng.Float64()*rng.Float64())
}

func (l *fullLoad) vector(rng *rand.Rand) []float32 {
	return l.noise[rng.IntN(len(l.noise)-fullDim):][:fullDim]
}

func (l *fullLoad) replicate(through time.Duration) {
	fed := l.newest()
	for ; l.rows < int64(through)*fullRows/int64(time.Second); l.rows += 2 {
		fed = max(fed+1, timestampAfter(time.Duration(l.rows)*time.Second/fullRows))
		c := &growing.Change{Time: fed}
		c.Rows.Vectors = make([]float32, 0, 2*fullDim)
		for i := range int64(2) {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: l.rows + i}, Vector: l.vector(l.rng)})
			c.Tags = append(c.Tags, schema.Tag{Region: l.popularRegion(l.rng), Cell: l.rng.Uint32N(fullCells)})
		}
		if l.rows%4 == 0 {
			c.Deletes = []schema.Key{{Int: -l.rows}}
		}
		l.mirrors[l.rows/2%3].Append(c)
	}
	for _, mirror := range l.mirrors {
		mirror.Advance(fed)
	}
	l.fed.Store(uint64(fed))
}

func (l *fullLoad) search(rng *rand.Rand) Read {
	q := Read{Request: read.Nearest(vector.L2, l.vector(rng), 10), Asked: read.Collector{Limit: 12}, ByCell: true}
	q.Sealed = result(-1, -2, -3, -5, -6, -7, -9, -10, -11, -13, -14, -15)
	for i := range q.Sealed[0].Hits {
		q.Sealed[0].Hits[i].Distance = float32(i)
	}
	var regions [fullProbedRegions]uint32
	for i := range regions {
		regions[i] = l.popularRegion(rng)
	}
	q.Cells = make([]schema.Tag, fullProbes)
	first := rng.IntN(fullCells)
	for i := range q.Cells {
		q.Cells[i] = schema.Tag{Region: regions[i%len(regions)], Cell: uint32(first+i/len(regions)*11) % fullCells}
	}
	return q
}

// every calls f at fixed times, however long it takes, until the load has run for a while.
func (l *fullLoad) every(period, until time.Duration, f func(due time.Duration)) {
	for due := fullSealTakes + period; due < until; due += period {
		time.Sleep(due - time.Since(l.began))
		f(due)
	}
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkFullLoad reports how long searches and the replication stream wait while views come and go. Every third seal is followed at once
// by a compaction's view. Stateless gateways begin to use a view later than the replica has it. Use -benchtime 1x.
func BenchmarkFullLoad(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	atlas := testAtlas(b, fullRegions, fullCells)
	b.Run("local", func(b *testing.B) { runFullLoad(b, atlas, 0) })
	b.Run("stateless", func(b *testing.B) { runFullLoad(b, atlas, fullSealEvery/3) })
}

func runFullLoad(b *testing.B, atlas *cellmap.Atlas, gatewayLag time.Duration) {
	const until = fullSealTakes + 12*fullSealEvery
	l, r, rng := newFullLoad(), newReplica(shardclient.Snapshot{}), rand.New(rand.NewPCG(2, 2))
	var inUse atomic.Pointer[View]
	finish := func(q Read) { l.finish(b, r, inUse.Load(), q) }
	l.replicate(fullSealTakes)
	inUse.Store(r.AddView(ViewID{}, atlas))
	finish(l.search(rng))
	l.began = time.Now().Add(-fullSealTakes)

	var (
		work             sync.WaitGroup
		pieces, searches []*time.Duration
		usedBefore       = processorTime()
	)
	b.ReportAllocs()
	b.ResetTimer()
	work.Go(func() {
		l.every(5*time.Millisecond, until, func(due time.Duration) {
			l.replicate(due)
			pieces = append(pieces, new(time.Since(l.began)-due))
		})
	})
	work.Go(func() {
		l.every(time.Second/fullSearches, until, func(due time.Duration) {
			q, took := l.search(rng), new(time.Duration)
			searches = append(searches, took)
			work.Go(func() {
				finish(q)
				*took = time.Since(l.began) - due
			})
		})
	})
	seals := 0
	l.every(fullSealEvery, until, func(due time.Duration) {
		for _, old := range r.heldViews()[1:] {
			r.DropView(old)
		}
		for _, mirror := range l.mirrors {
			mirror.Trim(inUse.Load().id.Frontier)
		}
		next := r.AddView(ViewID{Frontier: timestampAfter(due - fullSealTakes)}, atlas)
		seals++
		if seals%3 == 2 {
			next = r.AddView(ViewID{Stamp: 1, Frontier: next.id.Frontier}, atlas)
		}
		time.Sleep(gatewayLag)
		inUse.Store(next)
	})
	work.Wait()
	b.ReportMetric(float64(processorTime()-usedBefore)/float64(len(searches))/1e3, "cpu-µs/search")
	for name, times := range map[string][]*time.Duration{"replication": pieces, "search": searches} {
		slices.SortFunc(times, func(a, b *time.Duration) int { return int(*a - *b) })
		b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, name+"-p99-ms")
		b.ReportMetric(times[len(times)-1].Seconds()*1e3, name+"-max-ms")
	}
}
