package planner

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestWhichIndexNodesOfALargeClusterGetJobs(t *testing.T) {
	const couriers = 2
	for _, c := range []struct {
		otherRole          string
		nodes, cores, want int
	}{
		{meta.StreamRole, 36, 8, 36 - couriers},
		{meta.StreamRole, 9, 8, minWorkers},
		{meta.GatewayRole, 100, 16, minWorkers},
		{meta.GatewayRole, 100, 1, workerCores},
	} {
		cluster := newCrowd(t)
		cluster.join(100, 1)
		members := cluster.members[1:]
		for i := range c.nodes {
			members = append(members, meta.Member{Addr: transport.Addr(fmt.Sprint("index-", i)), Roles: []string{meta.IndexRole, c.otherRole}, Cores: c.cores, Alive: true})
		}
		cluster.SetMembers(members)
		if got := len(cluster.workers.active()); got != c.want {
			t.Errorf("%+v: %d nodes get jobs", c, got)
		}
	}
}
