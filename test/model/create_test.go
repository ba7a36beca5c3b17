package model_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// The first calls on a collection can arrive before its logs have any entry. Their
// snapshots must still be real times, since flushes and compactions are named by them.
func TestFirstSnapshotOfANewCollection(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 1, Index: 1, Gateways: 1})
	c, err := client.Dial(nodes.Gateways...)
	must(t, err)
	defer c.Close()
	for i := range 20 {
		earliest := hlc.At(time.Now().Add(-time.Second))
		collection, err := client.Create[int64](t.Context(), c, client.Spec{Name: fmt.Sprint("new", i), Dim: 2, Shards: 1 + i%3})
		must(t, err)
		result, err := collection.Count(t.Context(), client.Options{Level: client.Strong})
		must(t, err)
		if hlc.Timestamp(result.Snapshot) < earliest {
			t.Fatalf("collection %d was read at %d, and created after %d", i, result.Snapshot, earliest)
		}
		must(t, collection.Compact(t.Context()))
	}
}

// An idle log's time lags the wall clock by a fraction of a second. A session token from
// that gap, such as one from a dropped collection of the same name, must be waited for.
func TestASessionTokenFromAnotherCollection(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 1, Index: 1, Gateways: 1})
	busy, idle := open[int64](t, nodes, client.Spec{Name: "busy", Dim: 2}), open[int64](t, nodes, client.Spec{Name: "idle", Dim: 2})
	for i := range 10 {
		token, err := busy.Insert(t.Context(), line(i, 1, nil)...)
		must(t, err)
		idle.Observe(token)
		result, err := idle.Count(t.Context(), client.Options{Level: client.Session})
		must(t, err)
		if result.Snapshot < token {
			t.Fatalf("a session with the token %d read at %d", token, result.Snapshot)
		}
	}
}
