package model_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Bug 1931: a gateway believed a catalog that a peer had passed on, although the name might have been taken again since.
func TestOnlyTheStoreCanSayThatADroppedNameIsFree(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	listings := open[int64](t, nodes, client.Spec{Name: "listings", Dim: 2})
	_, err := listings.Insert(t.Context(), rowsWith(0, 1, "a", 1)...)
	must(t, err)
	first, err := client.Dial(nodes.Gateways[0])
	must(t, err)
	defer first.Close()
	second, err := client.Dial(nodes.Gateways[1])
	must(t, err)
	defer second.Close()
	stale, err := client.Open[int64](t.Context(), second, "listings")
	must(t, err)
	liveKeys(t, stale)
	saysFree := func(ctx context.Context) bool {
		_, err := stale.Count(ctx, client.Options{Level: client.Strong})
		return err != nil && strings.Contains(err.Error(), "can't find collection")
	}

	gateway := nodes.WithRole(meta.GatewayRole)[1]
	setFailpoint(t, gateway, "blob/read", "fail")
	// A gateway reads through its peers only once it has been unable to adopt a view for a while.
	fresh, err := client.Open[int64](t.Context(), first, "listings")
	must(t, err)
	_, err = fresh.Insert(t.Context(), rowsWith(1, 2, "a", 1)...)
	must(t, err)
	must(t, fresh.Flush(t.Context()))
	time.Sleep(3 * time.Second)
	insist(t, func(ctx context.Context) error { return first.Drop(ctx, "listings") })
	// Calls overlap, so that some are waiting when the gateway hears of the drop from a peer.
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		calls.Go(func() {
			if saysFree(ctx) {
				t.Error("a gateway that cannot read the store said that the name is free")
			}
		})
	}
	calls.Wait()
	setFailpoint(t, gateway, "blob/read", "")
	if !saysFree(t.Context()) {
		t.Error("with the store back, the gateway does not say that the name is free")
	}
}
