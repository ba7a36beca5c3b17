package admin

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

func TestFrozenListOfMembersProvesNobodyAlive(t *testing.T) {
	listed := []meta.Member{{Addr: "listed", Alive: true}, {Addr: "cut off from etcd"}}
	present := []meta.Member{{Addr: "cut off from etcd", Alive: true}, {Addr: "unlisted", Alive: true}}
	for _, current := range []bool{true, false} {
		members := mergeMembers(listed, current, present)
		if len(members) != 3 || isAlive(members, "listed") != current || !isAlive(members, "cut off from etcd") || !isAlive(members, "unlisted") {
			t.Errorf("current = %v: got %v", current, members)
		}
	}
}

func TestShardWithNoReplicaLeftGoesToASpare(t *testing.T) {
	j := shardRecovery{Server: &Server{Node: cluster.Node{State: cluster.NewState(blob.NewMemory(), nil, nil)}}, placed: []transport.Addr{"gone"}}
	members := []meta.Member{{Addr: "gone", Roles: []string{meta.StreamRole}}, {Addr: "spare", Roles: []string{meta.StreamRole}, Alive: true}}
	failures := map[transport.Addr]error{"gone": transport.ErrSilent, "spare": failure.NotServed.Errorf("it has no replica")}
	plan, err := j.planAfresh(members, failures)
	if err != nil || plan.Action != raftlog.ActionForce || plan.Complete || plan.Best.Addr != "spare" {
		t.Errorf("planned %+v, %v", plan, err)
	}
	if plan, err := j.planAfresh(members[:1], failures); err == nil {
		t.Errorf("with no spare, planned %+v", plan)
	}
}
