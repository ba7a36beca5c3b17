package model_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// startSealing starts a cluster that seals often, and waits until a row of collection "c" is sealed.
func startSealing(t *testing.T, o local.Options) (*local.Cluster, api) {
	o.Index, o.Gateways, o.Env = 1, 1, []string{"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=500,200ms"}
	nodes := localtest.Start(t, o)
	a := dialAPI(t, nodes.Gateways[0])
	must(t, a.create("c"))
	insertAndAwaitTrim(t, nodes, a, 1)
	return nodes, a
}

// insertAndAwaitTrim returns once every log replica has let go of the row.
func insertAndAwaitTrim(t *testing.T, nodes *local.Cluster, a api, key int64) {
	t.Helper()
	waittest.Until(t, "an insert to be taken", func() bool { return a.insert("c", key) == nil })
	awaitTrim(t, nodes, "c", 2)
}

// awaitTrim returns once every log replica has let go of a collection's writes. That takes a view after
// the one that sealed them. Until then a gateway keeps them too, and can answer without a query node.
func awaitTrim(t *testing.T, nodes *local.Cluster, name string, shards int) {
	t.Helper()
	waittest.Until(t, "every replica to trim the log of "+name, func() bool { return trimmed(nodes, name, shards) })
}

// trimmed requires every stream node to have a replica of every shard.
func trimmed(nodes *local.Cluster, name string, shards int) bool {
	for _, n := range nodes.WithRole(meta.StreamRole) {
		values, err := localtest.Metrics(n)
		for shard := range shards {
			bytes, reported := values[fmt.Sprintf(`tidewater_stream_backlog_bytes{shard="%s/%d"}`, name, shard)]
			if err != nil || !reported || bytes > 0 {
				return false
			}
		}
	}
	return true
}

// awaitNeedOfQueryNodes returns once the gateway of c has let go of the view from before the
// first seal. Until then it can fall back on that view, and answer without a query node.
func awaitNeedOfQueryNodes(t *testing.T, nodes *local.Cluster, c *client.Collection[int64]) {
	t.Helper()
	for _, failing := range []bool{true, false} {
		for _, n := range nodes.WithRole(meta.QueryRole) {
			setFailpoint(t, n, "query/read", map[bool]string{true: "fail"}[failing])
		}
		waittest.Until(t, "counts to fail just while the query nodes do", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := c.Count(ctx, client.Options{Level: client.Strong})
			return (err != nil) == failing
		})
	}
}

func loseStore(t *testing.T, n *local.Node) {
	setFailpoint(t, n, "blob/read", "fail")
	setFailpoint(t, n, "blob/write", "fail")
}

func coordinatorOf(t *testing.T, nodes *local.Cluster) (found *local.Node) {
	waittest.Until(t, "a coordinator", func() bool {
		for _, n := range nodes.WithRole(meta.MetaRole) {
			if status, err := n.Status(t.Context()); err == nil && status.Coordinator {
				found = n
			}
		}
		return found != nil
	})
	return found
}

func TestReplicasThatCannotReadTheStoreTrimTheirLogs(t *testing.T) {
	t.Parallel()
	nodes, a := startSealing(t, local.Options{Meta: 1, Stream: 3, Query: 1})
	for _, n := range nodes.WithRole(meta.StreamRole)[1:] {
		loseStore(t, n)
	}
	insertAndAwaitTrim(t, nodes, a, 2)
	insertAndAwaitTrim(t, nodes, a, 3)
}

func TestACoordinatorThatCannotDoItsJobResigns(t *testing.T) {
	t.Parallel()
	nodes, a := startSealing(t, local.Options{Meta: 3, Stream: 1, Query: 1})
	first := coordinatorOf(t, nodes)
	loseStore(t, first)
	insertAndAwaitTrim(t, nodes, a, 2)

	setFailpoint(t, first, "blob/read", "")
	setFailpoint(t, first, "blob/write", "")
	setFailpoint(t, coordinatorOf(t, nodes), "link/to/"+nodes.WithRole(meta.IndexRole)[0].Addr, "fail")
	insertAndAwaitTrim(t, nodes, a, 3)
}

func TestARestartedQueryNodeIsNotReadyUntilEveryRegionHasTwoCopies(t *testing.T) {
	t.Parallel()
	nodes, a := startSealing(t, local.Options{Meta: 1, Stream: 1, Query: 2})
	restarted, other, coordinator := nodes.WithRole(meta.QueryRole)[0], nodes.WithRole(meta.QueryRole)[1], coordinatorOf(t, nodes)
	restarted.Signal(syscall.SIGTERM)
	waittest.Until(t, "its region to have one copy", func() bool { return metric(t, `tidewater_view_lone_regions{collection="c"}`, coordinator) > 0 })
	restarted.Kill()

	setFailpoint(t, coordinator, "publish/before", "fail")
	must(t, nodes.Launch(restarted))
	waittest.Until(t, "it to load the region", func() bool {
		values, err := localtest.Metrics(restarted)
		return err == nil && values["tidewater_query_loaded_rows_total"] > 0
	})
	if saysReady(t, restarted) {
		t.Fatal("it is ready, although no view gives it a copy")
	}
	if !saysReady(t, other) {
		t.Fatal("the node that has the only copy is not ready")
	}
	setFailpoint(t, coordinator, "publish/before", "")
	waittest.Until(t, "it to be ready", func() bool { return saysReady(t, restarted) })
	other.Kill()
	a.awaitScores("c", 1)
}

func TestACoordinatorThatIsCutOffResignsBeforeItMovesRegions(t *testing.T) {
	t.Parallel()
	nodes, a := startSealing(t, local.Options{Meta: 3, Stream: 1, Query: 2})
	first := coordinatorOf(t, nodes)
	for _, n := range append(nodes.WithRole(meta.MetaRole), nodes.WithRole(meta.QueryRole)[0]) {
		if n != first {
			setFailpoint(t, first, "link/to/"+n.Addr, "fail")
		}
	}
	must(t, a.insert("c", 2))
	waittest.Until(t, "another node to coordinate", func() bool { return coordinatorOf(t, nodes) != first })
	insertAndAwaitTrim(t, nodes, a, 3)
}

// A query node that restarts loads only the newest view, which a gateway without a store cannot open.
func TestAGatewayWhoseOldViewNoQueryNodeServesIsNotReady(t *testing.T) {
	t.Parallel()
	nodes, fresh, stale := startWithRow(t, 1)
	gateways, query := nodes.WithRole(meta.GatewayRole), nodes.WithRole(meta.QueryRole)[0]
	insertAndAwaitTrim(t, nodes, fresh, 1)
	// The answer comes from a view that has a region once the gateway has let go of the rows.
	waittest.Until(t, "a search to ask the query node", func() bool {
		stale.awaitScores("c", 1)
		return metric(t, "tidewater_read_calls_total", gateways[1]) > 0
	})
	loseStore(t, gateways[1])
	insertAndAwaitTrim(t, nodes, fresh, 1)
	insertAndAwaitTrim(t, nodes, fresh, 1)
	query.Kill()
	must(t, nodes.Launch(query))
	fresh.awaitScores("c", 1)
	waittest.Until(t, "the gateway to be unready", func() bool { return !saysReady(t, gateways[1]) })
	awaitProblem(t, gateways[1], "collection_unavailable", true)
	if !saysReady(t, gateways[0]) {
		t.Error("the gateway that has the store is not ready")
	}
	setFailpoint(t, gateways[1], "blob/read", "")
	waittest.Until(t, "it to be ready again", func() bool { return saysReady(t, gateways[1]) })
	stale.awaitScores("c", 1)
}
