package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// refoundTimeout is how long the meta nodes that are left get to give up their etcd, and to start another.
const refoundTimeout = 20 * time.Second

// EtcdRecovery says what RecoverEtcd found. It is zero if a majority of etcd answers this node, or if etcd is external.
type EtcdRecovery struct {
	Running, Members int // meta nodes
	// Rebuilt says that those that are running were too few, and have started a new etcd by themselves.
	Rebuilt bool
}

// RecoverEtcd has the meta nodes that are left go on without a majority that has stopped. Nothing is
// lost by that, since etcd holds nothing that is not rebuilt. Without etcd no coordinator places regions.
func (c Client) RecoverEtcd(ctx context.Context) (recovery EtcdRecovery, err error) {
	err = c.call(ctx, "recover-etcd", struct{}{}, &recovery, nil)
	return recovery, err
}

func (s *Server) recoverEtcd(ctx context.Context, _ struct{}, out reply) error {
	if len(s.EtcdMembers) == 0 || s.Meta.HasQuorum(ctx) {
		return out.answer(EtcdRecovery{})
	}
	present, err := cluster.CallRoll(ctx, s.Store)
	if err != nil {
		return fmt.Errorf("cannot find out which meta nodes are running: %w", err)
	}
	r := EtcdRecovery{Running: len(withRole(present, meta.MetaRole)), Members: len(s.EtcdMembers)}
	if r.Running == 0 || r.Running > r.Members/2 || s.Meta.HasQuorum(ctx) {
		return out.answer(r)
	}
	if err := meta.LetMinorityFound(ctx, s.Store, s.EtcdMembers); err != nil {
		return fmt.Errorf("cannot record the recovery of etcd in the object store: %w", err)
	}
	s.Log.Warn("force-recover lets a minority of the meta nodes start a new etcd", "running", r.Running, "members", r.Members)
	ctx, cancel := context.WithTimeout(ctx, refoundTimeout)
	defer cancel()
	for !s.Meta.HasQuorum(ctx) {
		if wait.Sleep(ctx, inspectEvery) != nil {
			return fmt.Errorf("the meta nodes that are left may now start a new etcd, but %s has not reached it yet; see their logs", s.Name)
		}
	}
	r.Rebuilt = true
	return out.answer(r)
}
