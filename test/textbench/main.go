// Textbench times keyword, hybrid and further-vector searches on a cluster from "tidewater up", under the contract's churn.
//
//	textbench -dir DIR -rows 5000000 load
//	textbench -dir DIR -rows 5000000 -rate 500 dense@1500 text hybrid match
//	textbench -rows 2000000 layouts
//	textbench -rows 5000000 titles > titles.txt; textbench -rows 5000000 queries > queries.txt
//
// The last two are for compare_tantivy.py.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
)

var (
	dir      = flag.String("dir", "", "the cluster's folder")
	name     = flag.String("collection", "textbench", "the collection")
	rows     = flag.Uint64("rows", 1_000_000, "how many listings are loaded")
	seed     = flag.Uint64("seed", 1, "chooses the listings")
	rate     = flag.Float64("rate", 200, "queries a second, for a step that names no rate of its own")
	duration = flag.Duration("duration", 20*time.Second, "how long each kind of search runs")
	warmUp   = flag.Duration("warm-up", 5*time.Second, "how long each runs before that, unmeasured")
	byKey    = flag.Bool("by-key", false, "leave out the photograph, so that rows are placed by key")
	second   = flag.Bool("second", false, "add a second dense vector, for the kind of search of that name")
)

type bench struct {
	listings
	*client.Collection[int64]
	cluster struct {
		Gateways []string
		Nodes    []struct {
			Roles []string
			PID   int
		}
	}
}

func main() {
	flag.Parse()
	b := &bench{listings: newListings(*seed)}
	for _, step := range flag.Args() {
		if err := b.do(context.Background(), step); err != nil {
			log.Fatal(err)
		}
	}
}

func (b *bench) do(ctx context.Context, step string) error {
	out := bufio.NewWriter(os.Stdout)
	switch step {
	case "layouts":
		b.compareLayouts()
		return nil
	case "titles":
		for n := range *rows {
			fmt.Fprintln(out, strings.Join(b.title(n), " "))
		}
		return out.Flush()
	case "queries":
		for n := range uint64(3000) {
			text, _ := b.query(n, *rows)
			fmt.Fprintln(out, text)
		}
		return out.Flush()
	}
	if err := b.open(ctx); err != nil {
		return err
	}
	if step == "load" {
		return b.load(ctx)
	}
	return b.run(ctx, step)
}

func (b *bench) open(ctx context.Context) error {
	if b.Collection != nil {
		return nil
	}
	text, err := os.ReadFile(filepath.Join(*dir, "cluster.json"))
	if err := cmp.Or(err, json.Unmarshal(text, &b.cluster)); err != nil {
		return err
	}
	c, err := client.Dial(b.cluster.Gateways...)
	if err != nil {
		return err
	}
	spec := client.Spec{Name: *name, Dim: dim, Fields: []client.Field{
		{Name: "title", Type: client.VarChar, MaxLength: 256, Analyzer: "{}"}, {Name: "words", Type: client.SparseFloatVector, BM25Of: "title"},
	}}
	if *byKey {
		spec.Dim = 0
	}
	if *second {
		spec.Fields = append(spec.Fields, client.Field{Name: "meaning", Type: client.FloatVector, Dim: dim})
	}
	b.Collection, err = client.Create[int64](ctx, c, spec)
	return err
}

func (b *bench) insert(ctx context.Context, first, end uint64) error {
	var batch []client.Row[int64]
	for n := first; n < end; n++ {
		row := client.Row[int64]{Key: int64(n), Fields: map[string]any{"title": strings.Join(b.title(n), " ")}}
		if !*byKey {
			row.Vector = b.photos.Row(n)
		}
		if *second {
			row.Fields["meaning"] = b.meanings.Row(n)
		}
		batch = append(batch, row)
	}
	_, err := b.Insert(ctx, batch...)
	return err
}

func (b *bench) load(ctx context.Context) error {
	const batch = 2000
	var loaders errgroup.Group
	loaders.SetLimit(4)
	for first := uint64(0); first < *rows; first += batch {
		loaders.Go(func() error {
			_, err := backoff.Retry(ctx, func() (any, error) { return nil, b.insert(ctx, first, min(first+batch, *rows)) })
			return err
		})
	}
	return cmp.Or(loaders.Wait(), b.Flush(ctx))
}

func (b *bench) search(ctx context.Context, kind string, n uint64, o client.Options) (client.Result[int64], error) {
	text, photo := b.query(n, *rows)
	words := client.ByText("words", text)
	switch kind {
	case "dense":
		return b.Search(ctx, photo, 10, o)
	case "text":
		return b.SearchField(ctx, words, 10, o)
	case "hybrid":
		return b.HybridSearch(ctx, []client.Branch{{Target: client.ByVector("vector", photo), Limit: 20}, {Target: words, Limit: 20}}, client.RRF(60), 10, o)
	case "match":
		o.Filter = fmt.Sprintf("text_match(title, %q)", text)
		return b.Search(ctx, photo, 10, o)
	case "second":
		return b.SearchField(ctx, client.ByVector("meaning", b.meanings.Query(n)), 10, o)
	}
	return client.Result[int64]{}, fmt.Errorf("there is no step %q", kind)
}

// run offers an open loop of searches. With each 50 it inserts 120 rows and deletes 30, in calls of 10.
func (b *bench) run(ctx context.Context, step string) error {
	kind, perSecond := step, *rate
	if name, digits, given := strings.Cut(step, "@"); given {
		kind = name
		if _, err := fmt.Sscan(digits, &perSecond); err != nil {
			return fmt.Errorf("the rate of %q: %w", step, err)
		}
	}
	levels := map[string]client.Level{"strong": client.Strong, "session": client.Session, "bounded": client.Bounded}
	mix := []string{"strong", "session", "bounded", "bounded", "bounded"}
	warming, measured := uint64(perSecond*warmUp.Seconds()), uint64(perSecond*duration.Seconds())
	var before map[string]float64
	var calls errgroup.Group
	var mu sync.Mutex // guards latencies
	latencies := map[string][]time.Duration{}
	began, fresh := time.Now(), *rows+rand.Uint64N(1<<32)
	for i := range warming + measured {
		due := began.Add(time.Duration(float64(i) / perSecond * float64(time.Second)))
		time.Sleep(time.Until(due))
		if i == warming {
			before = b.cpuSeconds()
		}
		send := func(name string, call func() error) {
			calls.Go(func() error {
				err := call()
				if i < warming {
					return nil
				}
				mu.Lock()
				defer mu.Unlock()
				latencies[name] = append(latencies[name], latencyOf(due, err))
				return err
			})
		}
		send(mix[i%5], func() error {
			_, err := b.search(ctx, kind, fresh+i, client.Options{Level: levels[mix[i%5]]})
			return err
		})
		if i*12%50 < 12 {
			send("inserts", func() error { return b.insert(ctx, fresh+10*i, fresh+10*i+10) })
		}
		if i*3%50 < 3 {
			send("deletes", func() error { return b.deleteSome(ctx) })
		}
	}
	if err := calls.Wait(); err != nil {
		fmt.Println("the first failure:", err)
	}
	after := b.cpuSeconds()
	fmt.Printf("%s at %g/s: p50/p99 ms:", kind, perSecond)
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		sorted := slices.Sorted(slices.Values(latencies[name]))
		fmt.Printf(" %s %d/%d", name, sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)*99/100].Milliseconds())
	}
	fmt.Print("; CPU µs a query:")
	for _, role := range slices.Sorted(maps.Keys(after)) {
		fmt.Printf(" %s %.0f", role, 1e6*(after[role]-before[role])/float64(measured))
	}
	return b.compare(ctx, kind, fresh)
}

// latencyOf times a call that has just ended from when it was due. A failure counts as slower than any limit.
func latencyOf(due time.Time, err error) time.Duration {
	if err != nil {
		return time.Hour
	}
	return time.Since(due)
}

func (b *bench) deleteSome(ctx context.Context) error {
	keys := make([]int64, 10)
	for i := range keys {
		keys[i] = rand.Int64N(int64(*rows))
	}
	_, err := b.Delete(ctx, keys...)
	return err
}

var samples = flag.Uint64("samples", 30, "how many searches are compared with exact ones, just after the churn")

// compare prints the recall of some searches, and the worst error in the scores of the rows that they found.
func (b *bench) compare(ctx context.Context, kind string, first uint64) error {
	found, wanted, worst := 0, 0, 0.0
	for n := range *samples {
		got, err := b.search(ctx, kind, first+n, client.Options{})
		truth, exactErr := b.search(ctx, kind, first+n, client.Options{Exact: true})
		if err := cmp.Or(err, exactErr); err != nil {
			return err
		}
		wanted += len(truth.Hits)
		for _, hit := range truth.Hits {
			if i := slices.IndexFunc(got.Hits, func(other client.Hit[int64]) bool { return other.Key == hit.Key }); i >= 0 {
				found++
				worst = max(worst, math.Abs(float64(got.Hits[i].Score/hit.Score-1)))
			}
		}
	}
	fmt.Printf("; recall %.3f, scores within %.2f%%\n", float64(found)/float64(wanted), 100*worst)
	return nil
}

// cpuSeconds returns the processor time that each role has used, and that all have.
func (b *bench) cpuSeconds() map[string]float64 {
	used := map[string]float64{}
	for _, n := range b.cluster.Nodes {
		process, err := procfs.NewProc(n.PID)
		if err != nil {
			log.Fatal(err)
		}
		stat, err := process.Stat()
		if err != nil {
			log.Fatal(err)
		}
		used[n.Roles[0]] += stat.CPUTime()
		used["all"] += stat.CPUTime()
	}
	return used
}
