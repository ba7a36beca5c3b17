package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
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

func TestUnderHeavyWritesOneWorkerIsKeptForSeals(t *testing.T) {
	w := newWorld(t, 1, "index-1", "index-2", "index-3", "query-1", "query-2")
	w.fill(2000)
	w.run(time.Minute)
	churn := func(rows int64, seconds int) {
		for range 2 * seconds {
			from := w.rand.Int64N(2000 - rows)
			w.insert(from, from+rows)
			w.run(time.Second / 2)
		}
	}
	usedFor := func(kind transport.Kind) map[transport.Addr]bool {
		nodes := map[transport.Addr]bool{}
		for _, call := range w.started(kind) {
			nodes[call.To] = true
		}
		return nodes
	}
	w.delay(protocol.KindCompactJob, "", 2*time.Second)
	churn(40, 10)
	w.calls = nil
	churn(40, 20)
	reserved, sealers, compactors := w.planner().workers.reserved(), usedFor(protocol.KindSealJob), usedFor(protocol.KindCompactJob)
	w.expect(len(sealers) == 1 && sealers[reserved] && len(compactors) == 2 && !compactors[reserved], "%v sealed and %v compacted", sealers, compactors)

	churn(5, 10)
	w.expect(w.planner().workers.reserved() == "", "a worker is still kept when the writes are light")
}
