package operations

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestAFailedLogDiskIsReportedAndReplacedAndCanReturn(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a disk to count as failed, and then for its replacement")
	}
	t.Parallel()
	s := start(t, local.Options{Stream: 4, Query: 1, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	c, err := client.Create[int64](t.Context(), s.client, client.Spec{Name: "listings", Dim: 4, Shards: 1})
	s.check(err)
	filled := s.fill(c, 10)
	bad := s.leaderOf("listings/0")
	s.setFailpoint(bad, "log/write", "fail")

	s.eventually("the node to report its disk and give up its lead", func() bool {
		status, err := bad.Status(t.Context())
		return err == nil && !status.Ready && len(status.Problems) > 0 && len(status.LeaderOf) == 0
	})
	s.eventually("the spare to vote", func() bool {
		_, replicas := s.placed()
		return replicas[transport.Addr(bad.Addr)] == 0 && !slices.ContainsFunc(s.WithRole("stream"), func(n *local.Node) bool {
			status, err := n.Status(t.Context())
			return n != bad && (err != nil || !status.Ready)
		})
	})
	s.create("later")
	if _, replicas := s.placed(); replicas[transport.Addr(bad.Addr)] > 0 {
		t.Errorf("a new collection was placed on the failed disk: %v", replicas)
	}
	s.refuses(fmt.Sprintf("node %s: log_disk_failed", bad.Name), "status")
	if !strings.Contains(s.metrics(), "tidewater_stream_disk_failed 1") {
		t.Error("no metric shows the failed disk")
	}

	s.setFailpoint(bad, "log/write", "")
	s.eventually("status to succeed", func() bool { _, err := s.try("status"); return err == nil })
	dead := s.leaderOf("listings/0")
	dead.Kill()
	s.refuses("has a replica on "+dead.Name, "status")
	s.eventually("the healed node to take the dead one's place", func() bool {
		_, replicas := s.placed()
		return replicas[transport.Addr(bad.Addr)] == 3
	})
	s.expect("listings", filled)
}

func (s *site) eventually(what string, done func() bool) {
	s.t.Helper()
	s.until(patience, func() []string {
		if done() {
			return nil
		}
		return []string{"waiting for " + what}
	})
}

func (s *site) leaderOf(shard string) (leader *local.Node) {
	s.t.Helper()
	s.eventually("a leader of "+shard, func() bool {
		for _, n := range s.WithRole("stream") {
			status, err := n.Status(s.t.Context())
			if err == nil && slices.Contains(status.LeaderOf, shard) {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}

func (s *site) setFailpoint(n *local.Node, name, action string) {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPut, n.URL("/failpoints/"+name), strings.NewReader(action))
	s.check(err)
	reply, err := s.caller.HTTP().Do(request)
	s.check(err)
	reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		s.t.Fatalf("setting %s on %s: %s", name, n.Name, reply.Status)
	}
}
