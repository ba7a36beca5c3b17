package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/standby"
)

// A node's folder and its object store belong to one cluster. A node that is given a pair which does
// not match exits before it has joined anything or changed either. The store has the cluster's ID,
// and the folder has an identity. A folder without one is judged by what it holds: it may be new,
// damaged, or from a version that wrote none.

// errRefused marks an error of start-up that waiting will not cure.
var errRefused = errors.New("refusing to start")

// errNoCluster means that a store is new, and that no meta node has started on it yet.
var errNoCluster = errors.New("the store is empty: either no meta node has started yet, or --store is wrong or not mounted")

// ownershipCheckEvery is the pause before a failed check of the store, or write of the identity, is repeated.
const ownershipCheckEvery = time.Second

func (n *node) roleDir(role string) string { return filepath.Join(n.Dir, role) }

func (n *node) hasLogs() bool { return stream.HasLogs(n.roleDir(meta.StreamRole)) }

func (n *node) hasRunEtcd() bool {
	_, err := os.Stat(n.roleDir(meta.MetaRole))
	return err == nil
}

// refuseStore returns the error for a store that does not match the node's folder.
func (n *node) refuseStore(format string, args ...any) error {
	return fmt.Errorf("%w: the folder %s does not match the object store: %s. Nothing has been changed. "+
		"Check --store and --dir, and that the store is mounted and up to date. If this store is the right one, %s",
		errRefused, n.Dir, fmt.Sprintf(format, args...), n.howToStartAfresh())
}

// refuseAddress returns the error for a folder whose logs are those of the node at another address.
func (n *node) refuseAddress(owner string) error {
	return fmt.Errorf("%w: the folder %s holds the logs of the node at %s, and --addr is %s. Nothing has been changed. "+
		"If this is that node, start it with --addr %[3]s; --bind can name another host to listen on. "+
		"To join as a new node instead, first see that 'tidewater status' shows no stalled shard, and then %[5]s",
		errRefused, n.Dir, owner, n.Addr, n.howToStartAfresh())
}

func (n *node) howToStartAfresh() string {
	if n.hasLogs() {
		return "move the folder aside and start with an empty one. Keep it, since its logs may hold the only copy of acknowledged writes"
	}
	return "empty the folder, which holds no logs"
}

// identify returns the ID of the store's cluster, if the folder belongs there too. saved is the folder's identity, or nil.
func (n *node) identify(ctx context.Context, store blob.Store, saved *identity) (string, error) {
	if saved != nil && saved.Addr != n.Addr && n.hasLogs() {
		return "", n.refuseAddress(saved.Addr)
	}
	stored, err := store.Get(ctx, blob.ClusterIDObject)
	missing := errors.Is(err, blob.ErrNotFound)
	switch {
	case missing && saved != nil:
		return "", n.refuseStore("the folder belongs to cluster %s, and the store has no object %s to say the same", saved.Cluster, blob.ClusterIDObject)
	case missing && (n.hasLogs() || n.hasRunEtcd()):
		return "", n.refuseStore("the folder has been used, and the store has no object %s, so it is empty or not mounted", blob.ClusterIDObject)
	case missing:
		return n.foundCluster(ctx, store)
	case err != nil:
		return "", err
	case saved != nil && saved.Cluster != string(stored):
		return "", n.refuseStore("the folder belongs to cluster %s, and the store to %.64q", saved.Cluster, stored)
	}
	return string(stored), nil
}

// foundCluster gives an empty store its ID. Only a meta node does so, since its folder shows whether it has run before.
// It does not if another meta node is running, because that one has a store already.
func (n *node) foundCluster(ctx context.Context, store blob.Store) (string, error) {
	if !n.has(meta.MetaRole) {
		return "", errNoCluster
	}
	records, err := store.List(ctx, "catalog/")
	if err != nil {
		return "", err
	}
	if slices.ContainsFunc(records, func(o blob.Object) bool { return o.Name == standby.Marker }) {
		return "", fmt.Errorf("%w: the store is a standby; first run 'tidewater promote'", errRefused)
	}
	running := n.askMetaNodes(ctx, "")
	if len(records) == 0 && running == "" {
		if err := store.Put(ctx, blob.ClusterIDObject, []byte(rand.Text())); err != nil && !errors.Is(err, blob.ErrExists) {
			return "", err
		}
	}
	id, err := store.Get(ctx, blob.ClusterIDObject)
	if errors.Is(err, blob.ErrNotFound) && len(records) > 0 {
		return "", fmt.Errorf("%w: the store has a catalog but no object %s. Put it back: the file %s in another node's folder has the cluster's ID",
			errRefused, blob.ClusterIDObject, identityFile)
	}
	if errors.Is(err, blob.ErrNotFound) && running != "" {
		return "", fmt.Errorf("%w: the nodes in --meta belong to cluster %.64q, and the store has no object %s, so it is empty or not mounted. Check --store",
			errRefused, running, blob.ClusterIDObject)
	}
	return string(id), err
}

// askMetaNodes returns the cluster that the other meta nodes belong to, as meta.AskCluster does. An external etcd cannot say.
func (n *node) askMetaNodes(ctx context.Context, expected string) string {
	if len(n.Etcd) > 0 {
		return ""
	}
	others := slices.DeleteFunc(n.etcdEndpoints(), func(addr string) bool { return addr == offset(n.Addr, etcdClientPort) })
	return meta.AskCluster(ctx, n.guard, others, expected)
}

// checkMetaNodes fails if --meta and --store name different clusters. It is for a folder
// without an identity, which may hold nothing to compare. A meta node that is down proves nothing.
func (n *node) checkMetaNodes(ctx context.Context, store blob.Store, cluster string) error {
	switch running := n.askMetaNodes(ctx, cluster); {
	case running != "" && running != cluster:
		return fmt.Errorf("%w: the nodes in --meta belong to cluster %.64q, and the store to %.64q. Check --store and --meta, here and on those nodes",
			errRefused, running, cluster)
	case running != "" || !n.embedsEtcd():
		return nil
	}
	// This node may be about to start an etcd of its own, and so a second coordinator.
	founder, err := meta.OtherFounder(ctx, store, n.etcdEndpoints())
	if founder != "" && meta.AskCluster(ctx, n.guard, []string{founder}, cluster) == cluster {
		return fmt.Errorf("%w: the store is in use by a running cluster, whose meta node %s is not in --meta. "+
			"To join that cluster, use the same --meta as its nodes", errRefused, offset(founder, -etcdClientPort))
	}
	return err
}

// checkFolder fails if the folder is ahead of the store's catalog. If the folder has no identity,
// it also fails if what the folder holds is from another cluster or another node.
func (n *node) checkFolder(ctx context.Context, store blob.Store, saved *identity) error {
	if saved == nil && !n.hasLogs() && !n.hasRunEtcd() {
		return nil
	}
	c, err := catalog.NewLedger(store).Latest(ctx)
	if err != nil {
		return err
	}
	logs := n.roleDir(meta.StreamRole)
	if err := stream.CheckCatalog(logs, c); err != nil {
		return n.refuseStore("%v", err)
	}
	if saved != nil && saved.Catalog > c.Version {
		return n.refuseStore("this node has seen version %d of the catalog, and the store ends at %d, so it was rolled back or has lost records",
			saved.Catalog, c.Version)
	}
	if saved != nil {
		return n.checkHistory(ctx, store, saved)
	}
	err = stream.CheckLogs(logs, transport.Addr(n.Addr), c)
	if other, ok := errors.AsType[stream.OtherOwnerError](err); ok {
		return n.refuseAddress(string(other.Owner))
	} else if err != nil {
		return n.refuseStore("%v", err)
	}
	if !n.embedsEtcd() || !n.hasRunEtcd() || c.Version == 0 {
		return nil
	}
	ours, err := meta.HasFounded(ctx, store, n.etcdEndpoints())
	if err == nil && !ours {
		return n.refuseStore("this meta node has run before, and none of the nodes in --meta has ever used the store")
	}
	return err
}

// checkHistory fails if the store was rolled back and has since used the folder's version
// of the catalog again. The IDs of the folder's logs may then be those of other collections.
func (n *node) checkHistory(ctx context.Context, store blob.Store, saved *identity) error {
	if saved.Nonce == 0 {
		return nil
	}
	nonce, err := catalog.NewLedger(store).Nonce(ctx, saved.Catalog)
	if errors.Is(err, catalog.ErrForgotten) {
		return n.refuseStore("this node last saw version %d of the catalog, which is now too old to show whether the store was rolled back", saved.Catalog)
	}
	if err == nil && nonce != 0 && nonce != saved.Nonce {
		return n.refuseStore("its version %d of the catalog is not the one that this node has seen, so it was rolled back and then used", saved.Catalog)
	}
	return err
}

// writeIdentity completes id, and makes it the folder's.
func (n *node) writeIdentity(ctx context.Context, store blob.Store, id identity) (err error) {
	// The nonce protects logs. It costs a read of the store at each change of the catalog, which other nodes are spared.
	if n.has(meta.StreamRole) || n.hasLogs() {
		if id.Nonce, err = catalog.NewLedger(store).Nonce(ctx, id.Catalog); err != nil {
			return err
		}
	}
	return id.write(n.Dir)
}

// keepIdentity writes the folder's identity, and keeps it up to date until ctx ends. A folder without one
// gets it only once the store has proved to be this cluster's, lest a first start on the wrong store tie the folder to that.
func (n *node) keepIdentity(ctx context.Context, p *parts, saved *identity) {
	changed := wait.NewSignal()
	p.state.Subscribe(func(context.Context) { changed.Raise() })
	ticker := time.NewTicker(ownershipCheckEvery)
	defer ticker.Stop()
	// An earlier release left the nonce out while a node had logs but not the stream role.
	lacksNonce := saved != nil && saved.Nonce == 0 && n.hasLogs()
	for warned := false; ; {
		c := p.state.Catalog()
		current := identity{Cluster: p.network.Cluster(), Addr: n.Addr, Catalog: c.Version}
		outdated := saved != nil && (lacksNonce || saved.Addr != current.Addr || saved.Catalog != current.Catalog)
		if outdated || saved == nil && n.takesPart(ctx, p, c) {
			if err := n.writeIdentity(ctx, p.store, current); err == nil {
				saved, warned, lacksNonce = &current, false, false
			} else if !warned {
				warned = true
				n.log.Warn("cannot record which cluster this folder belongs to, and will keep trying", "error", err)
			}
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// takesPart reports whether c places a log on this node, or on one that this node's etcd lists.
func (n *node) takesPart(ctx context.Context, p *parts, c *catalog.Catalog) bool {
	var hosts []transport.Addr
	for _, def := range c.Collections {
		for _, shard := range def.Shards {
			hosts = append(hosts, shard.Members...)
		}
	}
	if len(hosts) == 0 || n.hasLogs() || slices.Contains(hosts, p.network.Self()) {
		return len(hosts) > 0
	}
	return slices.ContainsFunc(p.members(ctx), func(m meta.Member) bool { return slices.Contains(hosts, m.Addr) })
}

// watchStore checks a store that was found to be wrong until it is right, since an idle node might not ask again.
func watchStore(ctx context.Context, store *blob.Bound) {
	for wait.Sleep(ctx, ownershipCheckEvery) == nil {
		if store.Wrong() != nil {
			_ = store.Check(ctx) // Wrong has the result.
		}
	}
}

func storeProblems(store *blob.Bound) []protocol.Problem {
	if err := cmp.Or(store.Wrong(), store.WrongEndpoint()); err != nil {
		return []protocol.Problem{{Kind: "wrong_store", Detail: err.Error()}}
	}
	return nil
}
