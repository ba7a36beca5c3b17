package model_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A cut link draws out the moment between a collection's creation and its first barrier.
func TestAGatewayStaysReadyWhileACollectionIsCreated(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	gateway, link := nodes.WithRole(meta.GatewayRole)[0], "link/to/"+nodes.WithRole(meta.StreamRole)[0].Addr
	setFailpoint(t, gateway, link, "fail")
	store, err := blob.Open(gateway.Argv[slices.Index(gateway.Argv, "--store")+1])
	must(t, err)
	session, err := client.Dial(nodes.Gateways...)
	must(t, err)
	defer session.Close()
	// The call does not return, since its index waits for the logs, so the test watches the catalog.
	go client.Create[int64](t.Context(), session, client.Spec{Name: "new", Dim: 1})
	waittest.Until(t, "the collection and its index to be in the catalog", func() bool {
		latest, err := catalog.NewLedger(store).Latest(t.Context())
		must(t, err)
		return latest.Named("new") != nil && latest.Named("new").Epoch > 0
	})
	if !saysReady(t, gateway) {
		t.Fatal("a collection that is being created made the gateway unready")
	}
	waittest.Until(t, "a collection that never comes up to make it unready", func() bool { return !saysReady(t, gateway) })
}

// With six stream nodes, the two collections' logs have none in common.
func TestAGatewayIsUnreadyOnlyIfAnotherWouldDoBetter(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 6, Query: 1, Index: 1, Gateways: 2, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	gateways, streams := nodes.WithRole(meta.GatewayRole), nodes.WithRole(meta.StreamRole)
	open[int64](t, nodes, client.Spec{Name: "sick", Dim: 2, Shards: 1})
	var sick []*local.Node
	waittest.Until(t, "three nodes to have its log", func() bool {
		sick = slices.DeleteFunc(slices.Clone(streams), func(n *local.Node) bool { return !hasReplica(t, n) })
		return len(sick) == 3
	})
	open[int64](t, nodes, client.Spec{Name: "healthy", Dim: 2, Shards: 1})
	awaitReadiness := func(want bool, gateways ...*local.Node) {
		t.Helper()
		for _, g := range gateways {
			waittest.Until(t, fmt.Sprintf("%s's readiness to be %v", g.Name, want), func() bool { return saysReady(t, g) == want })
		}
	}

	setFailpoint(t, gateways[0], "detour", "fail")
	for _, n := range sick {
		setFailpoint(t, gateways[0], "link/to/"+n.Addr, "fail")
	}
	awaitProblem(t, gateways[0], "collection_unavailable", true)
	awaitReadiness(false, gateways[0])
	awaitReadiness(true, gateways[1])

	for _, n := range sick {
		n.Kill()
	}
	awaitProblem(t, gateways[1], "collection_unavailable", true)
	awaitReadiness(true, gateways...)

	for _, n := range streams {
		n.Kill()
	}
	awaitReadiness(false, gateways...)
}

func hasReplica(t *testing.T, n *local.Node) bool {
	logs, err := filepath.Glob(filepath.Join(n.Dir, meta.StreamRole, "*", "*"))
	must(t, err)
	return len(logs) > 0
}

func saysReady(t *testing.T, n *local.Node) (ready bool) {
	waittest.Until(t, n.Name+"'s status", func() bool {
		status, err := n.Status(t.Context())
		ready = status.Ready
		return err == nil
	})
	return ready
}
