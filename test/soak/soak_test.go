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
	checkIndexJobs(t, samples)
}

// churn writes a fixed number of batches, and measures the cluster after every batchesPerSample.
// Whatever grows with the rows written is thus sampled alike, however the machine stalls.
func churn(t *testing.T, cluster *local.Cluster, db *client.Client, listings *client.Collection[int64]) (samples []usage) {
	batches, began := int(*duration/batchEvery), time.Now()
	written, finished := make(chan struct{}, batches), make(chan struct{})
	group, ctx := errgroup.WithContext(t.Context())
	group.Go(func() error {
		defer close(finished)
		defer close(written)
		ticks := time.Tick(batchEvery)
		var times []time.Time
		for round := range batches {
			time.Sleep(time.Until(notBefore(times, batches/3)))
			times = append(times, time.Now())
			if err := replaceOldest(ctx, listings, round); err != nil {
				return err
			}
			written <- struct{}{}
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
		for range written {
			m.batches++
			if m.batches <= due || len(written) > 0 {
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

// notBefore returns when the next batch may begin, given when the others did. No stretch of batches is written faster than the same
// stretch of the third before. What is kept for a fixed time after it is replaced is in proportion to the pace, so a third in which the
// machine held the writer up would otherwise be too low a baseline. At an even pace this holds nothing up.
func notBefore(times []time.Time, third int) time.Time {
	next := len(times)
	if next < third+batchesPerSample {
		return time.Time{}
	}
	took := times[next-third].Sub(times[next-third-batchesPerSample])
	return times[next-batchesPerSample].Add(took - batchEvery)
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
		if strings.HasPrefix(name, "total") {
			continue
		}
		line := fmt.Sprintf("%-32s", name)
		for part := range 6 {
			line += fmt.Sprintf(" %9.0f", mean(name, part, 6))
		}
		before, after := mean(name, 1, 3), mean(name, 2, 3)
		if name == "heap KB: index" {
			// More samples fall within a job on a crowded machine. This is what is kept between jobs, and checkIndexJobs has what they take.
			before, after = least(name, 1, 3), least(name, 2, 3)
		}
		limit := maxGrowth*before + noise(name)
		if name == "store objects: collections" {
			limit += filesOfExtraSeals(samples)
		}
		t.Logf("%s   last third %.0f, limit %.0f", line, after, limit)
		if after > limit {
			t.Errorf("%s grew from %.0f to %.0f", name, before, after)
		}
	}
}

// rise returns what a total gained in the second third, which is 1, or in the last.
func rise(samples []usage, total string, third int) float64 {
	return samples[(third+1)*len(samples)/3-1][total] - samples[third*len(samples)/3-1][total]
}

// filesOfExtraSeals returns how many more files the store holds because the last third had more seals than the second.
// Compactions ask for seals in waves, which raise their rate by half. The old objects and the bases get no such allowance.
func filesOfExtraSeals(samples []usage) float64 {
	const filesPerSeal, keptFor = 2, 5 * time.Second // A delta and its share of the checkpoints are kept so long beyond the horizon.
	before := rise(samples, indexSeals, 1)
	extra := min(max(rise(samples, indexSeals, 2)-before, 0), before)
	return filesPerSeal * extra * (allowedHorizon() + keptFor).Seconds() / (*duration / 3).Seconds()
}

// checkIndexJobs compares what the index nodes allocate for each row in the last two thirds. That
// counts every job's memory, where a sample of the heap meets a job only by chance.
func checkIndexJobs(t *testing.T, samples []usage) {
	perRow := func(third int) float64 { return rise(samples, indexBytes, third) / rise(samples, indexRows, third) }
	before, after := perRow(1), perRow(2)
	t.Logf("bytes allocated for a row: index   last third %.0f, limit %.0f", after, maxGrowth*before)
	if after > maxGrowth*before {
		t.Errorf("what the index nodes allocate for a row grew from %.0f to %.0f bytes", before, after)
	}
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
	case name == "store objects: views": // The old ones beyond a block are held to 8.
		return viewBlock
	case strings.HasPrefix(name, "old store KB") && name != "old store KB: .drafts", name == "old disk KB: query":
		return 500 // One region's files, or one run of a record.
	}
	return 8
}
