package model_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func TestKillingEverythingLosesNothing(t *testing.T) {
	const rounds, callsPerRound = 3, 1500
	nodes := localtest.Start(t, local.Options{Env: []string{"TIDEWATER_SEAL=500,200ms"}})
	collection := open[int64](t, nodes, client.Spec{Name: "crash", Dim: dim, Shards: 3})
	writers := make([]*writer, 16)
	for i := range writers {
		writers[i] = &writer{Rand: rand.New(rand.NewPCG(*seed, uint64(i))), first: int64(i) << 32, allowed: map[int64][]string{}}
	}

	for range rounds {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		var acknowledged atomic.Int64
		var wg sync.WaitGroup
		for _, w := range writers {
			wg.Go(func() {
				for ctx.Err() == nil {
					if w.write(ctx, collection) && acknowledged.Add(1) == callsPerRound {
						crash(nodes)
						stop() // so that no retry can make up for a lost write
					}
				}
			})
		}
		wg.Wait()
		stop()
		if acknowledged.Load() < callsPerRound {
			t.Fatalf("only %d writes were acknowledged", acknowledged.Load())
		}

		for _, n := range nodes.Nodes {
			if err := nodes.Launch(n); err != nil {
				t.Fatal(err)
			}
		}
		awaitReady(t, nodes)
		requireSurvivors(t, collection, writers)
		requireNoDuplicates(t, nodes.WithRole(meta.GatewayRole)...)
	}
}

// crash kills every process at as nearly one moment as it can.
func crash(nodes *local.Cluster) {
	for _, n := range nodes.Nodes {
		n.Signal(syscall.SIGKILL)
	}
	for _, n := range nodes.Nodes {
		n.Kill()
	}
}

// writer owns the keys from first, and knows what each may hold.
type writer struct {
	*rand.Rand
	first int64
	// allowed lists the versions that a key may have, "" meaning no row. After a
	// write in doubt there are two, and the key is left alone from then on.
	allowed map[int64][]string
}

// write makes one call, and reports whether it was acknowledged.
func (w *writer) write(ctx context.Context, c *client.Collection[int64]) bool {
	var keys []int64
	var rows []client.Row[int64]
	version := fmt.Sprint(w.Uint64())
	for len(keys) < 10 {
		key := w.first + w.Int64N(1000)
		if w.allowed[key] == nil {
			w.allowed[key] = []string{""}
		}
		if len(w.allowed[key]) == 1 {
			vector := append(make([]float32, dim-1), w.Float32())
			keys, rows = append(keys, key), append(rows, client.Row[int64]{Key: key, Vector: vector, Fields: map[string]any{"version": version}})
		}
	}
	var err error
	if w.IntN(4) == 0 {
		version = ""
		_, err = c.Delete(ctx, keys...)
	} else {
		_, err = c.Insert(ctx, rows...)
	}
	for _, key := range keys {
		if err == nil {
			w.allowed[key] = []string{version}
		} else if !errors.Is(err, client.ErrRefused) {
			w.allowed[key] = append(w.allowed[key], version)
		}
	}
	return err == nil
}

func requireSurvivors(t *testing.T, c *client.Collection[int64], writers []*writer) {
	result, err := c.Query(t.Context(), 0, client.Options{Level: client.Strong, Fields: []string{"version"}})
	if err != nil {
		t.Fatal(err)
	}
	found := make(map[int64]string)
	for _, hit := range result.Hits {
		found[hit.Key] = hit.Fields["version"].(string)
	}
	for _, w := range writers {
		for key, allowed := range w.allowed {
			if !slices.Contains(allowed, found[key]) {
				t.Fatalf("key %d has version %q, want one of %q", key, found[key], allowed)
			}
			delete(found, key)
		}
	}
	if len(found) > 0 {
		t.Fatalf("these rows were never written: %v", found)
	}
	t.Logf("%d rows are as they should be", len(result.Hits))
}
