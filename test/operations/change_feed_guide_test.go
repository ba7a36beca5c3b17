package operations

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func consumeAsInTheGuide(ctx context.Context, listings *client.Collection[int64], vectors map[int64][]float32, cursor string, follow bool) (string, error) {
	for change, err := range listings.Changes(ctx, client.FeedOptions{From: cursor, Follow: follow}) {
		if err != nil {
			return cursor, err // Call again with this cursor, unless err is client.ErrCursorExpired.
		}
		switch change.Op {
		case client.OpUpsert:
			vectors[change.Key] = change.Vector
		case client.OpDelete:
			delete(vectors, change.Key)
		}
		cursor = change.Cursor
	}
	return cursor, nil
}

func TestTheGuidesConsumerFollowsExpiry(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Query: 1, Index: 1})
	guide, err := os.ReadFile("../../docs/guide/change-feed.md")
	s.check(err)
	source, err := os.ReadFile("change_feed_guide_test.go")
	s.check(err)
	example := regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(guide)[1]
	if !strings.Contains(strings.ReplaceAll(string(source), "\n\t", "\n"), string(example)) {
		t.Fatal("the guide's example is not the one that is tested")
	}

	s.post("collections/create", `"dimension": 4, "properties": {"tidewater.changes.retention.seconds": 600}`, `"code":0`)
	c, vectors := s.open("listings"), map[int64][]float32{}
	s.fill(c, 20)
	cursor, err := consumeAsInTheGuide(t.Context(), c, vectors, "", false)
	if err != nil || len(vectors) != 20 {
		t.Fatalf("the consumer has %d rows: %v", len(vectors), err)
	}
	s.check(c.SetProperties(t.Context(), map[string]string{"collection.ttl.seconds": "1"}))
	following, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for change, err := range c.Changes(following, client.FeedOptions{From: cursor, Follow: true}) {
		s.check(err)
		if change.Cause == "expiry" {
			delete(vectors, change.Key)
		}
		if len(vectors) == 0 {
			break
		}
	}
}

// -feed-rate times one consumer, for journal/log/change-feed.md. It is off because tests never assert speed. Turn it on after a change to the reader.
var feedRate = flag.Bool("feed-rate", false, "time one consumer of a change feed")

func TestFeedRate(t *testing.T) {
	if !*feedRate {
		t.Skip("it needs -feed-rate")
	}
	const calls, batch, dim = 100, 1000, 128
	s := start(t, local.Options{Query: 1, Index: 1, Env: []string{"TIDEWATER_SEAL=100000,2s"}})
	c, err := client.Create[int64](t.Context(), s.client, client.Spec{Name: "listings", Dim: dim, Shards: 4})
	s.check(err)
	s.keepChanges(c, 3600)
	for call := range int64(calls) {
		rows := make([]client.Row[int64], batch)
		for i := range rows {
			rows[i] = client.Row[int64]{Key: call*batch + int64(i), Vector: make([]float32, dim)}
			for j := range dim {
				rows[i].Vector[j] = rand.Float32()
			}
		}
		_, err := c.Insert(t.Context(), rows...)
		s.check(err)
	}
	s.check(c.Compact(t.Context()))
	processorSeconds := func() [2]float64 {
		var own syscall.Rusage
		s.check(syscall.Getrusage(syscall.RUSAGE_SELF, &own))
		gateway, err := localtest.Metrics(s.WithRole("gateway")[0])
		s.check(err)
		return [2]float64{float64(own.Utime.Nano()+own.Stime.Nano()) / 1e9, gateway["process_cpu_seconds_total"]}
	}
	for range 4 {
		began, before, left := time.Now(), processorSeconds(), calls*batch
		for change, err := range c.Changes(t.Context(), client.FeedOptions{Follow: true}) {
			s.check(err)
			if len(change.Vector) == dim {
				left--
			}
			if left == 0 {
				break
			}
		}
		rate, after := calls*batch/time.Since(began).Seconds(), processorSeconds()
		const micros = 1e6 / (calls * batch)
		t.Logf("%.0f changes a second; each took %.1f µs of the consumer and %.1f of the gateway", rate, (after[0]-before[0])*micros, (after[1]-before[1])*micros)
	}
}
