package sim

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// streamNode does for its replicas what package stream does.
type streamNode struct {
	*process
	disks    []*raftlog.MemFS // by shard; nil if there is no folder
	backup   []*raftlog.MemFS // an earlier copy of disks
	rotten   bool             // when it was last damaged, that was by flipped bits
	slowness time.Duration    // added to each write
	stolen   int              // the percentage that its kernel reports
	replicas []*replica       // by shard; nil if none is open
	synced   []time.Duration  // by shard: when the last write to reach the disk began
	links    map[transport.Addr]*transport.LinkMeter
	load     *shard.NodeLoad
}

type replica struct {
	*shard.Replica
	writing *raftlog.Write // handed out and not yet done
	began   time.Duration  // when writing was
	// owes is the newest write acknowledged before it started.
	owes hlc.Timestamp
	// checked is how far the model has seen segment.
	segment *growing.Segment
	checked hlc.Timestamp
}

func newStreamNode(w *world, number int) *streamNode {
	n := &streamNode{disks: make([]*raftlog.MemFS, w.shape.shards), replicas: make([]*replica, w.shape.shards)}
	n.synced = make([]time.Duration, w.shape.shards)
	n.process, n.backup = w.newProcess(meta.StreamRole, number, n), slices.Clone(n.disks)
	return n
}

func (n *streamNode) clocks() shard.Now { return shard.Now{Elapsed: n.elapsed(), Wall: n.wall()} }

func (n *streamNode) boot() {
	n.load = new(shard.NodeLoad)
	n.watchLinks()
}

// halt may leave a write half done.
func (n *streamNode) halt() {
	for i, r := range n.replicas {
		if r != nil && r.writing != nil {
			n.disks[i].FailAfter(n.rand.IntN(4))
			n.finishWrite(r)
			n.disks[i].FailAfter(-1)
		}
	}
	clear(n.replicas)
}

func (n *streamNode) learn() {
	for i, placed := range n.collection().Shards {
		wanted := slices.Contains(placed.Members, n.addr)
		if n.replicas[i] == nil && (wanted || n.disks[i] != nil) {
			n.open(i, placed.Founders)
		}
		switch r := n.replicas[i]; {
		case r == nil:
		case !wanted && r.Dismissed(n.clocks()):
			n.replicas[i], n.disks[i] = nil, nil
		default:
			r.Log.SetMembers(placed.Members)
			r.SetFloor(n.view.Floor)
			n.keepRecord(r)
		}
	}
}

// keepRecord does what a replica asks of the object store.
func (n *streamNode) keepRecord(r *replica) {
	unrecorded := r.Log.Unrecorded()
	if len(unrecorded.Members) == 0 && !r.Log.OutOfTouch() {
		return
	}
	if latest, err := raftlog.SyncRecord(context.Background(), n.store, r.ID.LogName(), unrecorded); err == nil {
		r.Log.NoteRecord(latest)
	}
}

func (n *streamNode) open(i int, founders []transport.Addr) {
	if n.disks[i] == nil {
		n.disks[i] = raftlog.NewMemFS()
	}
	id := catalog.ShardID{Collection: collectionID, Index: i}
	record, err := raftlog.ReadRecord(context.Background(), n.store, id.LogName())
	if err != nil {
		return
	}
	log, err := raftlog.Open(context.Background(), raftlog.Config{
		Shard: id.LogName(), Self: n.addr, Founders: founders, Record: record,
		FS: n.disks[i], Store: n.store, Rand: n.newRand(), Logger: n.logger(n.addr),
	})
	if err != nil {
		return
	}
	n.replicas[i] = &replica{owes: n.model.logs[i].acknowledged, Replica: shard.New(shard.Config{
		ID: id, Self: n.addr, Log: log, Send: n.send, NodeLoad: n.load, BusyBytes: n.shape.busyBytes,
		SteadyCalls: n.shape.steadyCalls, Stolen: func() int { return n.stolen }, Allows: func(compat.Version) bool { return true },
		MaxBacklog: n.shape.maxBacklog, ChunkBytes: n.shape.chunkBytes, WindowBytes: n.shape.windowBytes, Links: n, Observer: n, LoadBans: n.banLoader(i),
	}, n.clocks())}
	n.wakeSoon()
}

func (n *streamNode) receive(from transport.Addr, kind transport.Kind, body []byte) {
	switch kind {
	case protocol.KindRaft:
		var m protocol.Raft
		if n.decode(body, &m); n.replicas[m.Shard.Index] == nil {
			n.open(m.Shard.Index, n.collection().Shards[m.Shard.Index].Founders)
		} else if err := n.replicas[m.Shard.Index].Raft(n.clocks(), from, &m); err != nil {
			n.fail("%s: %v", n.addr, err)
		}
	case protocol.KindAskVouch:
		var m protocol.AskVouch
		if n.decode(body, &m); n.replicas[m.Shard.Index] != nil {
			n.replicas[m.Shard.Index].AskVouch(from, &m)
		}
	default:
		var m protocol.Request
		if n.decode(body, &m); n.replicas[m.Shard.Index] != nil {
			n.replicas[m.Shard.Index].Request(n.clocks(), from, &m)
		}
	}
	n.wakeSoon()
}

func (n *streamNode) step() {
	if n.rotten && n.damaged == n {
		defer n.blameRot()
	}
	next := noAlarm
	for _, r := range n.replicas {
		if r == nil {
			continue
		}
		write, wake := r.Step(n.clocks())
		if next = min(next, wake); write != nil {
			n.write(r, write)
		}
		n.model.observe(n.addr, r)
	}
	n.wakeAt(next)
}

// blameRot names the promise that a node breaks by crashing on its rotten disk,
// when it should have set the disk aside and caught up.
func (n *streamNode) blameRot() {
	switch cause := recover().(type) {
	case nil:
	case violation:
		panic(cause)
	default:
		n.fail("promise 10: %s crashed on a damaged disk: %v\n%s", n.addr, cause, debug.Stack())
	}
}

func (n *streamNode) write(r *replica, write *raftlog.Write) {
	r.writing, r.began = write, n.now
	n.later(n.upTo(n.shape.sync)+n.slowness, func() {
		n.finishWrite(r)
		r.Log.Written(write)
		n.wakeSoon()
	})
}

func (n *streamNode) finishWrite(r *replica) {
	r.writing.Do()
	r.writing, n.synced[r.ID.Index] = nil, r.began
}

// syncedSince counts the nodes whose disks could hold what a shard was given at some moment.
func (w *world) syncedSince(shard int, moment time.Duration) (count int) {
	for _, n := range w.streams {
		if n.synced[shard] >= moment {
			count++
		}
	}
	return count
}

// Elected implements shard.Observer.
func (n *streamNode) Elected(uint64) {
	n.counts["elections"]++
	n.countIfStaging(electionsWhileStaging)
}

const electionsWhileStaging, trimsWhileStaging = "elections during a staged insert", "trims during a staged insert"

// countIfStaging counts an event if the node has one log, and it holds part of a staged insert.
func (n *streamNode) countIfStaging(event string) {
	if len(n.replicas) == 1 && n.replicas[0].Staging() { // With more shards, the event may be another's.
		n.counts[event]++
	}
}

const leadersSuspected = "leaders suspected"

// Suspecting implements shard.Observer.
func (n *streamNode) Suspecting(leader transport.Addr, silence time.Duration) {
	n.note("%s suspects %s, which has been silent for %v", n.addr, leader, silence)
	n.counts[leadersSuspected]++
}

// Spreading implements shard.Observer.
func (n *streamNode) Spreading(to transport.Addr, ours, theirs int) {
	n.note("%s sends %d bytes a second, and yields to %s, which sends %d", n.addr, ours, to, theirs)
}

// Fleeing implements shard.Observer.
func (n *streamNode) Fleeing(to transport.Addr, ours, theirs int) {
	n.note("%s loses %d%% of its time, and yields to %s, which loses %d%%", n.addr, ours, to, theirs)
}

// Yielding implements shard.Observer.
func (n *streamNode) Yielding(to transport.Addr, ours, theirs time.Duration) {
	n.note("%s has a delay of %v, and yields to %s, which has %v", n.addr, ours, to, theirs)
	n.counts["slow leaders"]++
}

// TakedownHeld implements shard.Observer.
func (n *streamNode) TakedownHeld(d time.Duration) {
	if d > time.Second {
		n.counts["deletes that outwaited a lease"]++
	}
}

// Revoked implements shard.Observer.
func (n *streamNode) Revoked(gateway transport.Addr) {
	n.note("%s revokes the lease of %s", n.addr, gateway)
	n.counts["revocations"]++
}

// Trimming implements shard.Observer.
func (n *streamNode) Trimming(uint64) {
	n.counts["trims"]++
	n.countIfStaging(trimsWhileStaging)
}

func (r *replica) serving() bool { return r != nil && r.Log.Status().Phase == raftlog.Serving }

// leader returns the node that leads a shard in the highest term, or nil.
func (w *world) leader(shard int) (leader *streamNode) {
	var term uint64
	for _, n := range w.streams {
		if r := n.replicas[shard]; r != nil && r.Log.Status().Leading && r.Log.Status().Term > term {
			leader, term = n, r.Log.Status().Term
		}
	}
	return leader
}

// whole reports whether every shard has a leader and just the members that the
// catalog wants, each of which serves, votes and has lately heard from it.
func (w *world) whole() bool {
	for i, placed := range w.collection().Shards {
		leader := w.leader(i)
		if leader == nil {
			return false
		}
		lead := leader.replicas[i].Log.Status()
		for _, n := range w.streams {
			r := n.replicas[i]
			if slices.Contains(placed.Members, n.addr) && !(r.serving() && r.Log.Status().Voter &&
				r.Log.Status().Term == lead.Term && slices.Equal(r.Log.Status().Members, lead.Members)) {
				return false
			}
		}
		if len(lead.Members) != replicas {
			return false
		}
	}
	return true
}

// tidy reports whether every member holds no writes and little log, and has
// registered only the gateways that are running.
func (w *world) tidy() bool {
	for i, placed := range w.collection().Shards {
		for _, n := range w.streams {
			r := n.replicas[i]
			if slices.Contains(placed.Members, n.addr) &&
				(r == nil || r.Segment().Size() > 0 || len(r.Holders()) != len(w.gateways) || r.Log.Status().RetainedBytes > 64<<10) {
				return false
			}
		}
	}
	return true
}

func (w *world) describeReplicas() string {
	var text strings.Builder
	fmt.Fprintf(&text, "view %d has frontier %v and floor %v\n", w.view.Number, w.view.Frontier, w.view.Floor)
	for i, placed := range w.collection().Shards {
		fmt.Fprintf(&text, "shard %d should be on %v\n", i, placed.Members)
		for _, n := range w.streams {
			if r := n.replicas[i]; r != nil {
				fmt.Fprintf(&text, "  %s: %+v, %d holders\n", n.addr, r.Log.Status(), len(r.Holders()))
			}
		}
	}
	return text.String()
}
