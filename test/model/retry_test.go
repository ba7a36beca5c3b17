package model_test

import (
	"syscall"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// A paused gateway holds first attempts in its sockets, and reads them when it
// wakes, after they were retried elsewhere and their rows taken down.
func TestPausedGatewayCannotUndoADelete(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1})
	sessions := make([]*client.Collection[int64], 4)
	for i := range sessions {
		sessions[i] = open[int64](t, nodes, client.Spec{Name: "retry", Dim: 1})
	}
	must := func(_ client.Timestamp, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	gateways := nodes.WithRole(meta.GatewayRole)
	for round, paused := range append(gateways, gateways[0]) {
		paused.Signal(syscall.SIGSTOP)
		var keys []int64
		for i, session := range sessions {
			keys = append(keys, int64(round*len(sessions)+i))
			must(session.Insert(t.Context(), client.Row[int64]{Key: keys[i], Vector: []float32{1}}))
		}
		must(sessions[0].Delete(t.Context(), keys...))
		paused.Signal(syscall.SIGCONT)
		awaitReady(t, nodes)
	}
	if result, err := sessions[0].Query(t.Context(), 0, client.Options{Level: client.Strong}); err != nil || len(result.Hits) > 0 {
		t.Errorf("deleted rows came back: %v, %v", result.Hits, err)
	}
}
