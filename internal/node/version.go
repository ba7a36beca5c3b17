package node

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	upgradePollEvery = 100 * time.Millisecond
	upgradeWarnEvery = 5 * time.Second
)

var errUpgraded = errors.New("another node has upgraded the catalog")

// membership is the part of meta.Client that says which nodes are running.
type membership interface {
	Connected() bool
	Self() meta.Member
	Members() []meta.Member
}

// commonVersion returns a function that gives the newest version which every live node supports.
func commonVersion(etcd membership) func() compat.Version {
	return func() compat.Version {
		return admin.ClusterVersion{Nodes: append([]meta.Member{etcd.Self()}, etcd.Members()...)}.Possible()
	}
}

// upgradeUnversioned returns once the catalog has a cluster version. If an Unversioned release wrote it, giving
// it one locks that release out. So the node waits, with no role running, until etcd lists no such node as alive.
// An operator who tries the new release on one node of a running cluster therefore loses only that node, and can go back.
func (n *node) upgradeUnversioned(ctx context.Context, state *cluster.State, etcd membership) error {
	warned := time.Now()
	for state.Catalog().ClusterVersion == compat.Unversioned {
		// A node that is only a query node does not hear of the others like it.
		knowsEveryNode := etcd.Connected() && !etcd.Self().InCrowd()
		var waitingFor []string
		for _, m := range etcd.Members() {
			if m.Alive && m.Supports().Newest == compat.Unversioned {
				waitingFor = append(waitingFor, m.Name)
			}
		}
		var err error
		if knowsEveryNode && len(waitingFor) == 0 {
			err = state.Update(ctx, func(c *catalog.Catalog) error {
				if c.ClusterVersion != compat.Unversioned {
					return errUpgraded
				}
				c.ClusterVersion = compat.Extensible
				return nil
			})
		}
		if time.Since(warned) >= upgradeWarnEvery {
			warned = time.Now()
			n.log.Warn("this upgrade waits until every node of the earlier release has stopped",
				"running", waitingFor, "etcd_connected", etcd.Connected(), "error", err)
		}
		if err := wait.Sleep(ctx, upgradePollEvery); err != nil {
			return err
		}
		if err := n.persist(ctx, state.Refresh); err != nil {
			return err
		}
	}
	return nil
}
