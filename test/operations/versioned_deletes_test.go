package operations

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

var eventSeed = flag.Uint64("event-seed", 0, "the seed of TestShuffledEventsEndAsOrderedOnesDo; 0 picks one")

// Event says what a listing is from some version on.
type Event struct {
	Key, Version int64
	Vector       []float32 // nil if the listing has been removed
}

// apply may be called with the events in any order, from any number of goroutines. If it fails, call it again.
func apply(ctx context.Context, listings *client.Collection[int64], e Event) (err error) {
	if e.Vector == nil {
		_, err = listings.DeleteVersioned(ctx, client.Version{Field: "version", Value: e.Version}, e.Key)
		return err
	}
	row := client.Row[int64]{Key: e.Key, Vector: e.Vector, Fields: map[string]any{"version": e.Version}}
	_, err = listings.Edit(ctx, client.EditOptions{Version: "version", OnMissing: client.InsertMissing}, row)
	return err
}

func TestTheGuideToEventStreamsHasTheTestedConsumer(t *testing.T) {
	guide, errGuide := os.ReadFile("../../docs/guide/event-streams.md")
	source, errSource := os.ReadFile("versioned_deletes_test.go")
	if err := errors.Join(errGuide, errSource); err != nil {
		t.Fatal(err)
	}
	if example := regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(guide)[1]; !strings.Contains(string(source), string(example)) {
		t.Fatal("the guide's example is not the one that is tested")
	}
}

// deliver applies some events with several consumers at once. Each repeats an event until it succeeds.
func deliver(ctx context.Context, listings *client.Collection[int64], events []Event) error {
	ctx, cancel := context.WithTimeout(ctx, 4*patience)
	defer cancel()
	var consumers errgroup.Group
	consumers.SetLimit(8)
	for _, e := range events {
		consumers.Go(func() error {
			err := apply(ctx, listings, e)
			for ; err != nil && ctx.Err() == nil; err = apply(ctx, listings, e) {
				time.Sleep(50 * time.Millisecond)
			}
			return err
		})
	}
	return consumers.Wait()
}

// newestOf returns the rows that some events leave if they are applied in order, once each.
func newestOf(events []Event, banned int64) rows {
	left := rows{}
	for _, e := range slices.SortedFunc(slices.Values(events), func(a, b Event) int { return int(a.Version - b.Version) }) {
		delete(left, e.Key)
		if e.Vector != nil && e.Key != banned {
			left[e.Key] = e.Vector[0]
		}
	}
	return left
}

func TestShuffledEventsEndAsOrderedOnesDo(t *testing.T) {
	t.Parallel()
	seed := *eventSeed
	if seed == 0 {
		seed = rand.Uint64()
	}
	t.Log("-event-seed", seed)
	random, ctx := rand.New(rand.NewPCG(seed, 0)), t.Context()
	layout := []string{"local", "remote"}[seed%2]
	s := start(t, local.Options{Gateways: 2, Stream: 3, Query: 2, Index: 1, Env: []string{"TIDEWATER_READ_REPLICA=" + layout}})
	create := func(name string, shards int) *client.Collection[int64] {
		c, err := client.Create[int64](ctx, s.client, client.Spec{Name: name, Dim: 4, Shards: shards, Fields: []client.Field{{Name: "version", Type: client.Int64}}})
		s.check(err)
		return c
	}
	name, c := "listings", create("listings", 2)

	const keys, banned = 120, 1
	var events []Event
	for key := range int64(keys) {
		for version := range 1 + 24/(1+key/4) + random.Int64N(4) { // The first keys are far busier than the rest.
			e := Event{Key: key, Version: version}
			if random.IntN(5) < 3 {
				e.Vector = row(key, float32(version)).Vector
			}
			events = append(events, e)
		}
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	_, err := c.Ban(ctx, "counterfeit", banned)
	s.check(err)

	// Each round delivers new events and old ones again. Every event so far is owed after it, whatever has happened meanwhile.
	const rounds = 8
	var delivered []Event
	round := func(meanwhile func()) {
		t.Helper()
		n := len(delivered)
		delivered = events[:min(n+len(events)/rounds+1, len(events))]
		batch := slices.Clone(delivered[n:])
		for range len(events) / 3 {
			batch = append(batch, delivered[random.IntN(len(delivered))])
		}
		random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
		done, target := make(chan error, 1), c
		go func() { done <- deliver(ctx, target, batch) }()
		meanwhile()
		s.check(<-done)
		s.expect(name, newestOf(delivered, banned))
	}
	restart := func(nodes ...*local.Node) {
		for _, n := range nodes {
			n.Kill()
		}
		s.launch(nodes...)
		s.awaitReady(nodes...)
	}
	restartOne := func(role string) func() {
		return func() { restart(s.WithRole(role)[random.IntN(len(s.WithRole(role)))]) }
	}
	replayInto := func(other string) {
		t.Helper()
		name, c = other, s.open(other)
		s.check(deliver(ctx, c, slices.DeleteFunc(slices.Clone(delivered), func(e Event) bool { return e.Vector == nil })))
		s.expect(name, newestOf(delivered, banned))
	}
	place := t.TempDir()

	round(func() { s.check(c.Flush(ctx)) })
	round(restartOne("stream"))
	round(func() { s.run("backup", name, place) })
	round(restartOne("gateway"))
	round(func() { s.check(c.Compact(ctx)) })
	round(func() { restart(s.WithRole("stream")...) })

	// A copy knows of the deletes before its backup and since, so it needs only the upserts again.
	s.run("restore", name, place, "--as", "copy")
	replayInto("copy")
	round(restartOne("query"))

	// So does an empty collection that takes over an alias.
	create("rebuilt", 3)
	s.check(s.client.CreateAlias(ctx, "live", "copy"))
	s.check(s.client.AlterAlias(ctx, "live", "rebuilt"))
	replayInto("live")
	round(restartOne("stream"))
	if len(delivered) != len(events) {
		t.Fatalf("only %d of %d events were delivered", len(delivered), len(events))
	}
}
