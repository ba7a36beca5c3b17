package model_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/local"
	"github.com/parcelbright/tidewater/internal/local/localtest"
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
