package operations

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// laggingShard is a collection of one shard, one of whose replicas lacks its last writes.
type laggingShard struct {
	*site
	c                         *client.Collection[int64]
	leader, complete, lagging *local.Node
}

// startLagging seals rows 0 to 2, and stops a follower. It then deletes row 0, inserts row 3, and seals
// those too if seal is set. Lastly it stops sealing, deletes row 1 and inserts row 4.
func startLagging(t *testing.T, seal bool, otherCollections ...string) laggingShard {
	return startLaggingWith(t, "", seal, otherCollections...)
}

func startLaggingWith(t *testing.T, readReplica string, seal bool, otherCollections ...string) laggingShard {
	return startLaggingAfter(t, func(laggingShard) {}, readReplica, seal, otherCollections...)
}

// startLaggingAfter calls prepare while the collection is still empty.
func startLaggingAfter(t *testing.T, prepare func(laggingShard), readReplica string, seal bool, otherCollections ...string) laggingShard {
	if testing.Short() {
		t.Skip("waits for nodes to be listed as dead")
	}
	t.Parallel()
	s := laggingShard{site: start(t, local.Options{Stream: 4, Query: 1, Index: 1, ReadReplica: readReplica})}
	var err error
	s.c, err = client.Create[int64](t.Context(), s.client, client.Spec{Name: "listings", Dim: 4, Shards: 1})
	s.check(err)
	prepare(s)
	s.fill(s.c, 3)
	_, replicas := s.placed()
	s.leader = s.leaderOf("listings/0")
	followers := slices.DeleteFunc(s.WithRole("stream"), func(n *local.Node) bool {
		return n == s.leader || replicas[transport.Addr(n.Addr)] == 0
	})
	s.lagging, s.complete = followers[0], followers[1]
	for _, name := range otherCollections {
		s.fill(s.create(name), 3)
	}
	s.awaitReady(s.Nodes...)
	s.spare().Kill() // It must not take the lagging replica's place yet.
	if !seal {
		s.WithRole("index")[0].Kill()
	}
	s.lagging.Kill()
	s.replace(0, 3)
	if seal {
		s.check(s.c.Flush(t.Context()))
		s.WithRole("index")[0].Kill()
	}
	s.replace(1, 4)
	s.expect("listings", rows{2: 0, 3: 0, 4: 0})
	return s
}

func (s laggingShard) spare() *local.Node {
	return slices.DeleteFunc(s.WithRole("stream"), func(n *local.Node) bool { return n == s.leader || n == s.complete || n == s.lagging })[0]
}

func (s laggingShard) replace(deleted, inserted int64) {
	s.t.Helper()
	_, err := s.c.Delete(s.t.Context(), deleted)
	s.check(err)
	_, err = s.c.Insert(s.t.Context(), row(inserted, 0))
	s.check(err)
}

func (s *site) launch(nodes ...*local.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.check(s.Launch(n))
	}
	for _, n := range nodes {
		s.eventually(n.Name+" to start", func() bool {
			_, err := admin.NewClient(n.StatusURL, s.caller).Members(s.t.Context())
			return err == nil
		})
	}
}

func (s *site) mentions(out string, phrases ...string) {
	s.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(out, phrase) {
			s.t.Fatalf("the command did not say %q", phrase)
		}
	}
}

func (s *site) awaitReady(nodes ...*local.Node) {
	s.t.Helper()
	s.check(s.AwaitReady(s.t.Context(), nodes...))
}

func TestOneCommandRecoversEveryShardAfterAPowerCut(t *testing.T) {
	s := startLagging(t, false, "other")
	for _, n := range s.Nodes {
		n.Kill()
	}
	survivors := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *local.Node) bool { return n == s.leader })
	s.launch(survivors...)
	s.mentions(s.run("force-recover"), "Shard listings/0 goes on with a majority", "Nothing is lost", "3 of 3 shards are working")
	s.awaitReady(survivors...)
	s.expect("listings", rows{2: 0, 3: 0, 4: 0})
	s.eventually("the spare to replace the lost node", func() bool { _, err := s.try("status"); return err == nil })
	if out := s.run("force-recover"); strings.Contains(out, "goes on") {
		t.Error("a second run touched working shards")
	}
}

func TestForcingALaggingReplicaKeepsTheTakedownsThatAGatewaySaw(t *testing.T) {
	for name, seal := range map[string]bool{"behind the sealed rows": true, "level with the sealed rows": false} {
		t.Run(name, func(t *testing.T) {
			s := startLagging(t, seal)
			s.leader.Kill()
			s.complete.Kill()
			s.launch(s.lagging, s.spare())
			want, loss := rows{2: 0}, "2 inserted or updated rows are lost, and 2 deletes"
			if seal {
				want, loss = rows{2: 0, 3: 0}, "1 inserted or updated rows are lost, and 1 deletes"
			}
			s.refuses(loss, "force-recover")
			s.mentions(s.run("force-recover", "--accept-data-loss"), "on "+s.lagging.Name, loss)
			// The gateway has not restarted, and must have forgotten the lost rows.
			s.expect("listings", want)
			s.eventually("the spare to get a replica", func() bool {
				_, replicas := s.placed()
				return replicas[transport.Addr(s.spare().Addr)] == 1
			})

			// The old majority returns with its longer logs, and changes nothing.
			s.launch(s.leader, s.complete, s.WithRole("index")[0])
			s.awaitReady(s.Nodes...)
			s.check(s.c.Flush(t.Context()))
			s.expect("listings", want)
			rescued := func(x admin.Takedown) bool { return x.Action == audit.Recovery }
			if takedowns := s.audit("listings", 1).Takedowns; !slices.ContainsFunc(takedowns, rescued) {
				t.Errorf("the audit log lacks the rescued delete, and has %+v", takedowns)
			}
		})
	}
}

func TestForceRecoverKeepsTheSealedRowsWhenEveryLogDiskIsLost(t *testing.T) {
	s := startLagging(t, true)
	lost := []*local.Node{s.leader, s.complete, s.lagging}
	for _, n := range lost {
		n.Kill()
		s.check(os.RemoveAll(n.Dir))
	}
	s.launch(lost...)
	s.refuses("What may be lost", "force-recover")
	s.run("force-recover", "--accept-data-loss")
	s.awaitReady(lost...)
	s.expect("listings", rows{2: 0, 3: 0})
}
