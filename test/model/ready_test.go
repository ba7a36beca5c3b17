package model_test

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/local"
	"github.com/parcelbright/tidewater/internal/local/localtest"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/wait/waittest"
)

// A cut link draws out the moment between a collection's creation and its first barrier.
func TestAGatewayStaysReadyWhileACollectionIsCreated(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	gateway, link := nodes.WithRole(meta.GatewayRole)[0], "link/to/"+nodes.WithRole(meta.StreamRole)[0].Addr
	setFailpoint(t, gateway, link, "fail")
	must(t, dialAPI(t, nodes.Gateways[0]).create("new")) // An index would wait for the logs.
	if !saysReady(t, gateway) {
		t.Fatal("a collection that is being created made the gateway unready")
	}
	waittest.Until(t, "a collection that never comes up to make it unready", func() bool { return !saysReady(t, gateway) })
}

func saysReady(t *testing.T, n *local.Node) (ready bool) {
	waittest.Until(t, n.Name+"'s status", func() bool {
		status, err := n.Status(t.Context())
		ready = status.Ready
		return err == nil
	})
	return ready
}
