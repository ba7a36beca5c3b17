package model_test

import (
	"context"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Each point panics on every node of its role, every time that one collection's work reaches it.
func TestAPanicStopsOnlyItsOwnCollection(t *testing.T) {
	t.Parallel()
	binary := localtest.Build(t)
	for point, role := range map[string]string{
		"gateway/read": meta.GatewayRole, "gateway/write": meta.GatewayRole, "gateway/view": meta.GatewayRole, "gateway/logs": meta.GatewayRole,
		"query/read": meta.QueryRole, "query/apply": meta.QueryRole, "query/load": meta.QueryRole,
		"index/job": meta.IndexRole, "stream/replica": meta.StreamRole, "coordinator/plan": meta.MetaRole,
	} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			options := local.Options{Binary: binary, Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{
				"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=500,200ms", "TIDEWATER_EXIT_ON_PANIC=0",
			}}
			if role == meta.StreamRole {
				options.Stream = 3
			}
			panicAt(t, localtest.Start(t, options), point, role)
		})
	}
}

func panicAt(t *testing.T, nodes *local.Cluster, point, role string) {
	api, victims := dialAPI(t, nodes.Gateways[0]), nodes.WithRole(role)
	sick, healthy := open[int64](t, nodes, client.Spec{Name: "sick", Dim: 2}), open[int64](t, nodes, client.Spec{Name: "healthy", Dim: 2})
	for key := range int64(3) {
		must(t, api.insert("sick", key))
	}
	must(t, sick.Flush(t.Context()))
	awaitTrim(t, nodes, "sick", 1)
	_, err := sick.Delete(t.Context(), 2)
	must(t, err)

	for _, n := range victims {
		setFailpoint(t, n, point, "panic sick")
	}
	compacting, stop := context.WithCancel(t.Context())
	defer stop()
	go sick.Compact(compacting) // which makes work for the index nodes, and a region to load
	waittest.Until(t, "every victim to panic twice", func() bool {
		_ = api.insert("sick", 1)
		if scores, err := api.scores("sick", commonpb.ConsistencyLevel_Bounded); err == nil && len(scores) != 2 {
			t.Fatalf("a collection of two rows gave the scores %v", scores)
		}
		for _, n := range victims {
			if metric(t, "tidewater_panics_total", n) < 2 {
				return false
			}
		}
		return true
	})
	awaitProblem(t, victims[0], "panic", true)

	// The other collection's rows go all the way to a query node and back.
	must(t, api.insert("healthy", 1))
	must(t, api.insert("healthy", 2))
	must(t, healthy.Flush(t.Context()))
	awaitTrim(t, nodes, "healthy", 1)
	_, err = healthy.Delete(t.Context(), 2)
	must(t, err)
	api.awaitScores("healthy", 1)
	if role == meta.GatewayRole {
		waittest.Until(t, "the gateway to be ready, or a load balancer would shun it", func() bool { return saysReady(t, victims[0]) })
	}

	for _, n := range victims {
		setFailpoint(t, n, point, "")
	}
	api.awaitScores("sick", 1, 1)
	_, err = sick.Delete(t.Context(), 0)
	must(t, err)
	must(t, sick.Flush(t.Context()))
	awaitTrim(t, nodes, "sick", 1)
	api.awaitScores("sick", 1)
	for _, n := range nodes.Nodes {
		if !n.Running() {
			t.Errorf("%s has exited", n.Name)
		}
	}
}

// A gateway whose follower has panicked acknowledges nothing more, so its lease must not be used again.
func TestAGatewayThatPanickedHonoursTakedowns(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 2, Env: []string{
		"TIDEWATER_FAILPOINTS=1", "TIDEWATER_EXIT_ON_PANIC=0",
	}})
	well, sick := dialAPI(t, nodes.Gateways[0]), dialAPI(t, nodes.Gateways[1])
	must(t, well.create("c"))
	must(t, well.insert("c", 1))
	sick.awaitScores("c", 1)
	setFailpoint(t, nodes.WithRole(meta.GatewayRole)[1], "gateway/logs", "panic c")
	must(t, well.drop("c"))
	sick.requireNoAnswer("c")
}

// The other tests rely on this, or a node that panicked would go unnoticed.
func TestAPanicEndsTheNodeInOtherTests(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	gateway := nodes.WithRole(meta.GatewayRole)[0]
	setFailpoint(t, gateway, "gateway/view", "panic c")
	_ = dialAPI(t, nodes.Gateways[0]).create("c") // The gateway may exit before it replies.
	waittest.Until(t, "the gateway to exit", func() bool { return !gateway.Running() })
}

// A role's main loop belongs to no one collection. If it panics, the node must exit and not hang.
func TestAPanicInARolesMainLoopEndsTheNode(t *testing.T) {
	t.Parallel()
	binary := localtest.Build(t)
	for _, role := range []string{meta.GatewayRole, meta.StreamRole, meta.QueryRole, meta.IndexRole, meta.MetaRole} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			nodes := localtest.Start(t, local.Options{Binary: binary, Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{
				"TIDEWATER_FAILPOINTS=1", "TIDEWATER_EXIT_ON_PANIC=0",
			}})
			victim := nodes.WithRole(role)[0]
			setFailpoint(t, victim, role+"/run", "panic")
			_ = dialAPI(t, nodes.Gateways[0]).create("c") // A change to the catalog wakes the loops.
			waittest.Until(t, victim.Name+" to exit", func() bool { return !victim.Running() })
		})
	}
}
