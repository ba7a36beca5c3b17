package operations

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// The leader survives, so it holds every acknowledged write, and none may be lost.
func TestForceRecoverWhileClientsKeepWriting(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for two nodes to count as dead")
	}
	t.Parallel()
	s := start(t, local.Options{Stream: 3, Query: 1, Index: 1})
	c, err := client.Create[int64](t.Context(), s.client, client.Spec{Name: "listings", Dim: 4, Shards: 1})
	s.check(err)

	// Each key is inserted once, and every third is then deleted. A key whose call failed is not judged.
	var keys, acknowledged atomic.Int64
	var writers sync.WaitGroup
	writing, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	outcomes := []map[int64]bool{{}, {}, {}, {}} // for each writer, whether each key must be live
	for _, live := range outcomes {
		writers.Go(func() {
			for writing.Err() == nil {
				key := keys.Add(1)
				_, err := c.Insert(writing, row(key, 0))
				if err == nil && key%3 == 0 {
					_, err = c.Delete(writing, key)
				}
				if err == nil {
					live[key] = key%3 != 0
					acknowledged.Add(1)
				}
			}
		})
	}
	awaitWrites := func() {
		target := acknowledged.Load() + 200
		s.eventually("writes to be acknowledged", func() bool { return acknowledged.Load() >= target })
	}

	awaitWrites()
	survivor := s.leaderOf("listings/0")
	var lost []*local.Node
	for _, n := range s.WithRole("stream") {
		if n != survivor {
			n.Kill()
			lost = append(lost, n)
		}
	}
	s.run("force-recover", "--accept-data-loss")
	awaitWrites()
	for _, n := range lost {
		s.check(s.Launch(n))
	}
	s.check(s.AwaitReady(t.Context(), lost...))
	awaitWrites()
	stop()
	writers.Wait()

	result, err := c.Query(t.Context(), 0, client.Options{Level: client.Strong})
	s.check(err)
	found, want := map[int64]bool{}, map[int64]bool{}
	for _, hit := range result.Hits {
		found[hit.Key] = true
	}
	for _, live := range outcomes {
		maps.Copy(want, live)
	}
	for key, live := range want {
		if found[key] != live {
			t.Fatalf("key %d should be live: %v", key, live)
		}
	}
}
