package model_test

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// The client's writes bear retry IDs, which expire by the wall clock.
func TestAClockJumpIsReportedAndStaysOutOfTheLog(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	session, streams := open[int64](t, nodes, client.Spec{Name: "clock", Dim: 1}), nodes.WithRole(meta.StreamRole)
	takeDown := func(when string) {
		at, err := session.Delete(t.Context(), 1)
		if ahead := time.Until(time.UnixMilli(int64(at >> 18))); err != nil || ahead > time.Minute {
			t.Fatalf("%s the jump, a delete is stamped %v ahead: %v", when, ahead, err)
		}
	}
	reports := func(n *local.Node) bool {
		status, _ := n.Status(t.Context())
		return slices.ContainsFunc(status.Problems, func(p protocol.Problem) bool { return p.Kind == "clock_jumped" })
	}
	shift := func(action string, reported bool) {
		for _, n := range streams[:2] {
			setFailpoint(t, n, "clock", action)
		}
		for deadline := time.Now().Add(30 * time.Second); slices.ContainsFunc(streams, reports) != reported; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("after %q, whether the jump is reported is not %v", action, reported)
			}
		}
	}
	takeDown("before")
	awaitReady(t, nodes)
	shift("shift 24h", true)
	takeDown("during")
	shift("", false)
	takeDown("after")
}
