package model_test

import (
	"context"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// checkUnreadyUntilMended fails if a node that has borrowed a region with a damaged file says at once that it is ready (bug 492).
func checkUnreadyUntilMended(t *testing.T, nodes *local.Cluster, n *local.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if nodes.AwaitReady(ctx, n) == nil {
		t.Fatal("a node was ready while the only copies of a region were on the query nodes")
	}
}
