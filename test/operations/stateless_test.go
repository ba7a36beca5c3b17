package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/ports"
)

// Every mirror is lost with the log's majority, so only the gateway that forwarded the deletes knows of them.
func TestForcingALaggingReplicaKeepsTheTakedownsThatAGatewayForwarded(t *testing.T) {
	s := startLaggingWith(t, meta.RemoteReplica, false)
	s.leader.Kill()
	s.complete.Kill()
	s.launch(s.lagging, s.spare())
	s.refuses("2 deletes", "force-recover")
	s.run("force-recover", "--accept-data-loss")
	s.awaitReady(s.WithRole("gateway")...)
	s.expect("listings", rows{2: 0})
}

func TestOneGatewayTooManyMovesTheReadReplicasWithoutAFailedCall(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the gateways to give up their leases")
	}
	t.Parallel()
	s := start(t, local.Options{Gateways: cluster.MaxEmbeddedReplicas, Query: 1, Index: 1, ReadReplica: meta.AutoReplica})
	c := s.create("listings")
	before := s.fill(c, 200)
	s.awaitReadReplicas(s.WithRole("gateway"))
	stop := s.churn(c, 200)

	var claimed ports.Claims
	t.Cleanup(claimed.Release)
	extra, port := *s.WithRole("gateway")[0], claimed.Take(5, func(int) bool { return false })
	extra.Name, extra.Addr, extra.Dir = "gateway-extra", ports.Loopback(port), filepath.Join(s.Dir, "extra")
	extra.StatusURL = "https://" + ports.Loopback(port+1) + "/status"
	extra.Argv = slices.Concat(extra.Argv, []string{"--name", extra.Name, "--addr", extra.Addr, "--dir", extra.Dir, "--api", ports.Loopback(port + 4)})
	s.Nodes = append(s.Nodes, &extra)
	s.launch(&extra)

	s.awaitReadReplicas(s.WithRole("stream"))
	s.awaitReady(s.Nodes...)
	changes := stop()
	s.expect("listings", before.at(^client.Timestamp(0), changes))
}

// awaitReadReplicas waits until just those nodes follow the logs.
func (s *site) awaitReadReplicas(nodes []*local.Node) {
	s.t.Helper()
	s.until(2*time.Minute, func() (wrong []string) {
		for _, n := range s.Nodes {
			metrics, err := localtest.Metrics(n)
			if running := metrics["tidewater_read_replicas"]; err != nil || running > 0 != slices.Contains(nodes, n) {
				wrong = append(wrong, fmt.Sprintf("%s runs %v (%v)", n.Name, running, err))
			}
		}
		return wrong
	})
}
