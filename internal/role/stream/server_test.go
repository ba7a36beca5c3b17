package stream_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// rig is three stream nodes with one shard, and a gateway's end, on real sockets.
type rig struct {
	*testing.T
	store   blob.Store
	nodes   []*node
	net     *transport.Network
	logs    *shardclient.Follower
	shard   catalog.ShardID
	members []transport.Addr
}

type node struct {
	*stream.Server
	stop func()
}

type noNotices struct{}

func (noNotices) Announce(string, uint64)                       {}
func (noNotices) Notices() (map[string]uint64, <-chan struct{}) { return nil, nil }

var quiet = slog.New(slog.DiscardHandler)

func newRig(t *testing.T) *rig {
	r := &rig{T: t, store: blob.NewMemory()}
	for range 3 {
		n := r.start(transport.Addr(portstest.Addr(t)), t.TempDir())
		r.nodes, r.members = append(r.nodes, n), append(r.members, n.Net.Self())
	}
	c := &catalog.Collection{ID: 1, Name: "c", Shards: []catalog.Shard{{Founders: r.members, Members: r.members}}}
	r.edit(func(next *catalog.Catalog) { next.Collections = append(next.Collections, c) })
	r.net, r.shard = r.listen("127.0.0.1:0"), catalog.ShardID{Collection: c.ID}
	r.logs = shardclient.NewHub(r.net).Open(c, 0, func(recovered any) { panic(recovered) })
	t.Cleanup(func() { r.logs.Close(); r.net.Close() })
	r.awaitReady()
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) listen(addr transport.Addr) *transport.Network {
	net, err := transport.Listen(transport.Config{Addr: addr, Cluster: "test", Log: quiet, Metrics: prometheus.NewRegistry()})
	r.check(err)
	return net
}

func (r *rig) start(addr transport.Addr, dir string) *node {
	env := cluster.Node{
		Dir: dir, Net: r.listen(addr), Store: r.store, State: cluster.NewState(r.store, noNotices{}, quiet),
		Meta: new(meta.Client), Log: quiet, Metrics: prometheus.NewRegistry(),
	}
	n := &node{Server: stream.New(env)}
	r.check(env.State.Refresh(r.Context()))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	n.stop = sync.OnceFunc(func() { cancel(); running.Wait(); env.Net.Close() })
	r.Cleanup(n.stop)
	return n
}

func (r *rig) edit(change func(*catalog.Catalog)) {
	r.check(r.nodes[0].State.Update(r.Context(), func(next *catalog.Catalog) error { change(next); return nil }))
	for _, n := range r.nodes {
		r.check(n.State.Refresh(r.Context()))
	}
}

func (r *rig) awaitReady() {
	r.Helper()
	waittest.Until(r.T, "every node to be ready", func() bool { return !slices.ContainsFunc(r.nodes, func(n *node) bool { return !n.Ready() }) })
}

func (r *rig) leader() (i int) {
	waittest.Until(r.T, "a leader", func() bool {
		i = slices.IndexFunc(r.nodes, func(n *node) bool { return len(n.LeaderOf()) > 0 })
		return i >= 0
	})
	return i
}

func (r *rig) write(w schema.Write) (hlc.Timestamp, error) {
	t, _, err := r.logs.Write(r.Context(), shardclient.Write{Parts: []schema.Write{w}})
	return t, err
}

func (r *rig) insert(ids ...int64) (hlc.Timestamp, error) {
	var w schema.Write
	for _, id := range ids {
		w.Rows.Append(schema.Row{Key: schema.Key{Int: id}, Vector: []float32{float32(id)}})
	}
	return r.write(w)
}

// expect checks that one node holds exactly these rows at a strong snapshot.
func (r *rig) expect(n *node, want ...int64) {
	r.Helper()
	at, err := r.logs.Acquire(r.Context(), shardclient.Freshness{Level: shardclient.Strong})
	r.check(err)
	seal := protocol.Seal{Shard: r.shard, Through: at.Time, File: "expect/" + rand.Text()}
	waittest.Until(r.T, "the node to seal", func() bool {
		_, err = protocol.SealMethod.Call(r.Context(), r.net, n.Net.Self(), seal)
		return err == nil
	})
	sealed, err := segment.ReadSeal(r.Context(), n.Store, seal.File)
	r.check(err)
	var got []int64
	for _, key := range sealed.Rows.Keys {
		got = append(got, key.Int)
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		r.Fatalf("%s holds %v, want %v", n.Net.Self(), got, want)
	}
}

func TestEveryReplicaReadsAndSeals(t *testing.T) {
	r := newRig(t)
	first, err := r.insert(1, 2, 3)
	r.check(err)
	last, err := r.write(schema.Write{Deletes: []schema.Key{{Int: 2}}})
	r.check(err)
	for _, n := range r.nodes {
		r.expect(n, 1, 3)
		addr := n.Net.Self()
		backlog, err := protocol.BacklogMethod.Call(t.Context(), r.net, addr, protocol.AskBacklog{Shard: r.shard, Budget: 1})
		if err != nil || backlog.Changes != 4 || backlog.Newest < last || backlog.Marks[protocol.MarksPerBudget-1] != first {
			t.Fatalf("backlog %+v, %v", backlog, err)
		}
		file := "seal-" + string(addr)
		_, err = protocol.SealMethod.Call(t.Context(), r.net, addr, protocol.Seal{Shard: r.shard, Through: last, File: file})
		r.check(err)
		if seal, err := segment.ReadSeal(t.Context(), r.store, file); err != nil || seal.Rows.Len() != 2 {
			t.Fatalf("seal %+v, %v", seal, err)
		}
	}
}

func TestLeaderReturnsWithAnEmptyDisk(t *testing.T) {
	r := newRig(t)
	_, err := r.insert(1)
	r.check(err)
	i := r.leader()
	r.nodes[i].stop()
	_, err = r.insert(2)
	r.check(err)
	r.nodes[i] = r.start(r.members[i], t.TempDir())
	r.awaitReady()
	r.expect(r.nodes[i], 1, 2)
}

func TestLostMajorityRefusesUntilForced(t *testing.T) {
	r := newRig(t)
	_, err := r.insert(1)
	r.check(err)
	survivor := r.nodes[r.leader()]
	for _, n := range r.nodes {
		if n != survivor {
			n.stop()
		}
	}
	if _, err := r.logs.Acquire(t.Context(), shardclient.Freshness{Level: shardclient.Strong}); !errors.Is(err, failure.Unavailable) {
		t.Fatalf("a strong query got %v", err)
	}
	if _, err := r.insert(2); failure.CodeOf(err) != failure.Unavailable {
		t.Fatalf("an insert got %v", err)
	}
	inspected, err := protocol.InspectMethod.Call(t.Context(), r.net, survivor.Net.Self(), protocol.AskInspection{ShardID: r.shard})
	r.check(err)
	order := protocol.Force{Shard: r.shard, Inspected: inspected.Log, LogEpoch: 1}
	order.Inspected.LastIndex--
	if _, err := protocol.ForceMethod.Call(t.Context(), r.net, survivor.Net.Self(), order); err == nil {
		t.Fatal("forced a log that is not the one inspected")
	}
	// The old log had issued timestamps that the survivor's clock has yet to reach.
	order.Inspected, order.After = inspected.Log, inspected.Newest.Add(time.Hour)
	_, err = protocol.ForceMethod.Call(t.Context(), r.net, survivor.Net.Self(), order)
	r.check(err)
	at, err := r.insert(3)
	if err != nil || at <= order.After {
		t.Fatalf("an insert got %v, %v; want a time after %v", at, err, order.After)
	}
	r.expect(survivor, 1, 3)
	forced, err := protocol.InspectMethod.Call(t.Context(), r.net, survivor.Net.Self(), protocol.AskInspection{ShardID: r.shard})
	r.check(err)
	before, after := inspected.Log.Committed.Members, forced.Log.Committed.Members
	fenced := slices.DeleteFunc(slices.Clone(before), func(m raftlog.Member) bool { return slices.Contains(after, m) })
	if len(fenced) != 2 || forced.Log.Epoch != order.LogEpoch {
		t.Fatalf("the members went from %v to %v, in epoch %d; the other two should have been fenced", before, after, forced.Log.Epoch)
	}
}

// Its files may hold the best log, so force-recover must not take it for empty.
func TestAReplicaThatCannotReadItsLogRefusesInspection(t *testing.T) {
	r := newRig(t)
	_, err := r.insert(1)
	r.check(err)
	n := r.nodes[r.leader()]
	for _, each := range r.nodes {
		each.stop()
	}
	r.check(filepath.WalkDir(n.Dir, func(name string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return errors.Join(os.Remove(name), os.Mkdir(name, 0o750))
	}))
	n = r.start(n.Net.Self(), n.Dir)
	waittest.Until(t, "the replica to give its reason", func() bool {
		inspected, err := protocol.InspectMethod.Call(t.Context(), r.net, n.Net.Self(), protocol.AskInspection{ShardID: r.shard})
		if err == nil {
			t.Fatalf("it reported %+v", inspected.Log)
		}
		return errors.Is(err, failure.Unavailable) && strings.Contains(err.Error(), "is a directory")
	})
}

func TestShardMovesAndIsDropped(t *testing.T) {
	r := newRig(t)
	_, err := r.insert(1)
	r.check(err)
	spare, old := r.start("127.0.0.1:0", t.TempDir()), r.nodes[0]
	r.nodes = append(r.nodes, spare)
	shards := []catalog.Shard{{Founders: r.members, Members: []transport.Addr{r.members[1], r.members[2], spare.Net.Self()}}}
	r.edit(func(next *catalog.Catalog) {
		next.Collections[0] = &catalog.Collection{ID: 1, Name: "c", Shards: shards}
	})
	r.logs.SetMembers(shards)
	r.awaitReady()
	r.expect(spare, 1)
	empty := func(n *node) func() bool {
		return func() bool { entries, _ := os.ReadDir(n.Dir); return len(entries) == 0 }
	}
	waittest.Until(r.T, "the old member to remove its log", empty(old))

	r.edit(func(next *catalog.Catalog) { next.Collections = nil })
	for _, n := range r.nodes {
		waittest.Until(r.T, "the dropped collection's log to go", empty(n))
	}
}

// A restarted voter must hear from every other, even one that the catalog has
// replaced and that has lost its disk.
func TestAReplacedNodeStillAnswersItsPeers(t *testing.T) {
	r := newRig(t)
	_, err := r.insert(1)
	r.check(err)
	r.nodes[0].stop()
	r.nodes[1].stop()
	spare := r.start("127.0.0.1:0", t.TempDir())
	r.nodes = append(r.nodes, spare)
	shards := []catalog.Shard{{Founders: r.members, Members: []transport.Addr{r.members[1], r.members[2], spare.Net.Self()}}}
	r.edit(func(next *catalog.Catalog) {
		next.Collections[0] = &catalog.Collection{ID: 1, Name: "c", Shards: shards}
	})
	r.logs.SetMembers(shards)
	r.nodes[0], r.nodes[1] = r.start(r.members[0], t.TempDir()), r.start(r.members[1], r.nodes[1].Dir)
	r.awaitReady()
	r.expect(spare, 1)
}

// Bug 1921: a replica that a peer summoned before its node had read the placement kept "unplaced" as its log's founder.
func TestAPromotedLogWaitsForItsFounders(t *testing.T) {
	r := newRig(t)
	promoted := &catalog.Collection{ID: 2, Name: "promoted", Shards: make([]catalog.Shard, 1)}
	promoted.Promote(catalog.Promotion{})
	elsewhere := []transport.Addr{r.net.Self()}
	marker := &catalog.Collection{ID: 3, Name: "marker", Shards: []catalog.Shard{{Founders: elsewhere, Members: elsewhere}}}
	r.edit(func(next *catalog.Catalog) { next.Collections = append(next.Collections, promoted, marker) })

	// A node takes summonses in order, so a further replica shows that it has dealt with the first.
	for _, n := range r.nodes {
		waittest.Until(t, "a summoned replica", func() bool {
			for _, id := range []catalog.ID{promoted.ID, marker.ID} {
				r.net.Send(n.Net.Self(), transport.Log, protocol.KindRaft, codec.Marshal(&protocol.Raft{Shard: catalog.ShardID{Collection: id}}))
			}
			return n.Replicas() > 1
		})
	}
	r.edit(func(next *catalog.Catalog) {
		next.Get(promoted.ID).Shards[0] = catalog.Shard{Founders: r.members, Members: r.members}
	})
	r.awaitReady()
}
