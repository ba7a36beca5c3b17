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
	a, b := c.join("a"), c.join("b")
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
