// Package soak churns a cluster of real processes that has a short horizon, and checks that its use of space levels off.
package soak

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

var (
	duration = flag.Duration("duration", 90*time.Second, "how long to churn, at full pace; a slow machine takes longer over the same rows")
	horizon  = flag.Duration("horizon", 10*time.Second, "the cluster's horizon, and its audit log's retention; with one longer than the run, the test must fail")
)

const (
	// Every batchEvery, a batch of new rows replaces the oldest.
	liveRows, batchRows, batchEvery = 20_000, 500, 100 * time.Millisecond
	scratchEvery, batchesPerSample  = 2 * time.Second, 20
	// Whatever grows steadily from nothing is 1.67 times as large in the last third of a run as in the second.
	maxGrowth = 1.3
	// tablesFullAfter is when a replica's bounded table of recent deletes stops growing, at this rate.
	tablesFullAfter = 150 * time.Second
	// A query node keeps a region for about queryKeeps after it is replaced, and the store keeps a record for about storeKeeps beyond the horizon.
	queryKeeps, storeKeeps = 5 * time.Second, 5 * time.Second
	// A file is old once it has outlived the horizon by oldAfter, counted in batches.
	oldAfter = 20 * time.Second
	// viewBlock is how many views are pruned at a time. Fewer may stay for any length of time.
	viewBlock = 64
)

func TestSpaceLevelsOffUnderChurn(t *testing.T) {
	if testing.Short() {
		t.Skip("it churns for a minute and a half")
	}
	cluster := localtest.Start(t, local.Options{Meta: 1, Gateways: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_SEAL=5000,1s"}})
	for _, setting := range [][]string{{"horizon"}, {"audit-log", "retention"}} {
		if out, err := exec.Command(cluster.Nodes[0].Argv[0], append(setting, horizon.String(), "--node", cluster.Dir)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	db, err := client.Dial(cluster.Gateways...)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	listings, err := client.Create[int64](t.Context(), db, client.Spec{Name: "listings", Dim: 4, Shards: 1})
	if err != nil {
		t.Fatal(err)
	}

	samples := churn(t, cluster, db, listings)
	if live, err := listings.Count(t.Context(), client.Options{Level: client.Strong}); err != nil || live.Count != liveRows {
		t.Errorf("%d rows are live, want %d: %v", live.Count, liveRows, err)
	}
	checkLevel(t, samples)
}

// churn writes a fixed number of batches, and measures the cluster after every batchesPerSample.
// Whatever grows with the rows written is thus sampled alike, however the machine stalls.
func churn(t *testing.T, cluster *local.Cluster, db *client.Client, listings *client.Collection[int64]) (samples []usage) {
	batches, began := int(*duration/batchEvery), time.Now()
	written, finished := make(chan time.Time, batches), make(chan struct{})
	group, ctx := errgroup.WithContext(t.Context())
	group.Go(func() error {
		defer close(finished)
		defer close(written)
		ticks := time.Tick(batchEvery)
		for round := range batches {
			if err := replaceOldest(ctx, listings, round); err != nil {
				return err
			}
			written <- time.Now()
			<-ticks
		}
		return nil
	})
	group.Go(func() error {
		ticks := time.Tick(scratchEvery)
		for round := 0; ; round++ {
			if err := useAndDrop(ctx, db, round); err != nil {
				return err
			}
			select {
			case <-ticks:
			case <-finished:
				return nil
			}
		}
	})
	group.Go(func() error {
		m, due := meter{cluster: cluster, firstSeen: map[string]int{}}, 0
		for at := range written {
			m.batches = append(m.batches, at)
			if len(m.batches) <= due || len(written) > 0 {
				continue
			}
			due += batchesPerSample
			sample, err := m.measure(ctx)
			if err != nil {
				return err
			}
			samples = append(samples, sample)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	t.Logf("%d rows were written in %v", batches*batchRows, time.Since(began).Round(time.Second))
	return samples
}

func keysFrom(first, n int) (keys []int64) {
	for i := range n {
		keys = append(keys, int64(first+i))
	}
	return keys
}

func randomVector() []float32 {
	return []float32{rand.Float32(), rand.Float32(), rand.Float32(), rand.Float32()}
}

func insert(ctx context.Context, c *client.Collection[int64], keys []int64) error {
	rows := make([]client.Row[int64], len(keys))
	for i, key := range keys {
		rows[i] = client.Row[int64]{Key: key, Vector: randomVector()}
	}
	_, err := c.Insert(ctx, rows...)
	return err
}

func replaceOldest(ctx context.Context, c *client.Collection[int64], round int) error {
	first := round * batchRows
	if err := insert(ctx, c, keysFrom(first, batchRows)); err != nil || first < liveRows {
		return err
	}
	if _, err := c.Delete(ctx, keysFrom(first-liveRows, batchRows)...); err != nil {
		return err
	}
	_, err := c.Search(ctx, randomVector(), 10, client.Options{Level: client.Strong})
	return err
}

// useAndDrop makes a short-lived collection. Every other one has the same name, and so inherits the deletes of the last.
func useAndDrop(ctx context.Context, db *client.Client, round int) error {
	name := "reused"
	if round%2 == 1 {
		name = fmt.Sprint("scratch", round)
	}
	c, err := client.Create[int64](ctx, db, client.Spec{Name: name, Dim: 4, Shards: 1})
	if err != nil {
		return err
	}
	keys := keysFrom(round*batchRows, batchRows)
	if err := insert(ctx, c, keys); err != nil {
		return err
	}
	if _, err := c.Delete(ctx, keys[1:]...); err != nil {
		return err
	}
	if err := c.Flush(ctx); err != nil {
		return err
	}
	return db.Drop(ctx, name)
}

// checkLevel logs each measure's mean in every sixth of the run, and compares its last two thirds.
func checkLevel(t *testing.T, samples []usage) {
	mean := func(name string, part, parts int) (sum float64) {
		some := samples[part*len(samples)/parts : (part+1)*len(samples)/parts]
		for _, sample := range some {
			sum += sample[name] / float64(len(some))
		}
		return sum
	}
	least := func(name string, part, parts int) float64 {
		some := samples[part*len(samples)/parts : (part+1)*len(samples)/parts]
		return slices.MinFunc(some, func(a, b usage) int { return cmp.Compare(a[name], b[name]) })[name]
	}
	for _, name := range slices.Sorted(maps.Keys(samples[len(samples)-1])) {
		line := fmt.Sprintf("%-32s", name)
		for part := range 6 {
			line += fmt.Sprintf(" %9.0f", mean(name, part, 6))
		}
		if strings.HasPrefix(name, "pace") {
			t.Log(line)
			continue
		}
		before, after, speedup := mean(name, 1, 3), mean(name, 2, 3), 1.0
		if pace := paceOf(name); pace != "" {
			speedup = max(1, mean(pace, 2, 3)/mean(pace, 1, 3))
		}
		if name == "heap KB: index" {
			// A job takes several times an idle node's heap, and more samples fall in one on a crowded machine. A leak raises the least too.
			before, after = least(name, 1, 3), least(name, 2, 3)
		}
		limit := maxGrowth*speedup*before + noise(name)
		t.Logf("%s   last third %.0f, limit %.0f", line, after, limit)
		if after > limit {
			t.Errorf("%s grew from %.0f to %.0f", name, before, after)
		}
	}
}

// paceOf names the pace that a measure follows, if any. What is kept for a fixed time after it is replaced is in proportion
// to the latest writes, and so is smaller in a third in which the machine held the writer up. The old files get no such allowance.
func paceOf(name string) string {
	switch {
	case strings.HasPrefix(name, "store"):
		return "pace: store"
	case name == "disk KB: query", name == "heap KB: query":
		return "pace: query"
	}
	return ""
}

// noise returns how much a measure may rise for reasons that are bounded, such as a file that is only deleted whole.
func noise(name string) float64 {
	switch {
	case name == "heap KB: stream" && *duration < 3*tablesFullAfter:
		return 3 * 25_000
	case strings.HasPrefix(name, "heap KB"), strings.HasPrefix(name, "disk KB"):
		return 4000
	case name == "store objects: catalog": // It is pruned in blocks of versions, about once in a short run.
		return 256
	case name == "store KB: catalog":
		return 1000
	case name == "store objects: collections": // The old objects and the bases are held to 8.
		return viewBlock + 8
	case strings.HasPrefix(name, "old store KB") && name != "old store KB: .drafts", name == "old disk KB: query":
		return 500 // One region's files, or one run of a record.
	}
	return 8
}
