// Getbench measures gets by ID on a local cluster, beside a run of tidewater bench,
// which loads the rows and provides the churn:
//
//	tidewater bench --cluster /tmp/tidewater --rows 2000000 --rate 500 --duration 10m &
//	go run ./test/getbench -cluster /tmp/tidewater -rows 2000000 -keys 1
//
// Load is open loop, and timed from when each get was due.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

var (
	dir  = flag.String("cluster", "", "the folder of a cluster started by 'tidewater up'")
	rows = flag.Int64("rows", 1_000_000, "keys are drawn from 0 up to this")
	// -absent measures gets that find nothing, which the key directory cut from 24.3 calls to query nodes to 0.03; no
	// gain was measured for the flag itself. It is off so that a run measures gets of loaded keys. Turn it on after a
	// change to the directory. See journal/search/get-by-id.md.
	absent   = flag.Bool("absent", false, "draw keys that were never written")
	keys     = flag.Int("keys", 1, "in each get")
	rate     = flag.Int("rate", 500, "gets a second")
	duration = flag.Duration("duration", 20*time.Second, "of the run")
)

// series are reported for each get, summed over the nodes.
var series = []string{
	`tidewater_keyed_read_calls_total{to="query"}`, `tidewater_keyed_read_calls_total{to="gateway"}`,
	`tidewater_keyed_reads_total{regions="all"}`, "process_cpu_seconds_total",
}

func main() {
	flag.Parse()
	cluster := must(local.ReadManifest(*dir))
	c := must(client.Open[int64](context.Background(), must(client.Dial(cluster.Gateways...)), "bench"))

	before := scrape(cluster.Nodes)
	latencies, found := run(c)
	after, gets := scrape(cluster.Nodes), len(latencies)
	slices.Sort(latencies)
	fmt.Printf("%d gets found %.2f rows each: p50 %v, p99 %v\n", gets, float64(found)/float64(gets),
		latencies[gets/2].Round(10*time.Microsecond), latencies[gets*99/100].Round(10*time.Microsecond))
	for _, name := range series {
		fmt.Printf("%10.5f a get of %s\n", (after[name]-before[name])/float64(gets), name)
	}
	fmt.Printf("%10.0f bytes of directory\n", after["tidewater_directory_bytes"])
}

func run(c *client.Collection[int64]) ([]time.Duration, int64) {
	latencies := make([]time.Duration, int(duration.Seconds())**rate)
	var found atomic.Int64
	var running sync.WaitGroup
	start := time.Now()
	for i := range latencies {
		due := start.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		running.Go(func() {
			result := must(c.Get(context.Background(), draw(), client.Options{Level: client.Bounded, Fields: []string{"*"}}))
			latencies[i] = time.Since(due)
			found.Add(int64(len(result.Hits)))
		})
	}
	running.Wait()
	return latencies, found.Load()
}

func draw() []int64 {
	drawn := make([]int64, *keys)
	for i := range drawn {
		if drawn[i] = rand.Int64N(*rows); *absent {
			drawn[i] = -1 - drawn[i]
		}
	}
	return drawn
}

func scrape(nodes []*local.Node) map[string]float64 {
	sums := map[string]float64{}
	for _, n := range nodes {
		response, err := http.Get(n.URL("/metrics"))
		if err != nil {
			continue // it has been killed, to see what that does
		}
		text := must(io.ReadAll(response.Body))
		response.Body.Close()
		for line := range strings.Lines(string(text)) {
			var name string
			var value float64
			if _, err := fmt.Sscan(line, &name, &value); err == nil {
				sums[name] += value
			}
		}
	}
	return sums
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
