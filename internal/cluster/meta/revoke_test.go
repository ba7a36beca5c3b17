package meta

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// This is what a leader that wakes from a pause sometimes does.
func TestRevokingEveryLeaseKillsNobody(t *testing.T) {
	c := startCluster(t, 1)
	a, b := c.join("a"), c.join("b", "query")
	c.await("a to see b", func() bool { return len(a.Members()) == 2 && !strings.Contains(roll(a), "-") })
	_, member := c.servers[0].state()
	leases, err := member.Server.LeaseLeases(t.Context(), &pb.LeaseLeasesRequest{})
	if err != nil || len(leases.Leases) != 2 {
		t.Fatal(leases, err)
	}
	for _, lease := range leases.Leases {
		if _, err := member.Server.LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: lease.ID}); err != nil {
			t.Fatal(err)
		}
	}
	for start := time.Now(); time.Since(start) < 3*heartbeat; time.Sleep(time.Millisecond) {
		if got := roll(a) + " " + roll(b); strings.Contains(got, "-") {
			t.Fatalf("the members were %q", got)
		}
	}
}

func TestQueryNodesDoNotFollowOneAnother(t *testing.T) {
	c := startCluster(t, 1)
	first, second, other := c.join("q1", "query"), c.join("q2", "query"), c.join("z", "query", "index")
	c.await("all to be seen", func() bool { return len(other.Members()) == 3 && len(first.Members()) > 1 })
	if got := first.Members(); len(got) != 2 || got[0].Name != "q1" || got[1].Name != "z" {
		t.Errorf("a query node knows of %v", got)
	}
	second.Close()
	c.await("one to be missed", func() bool { return !other.Members()[1].Alive })
}
