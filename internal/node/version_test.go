package node

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

type fakeEtcd struct {
	connected bool
	role      string
	other     meta.Member
}

func (e fakeEtcd) Connected() bool                             { return e.connected }
func (e fakeEtcd) Self() meta.Member                           { return meta.Member{Roles: []string{e.role}} }
func (e fakeEtcd) Members() []meta.Member                      { return []meta.Member{e.other} }
func (fakeEtcd) Announce(string, uint64)                       {}
func (fakeEtcd) Notices() (map[string]uint64, <-chan struct{}) { return nil, nil }

func TestAnUnversionedCatalogIsUpgradedOnlyOnceItsNodesHaveStopped(t *testing.T) {
	for name, c := range map[string]struct {
		etcd fakeEtcd
		want compat.Version
	}{
		"an old node is running":    {fakeEtcd{true, meta.MetaRole, meta.Member{Alive: true}}, compat.Unversioned},
		"etcd is out of reach":      {fakeEtcd{false, meta.MetaRole, meta.Member{}}, compat.Unversioned},
		"this is only a query node": {fakeEtcd{true, meta.QueryRole, meta.Member{}}, compat.Unversioned},
		"the old node has stopped":  {fakeEtcd{true, meta.MetaRole, meta.Member{}}, compat.Extensible},
		"the other node is new":     {fakeEtcd{true, meta.MetaRole, meta.Member{Alive: true, NewestVersion: compat.Newest}}, compat.Extensible},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			n, store := &node{log: slog.New(slog.DiscardHandler)}, blob.NewMemory()
			state := cluster.NewState(store, c.etcd, n.log)
			if err := blob.NewLedger(store, "catalog/").Publish(ctx, 1, []byte(`{"Format": 1}`)); err != nil || state.Refresh(ctx) != nil {
				t.Fatal("set-up failed: ", err)
			}
			err := n.upgradeUnversioned(ctx, state, c.etcd)
			if got := state.Catalog().ClusterVersion; got != c.want || (err == nil) != (c.want == compat.Extensible) {
				t.Errorf("when %s, the version becomes %d: %v", name, got, err)
			}
		})
	}
}
