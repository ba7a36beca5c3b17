package operations

import (
	"context"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// Bug 327.
func TestAnIdleCollectionDoesNotKeepAGatewayReady(t *testing.T) {
	t.Parallel()
	env := []string{"TIDEWATER_IDLE_AFTER=1s", "TIDEWATER_FAILPOINTS=1", "TIDEWATER_READ_REPLICA=local"}
	s := start(t, local.Options{Gateways: 2, Query: 1, Index: 1, Env: env})
	s.create("used")
	s.create("unused")
	first, err := client.DialTLS(s.caller.TLS, s.caller.Token, s.Gateways[0])
	s.check(err)
	defer first.Close()
	used, err := client.Open[int64](t.Context(), first, "used")
	s.check(err)
	readUntilUnready := func(gateway *local.Node) {
		s.eventually(gateway.Name+" to be unready", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			used.Count(ctx, client.Options{Level: client.Strong})
			status, err := gateway.Status(t.Context())
			return err == nil && !status.Ready
		})
	}
	gateways := s.WithRole(meta.GatewayRole)

	s.awaitQuiescence()
	s.setFailpoint(gateways[0], "link/to/*", "fail")
	readUntilUnready(gateways[0])
	s.setFailpoint(gateways[0], "link/to/*", "")
	s.awaitReady(gateways...)

	// The second gateway has no calls, and must not go on telling the first that it can read the collection.
	s.awaitQuiescence()
	for _, node := range s.WithRole(meta.StreamRole) {
		node.Kill()
	}
	readUntilUnready(gateways[1])
}

// Bug 494.
func TestAGatewayWithNoCallsNoticesThatItIsCutOff(t *testing.T) {
	t.Parallel()
	env := []string{"TIDEWATER_IDLE_AFTER=1s", "TIDEWATER_FAILPOINTS=1", "TIDEWATER_READ_REPLICA=local"}
	s := start(t, local.Options{Gateways: 2, Query: 1, Index: 1, Env: env})
	s.create("unused")
	gateways := s.WithRole(meta.GatewayRole)

	s.awaitQuiescence()
	s.setFailpoint(gateways[0], "link/to/*", "fail")
	s.eventually("the gateway that is cut off to be unready", func() bool {
		status, err := gateways[0].Status(t.Context())
		return err == nil && !status.Ready
	})
	s.setFailpoint(gateways[0], "link/to/*", "")
	s.awaitReady(gateways...)
	s.awaitQuiescence()
}
