package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/ports"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newStore returns a cluster's store. It has a version of the catalog for each list of
// founders, which makes a collection with one shard there. An empty list makes none.
func newStore(t *testing.T, cluster, metaNode string, founders ...[]transport.Addr) blob.Store {
	ctx, store := t.Context(), blob.NewMemory()
	must(t, store.Put(ctx, blob.ClusterIDObject, []byte(cluster)))
	generation := "generation 1, founded by " + offset(metaNode, etcdClientPort) + " at noon"
	must(t, blob.NewLedger(store, "meta/generations/").Publish(ctx, 1, []byte(generation)))
	for _, nodes := range founders {
		_, err := catalog.NewLedger(store).Update(ctx, func(c *catalog.Catalog) error {
			if len(nodes) > 0 {
				shards := []catalog.Shard{{Founders: nodes, Members: nodes}}
				c.Collections = append(c.Collections, &catalog.Collection{ID: catalog.ID(c.Version), Shards: shards})
			}
			return nil
		})
		must(t, err)
	}
	return store
}

func TestAFolderStartsOnlyWithItsOwnStoreAndAddress(t *testing.T) {
	ours, theirs := []transport.Addr{"a:10", "b:10", "c:10"}, []transport.Addr{"x:10", "a:10", "y:10"}
	type folder func(t *testing.T, dir string)
	fresh := func(*testing.T, string) {}
	etcd := func(t *testing.T, dir string) { must(t, os.MkdirAll(filepath.Join(dir, "meta", "etcd"), 0o750)) }
	log := func(t *testing.T, dir string) {
		replica, err := raftlog.Open(t.Context(), raftlog.Config{
			Shard: "1/0", Self: "a:10", Founders: ours, FS: raftlog.Dir(filepath.Join(dir, "stream", "shard-1-0")),
			Store: blob.NewMemory(), Rand: rand.New(rand.NewPCG(1, 2)),
		})
		must(t, err)
		must(t, replica.Close())
	}
	identified := func(rest folder) folder {
		return func(t *testing.T, dir string) {
			rest(t, dir)
			must(t, identity{Cluster: "ours", Addr: "a:10", Catalog: 2}.write(dir))
		}
	}
	damaged := func(t *testing.T, dir string) {
		identified(log)(t, dir)
		must(t, os.Truncate(filepath.Join(dir, identityFile), 20))
	}
	own, foreign, empty := newStore(t, "ours", "a:10", ours, nil), newStore(t, "theirs", "x:10", theirs, nil), blob.NewMemory()
	seenOwn := func(t *testing.T, dir string) {
		log(t, dir)
		n := &node{Config: Config{Dir: dir, Roles: AllRoles}}
		must(t, n.writeIdentity(t.Context(), own, identity{Cluster: "ours", Addr: "a:10", Catalog: 2}))
	}
	seenWithoutTheRole := func(t *testing.T, dir string) {
		log(t, dir)
		n := &node{Config: Config{Dir: dir, Roles: []string{meta.QueryRole}}}
		must(t, n.writeIdentity(t.Context(), own, identity{Cluster: "ours", Addr: "a:10", Catalog: 2}))
	}
	nameless := newStore(t, "ours", "a:10", ours)
	must(t, nameless.Delete(t.Context(), blob.ClusterIDObject))

	for _, c := range []struct {
		name    string
		folder  folder
		store   blob.Store
		addr    string
		refusal string // part of the error, or empty if the node starts
	}{
		{"a new cluster", fresh, blob.NewMemory(), "a:10", ""},
		{"an empty folder", fresh, own, "a:10", ""},
		{"an intact folder", identified(log), own, "a:10", ""},
		{"a damaged identity", damaged, own, "a:10", ""},
		{"an empty store", identified(fresh), empty, "a:10", "belongs to cluster ours"},
		{"a foreign store", identified(fresh), foreign, "a:10", `the store to "theirs"`},
		{"an old catalog", identified(log), newStore(t, "ours", "a:10", ours), "a:10", "rolled back"},
		{"the catalog that it has seen", seenOwn, own, "a:10", ""},
		{"another history of the catalog", seenOwn, newStore(t, "ours", "a:10", ours, nil, nil), "a:10", "rolled back and then used"},
		{"another history, and logs kept without the stream role", seenWithoutTheRole, newStore(t, "ours", "a:10", ours, nil, nil), "a:10", "rolled back and then used"},
		{"a store that has lost its ID", fresh, nameless, "a:10", "Put it back"},
		{"logs under a new address", identified(log), own, "d:10", "start it with --addr a:10"},
		{"a new address without logs", identified(etcd), own, "d:10", ""},

		{"no identity: logs", log, own, "a:10", ""},
		{"no identity: logs under a new address", log, own, "b:10", "start it with --addr a:10"},
		{"no identity: logs and an empty store", log, empty, "a:10", "not mounted"},
		{"no identity: logs and a foreign store", log, foreign, "a:10", "has the same ID"},
		{"no identity: logs and a store without a catalog", log, newStore(t, "theirs", "a:10"), "a:10", "catalog ends at 0"},
		{"no identity: logs that a foreign store would delete", log, newStore(t, "theirs", "a:10", nil), "a:10", "none of its logs"},
		{"no identity: etcd", etcd, own, "a:10", ""},
		{"no identity: etcd and an empty store", etcd, empty, "a:10", "not mounted"},
		{"no identity: etcd and a foreign store", etcd, foreign, "a:10", "has run before"},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := &node{Config: Config{Dir: t.TempDir(), Addr: c.addr, Meta: []string{c.addr}, Roles: AllRoles}}
			c.folder(t, n.Dir)
			saved, _ := readIdentity(n.Dir)
			_, err := n.identify(t.Context(), c.store, saved)
			if err == nil {
				err = n.checkFolder(t.Context(), c.store, saved)
			}
			if c.refusal == "" {
				must(t, err)
			} else if !errors.Is(err, errRefused) || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("got %v, want a refusal with %q", err, c.refusal)
			}
		})
	}
	if left, _ := empty.List(t.Context(), ""); len(left) > 0 {
		t.Errorf("nodes that refused to start have written %v", left)
	}
}

func TestOnlyAMetaNodeFoundsACluster(t *testing.T) {
	n := &node{Config: Config{Dir: t.TempDir(), Roles: []string{meta.GatewayRole}}}
	if _, err := n.identify(t.Context(), blob.NewMemory(), nil); !errors.Is(err, errNoCluster) {
		t.Errorf("got %v, want %v", err, errNoCluster)
	}
}

func TestAFolderHasOneUserAtATime(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "node")
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	first, err := lockFolder(impatient, dir)
	must(t, err)
	if _, err := lockFolder(impatient, dir); !errors.Is(err, errLocked) {
		t.Fatalf("got %v, want %v", err, errLocked)
	}
	must(t, first.Close())
	second, err := lockFolder(t.Context(), dir)
	must(t, err)
	must(t, second.Close())
}

func TestANewFolderIsComparedWithTheRunningMetaNodes(t *testing.T) {
	ctx := t.Context()
	running, self := ports.Loopback(portstest.Take(t, ports.PerNode)), ports.Loopback(portstest.Take(t, ports.PerNode))
	own, foreign, empty := newStore(t, "ours", running), newStore(t, "theirs", "x:10"), blob.NewMemory()
	// Its only fellow member never starts, so it answers without running etcd.
	etcd := offset(running, etcdClientPort)
	server, err := meta.StartServer(ctx, meta.ServerConfig{
		Addr: etcd, Members: []string{etcd, offset(self, etcdClientPort)}, Dir: t.TempDir(),
		Store: own, Cluster: "ours", Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	defer server.Close()
	start := func(store blob.Store, role string, metas ...string) error {
		n := &node{Config: Config{Dir: t.TempDir(), Addr: self, Meta: metas, Roles: []string{role}}}
		cluster, err := n.identify(ctx, store, nil)
		if err != nil {
			return err
		}
		return n.checkMetaNodes(ctx, store, cluster)
	}
	must(t, start(own, meta.MetaRole, running, self))
	must(t, start(own, meta.GatewayRole, running))
	for refusal, err := range map[string]error{
		"empty or not mounted":        start(empty, meta.MetaRole, running, self),
		`the store to "theirs"`:       start(foreign, meta.GatewayRole, running),
		running + " is not in --meta": start(own, meta.MetaRole, self),
	} {
		if !errors.Is(err, errRefused) || !strings.Contains(err.Error(), refusal) {
			t.Errorf("got %v, want a refusal with %q", err, refusal)
		}
	}
	if left, _ := empty.List(ctx, ""); len(left) > 0 {
		t.Errorf("a node that refused to start has written %v", left)
	}
	// A cluster whose meta nodes are gone may be rebuilt on other machines.
	server.Close()
	must(t, start(own, meta.MetaRole, self))
}
