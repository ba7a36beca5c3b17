package faults

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

var (
	marketRows   = flag.Int("market-rows", 300_000, "rows that new-markets loads before the first market arrives")
	marketDim    = flag.Int("market-dim", 64, "their dimension")
	marketMetric = flag.String("market-metric", "L2", "their metric")
)

// market is rows that resemble one another. Each is one of the usual rows times spread, plus shift.
type market struct {
	name   string
	spread float32
	shift  []float32
	keys   []int64 // the live ones

	// These count the searches since the last verdict.
	sought, found int
	recalls       []float64
}

// marketplace is a collection beside the recorder's, which one goroutine writes and searches in turn.
type marketplace struct {
	r       *run
	rows    *client.Collection[int64]
	data    *workload.Synthetic
	random  *rand.Rand
	next    int64
	markets []*market
	gaveUp  bool // a call kept failing
}

// newMarkets holds promises 8 and 12 while the centroids change. Three markets arrive under churn, and a node
// is killed while the regions that they land in are being compacted. At the end every region is compacted.
func newMarkets(r *run) {
	c, err := client.DialTLS(r.admin.TLS, r.admin.Token, r.Gateways[0])
	r.must(err)
	defer c.Close()
	m := &marketplace{r: r, data: workload.New(workload.Config{Seed: r.rand.Uint64(), Dim: *marketDim}), random: rand.New(rand.NewPCG(r.rand.Uint64(), 0))}
	m.rows, err = client.Create[int64](r.Context(), c, client.Spec{Name: "markets", Dim: *marketDim, Metric: client.Metric(*marketMetric), Shards: 2})
	r.must(err)
	m.open("the old market", 1, 0, *marketRows)
	r.must(m.rows.Flush(r.Context()))
	m.judge("the load", func() {})

	arrivals := []struct {
		name          string
		spread, shift float32
		victim        target
	}{
		{"another language", 1, 1.5, indexNode}, {"a narrow category", 0.3, 1, queryNode}, {"a distant category", 0.7, 4, coordinator},
	}
	for _, a := range arrivals {
		m.open(a.name, a.spread, a.shift, *marketRows/6)
		m.judge(a.name, func() {
			time.Sleep(2 * time.Second)
			r.suffer(hold, kill.to(a.victim))
		})
	}
	m.judge("a compaction of every region", func() { r.must(m.rows.Compact(r.Context())) })
}

// open adds a market, which lies so many times the radius of the usual rows away from them.
func (m *marketplace) open(name string, spread, radii float32, rows int) {
	var square float32
	for n := range uint64(100) {
		square += vector.SquaredL2(m.data.Row(2*n), m.data.Row(2*n+1)) / 200
	}
	added := &market{name: name, spread: spread, shift: make([]float32, *marketDim)}
	for i := range added.shift {
		added.shift[i] = radii * float32(m.random.NormFloat64()*math.Sqrt(float64(square)/float64(*marketDim)))
	}
	m.markets = append(m.markets, added)
	for ; rows > 0; rows -= 10_000 {
		m.insert(added, min(rows, 10_000))
	}
}

func (m *marketplace) vector(of *market, key int64) []float32 {
	vec := m.data.Row(uint64(key))
	for i := range vec {
		vec[i] = of.spread*vec[i] + of.shift[i]
	}
	if client.Metric(*marketMetric) == client.IP { // so that each row is its own best match
		vector.Normalize(vec, vec)
	}
	return vec
}

// retry repeats a call that a fault may have interrupted.
func (m *marketplace) retry(call func() error) {
	for deadline := time.Now().Add(recoveryTime); !m.gaveUp; time.Sleep(100 * time.Millisecond) {
		err := call()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			m.gaveUp = true
			m.r.Errorf("a call on the markets kept failing: %v", err)
		}
	}
}

func (m *marketplace) insert(into *market, n int) {
	rows := make([]client.Row[int64], n)
	for i := range rows {
		rows[i] = client.Row[int64]{Key: m.next, Vector: m.vector(into, m.next)}
		into.keys, m.next = append(into.keys, m.next), m.next+1
	}
	m.retry(func() error {
		_, err := m.rows.Insert(m.r.Context(), rows...)
		return err
	})
}

// churn replaces some of a market's rows.
func (m *marketplace) churn(of *market, n int) {
	gone := make([]int64, n)
	for i := range gone {
		at, last := m.random.IntN(len(of.keys)), len(of.keys)-1
		gone[i], of.keys[at] = of.keys[at], of.keys[last]
		of.keys = of.keys[:last]
	}
	m.retry(func() error {
		_, err := m.rows.Delete(m.r.Context(), gone...)
		return err
	})
	m.insert(of, n)
}

func (m *marketplace) search(query []float32, k int, exact bool) (keys []int64) {
	m.retry(func() error {
		result, err := m.rows.Search(m.r.Context(), query, k, client.Options{Exact: exact})
		for _, hit := range result.Hits {
			keys = append(keys, hit.Key)
		}
		return err
	})
	return keys
}

// visit churns a market, seeks some of its rows by their own vectors, and sends it some buyers' searches.
func (m *marketplace) visit(of *market) {
	m.churn(of, 200)
	for range 40 {
		key := of.keys[m.random.IntN(len(of.keys))]
		of.sought++
		if slices.Contains(m.search(m.vector(of, key), 1, false), key) {
			of.found++
		}
	}
	for range 10 {
		query := m.vector(of, 1<<40+m.random.Int64N(1<<40))
		got, want := m.search(query, 10, false), m.search(query, 10, true)
		got = slices.DeleteFunc(got, func(key int64) bool { return !slices.Contains(want, key) })
		of.recalls = append(of.recalls, float64(len(got))/10)
	}
}

// judge visits the markets in turn while something happens, and for at least twenty turns.
func (m *marketplace) judge(what string, happen func()) {
	var over atomic.Bool
	var visits sync.WaitGroup
	visits.Go(func() {
		for turn := 0; (turn < 20 || !over.Load()) && !m.gaveUp; turn++ {
			for _, of := range m.markets {
				m.visit(of)
			}
		}
	})
	func() {
		defer visits.Wait()
		defer over.Store(true)
		happen()
	}()

	var overall float64
	for _, of := range m.markets {
		var recall float64
		for _, r := range of.recalls {
			recall += r / float64(len(of.recalls))
		}
		overall += recall / float64(len(m.markets))
		verdict := fmt.Sprintf("after %s, in %s: %d of %d rows were found by their own vectors, and %d searches had a recall of %.3f",
			what, of.name, of.found, of.sought, len(of.recalls), recall)
		m.r.note("%s", verdict)
		// The mean of 200 searches has a standard error of about 0.007.
		if 100*of.found < 99*of.sought || recall < 0.93 {
			m.r.Errorf("BROKEN promise 8 or 12: %s", verdict)
		}
		of.sought, of.found, of.recalls = 0, 0, nil
	}
	series := fmt.Sprintf(`tidewater_search_recall{collection="markets",filter="",limit="8",metric=%q`, *marketMetric)
	reported := m.r.metric(series, m.r.WithRole("gateway")[0])
	m.r.note("after %s the recall was %.3f, and the metric says %.3f", what, overall, reported)
	if math.Abs(reported-overall) > 0.03 {
		m.r.Errorf("BROKEN promise 12: after %s the recall was %.3f, and the metric says %.3f", what, overall, reported)
	}
}
