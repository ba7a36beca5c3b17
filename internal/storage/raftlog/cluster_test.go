package raftlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// cluster runs replicas on a simulated clock, network and disks, all drawn from
// one seed, and checks what each hands out against what the others did.
type cluster struct {
	t      testing.TB
	rand   *rand.Rand
	now    time.Duration
	events events
	serial int

	nodes    []*node
	founders []transport.Addr
	store    blob.Store
	ledger   ledger

	delay, syncTime time.Duration // the usual upper limits
	chaos           float64       // the chance of each of loss, duplication and a long delay
	cut             map[[2]*node]bool
	sent            int
	trace           uint64 // a digest of every message and its time
}

// node is a machine, and the owner of its replica.
type node struct {
	*Replica // nil while it is down
	addr     transport.Addr
	fs       *MemFS
	wanted   []transport.Addr

	paused   bool
	backlog  []func()      // what happened to it while it was paused
	slowDisk time.Duration // added to each write
	writing  *Write        // handed out, and not yet begun
	starts   int
	late     int // messages for it that were marked Late

	unreadableDisk bool          // its files give I/O errors
	storeless      bool          // it has lost the object store since it started
	readRecord     time.Duration // when it last read the record

	index, state uint64            // the last entry applied, and a digest of all so far
	owed         uint64            // what had committed when it started
	reads        map[uint64]uint64 // by token, what had committed when it asked
}

func newCluster(t testing.TB, seed uint64, founders, spares int) *cluster {
	c := &cluster{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), store: blob.NewMemory(), ledger: newLedger(),
		delay: 2 * time.Millisecond, syncTime: 4 * time.Millisecond, cut: map[[2]*node]bool{},
	}
	for i := range founders + spares {
		c.nodes = append(c.nodes, &node{addr: transport.Addr(rune('a' + i)), fs: NewMemFS()})
	}
	c.founders = addrs(c.nodes[:founders]...)
	return c
}

// running returns a cluster whose founders are serving, with a few entries committed.
func running(t testing.TB, seed uint64, founders, spares int) *cluster {
	c := newCluster(t, seed, founders, spares)
	c.start(c.nodes...)
	c.awaitWhole(c.nodes[:founders]...)
	c.commit(5)
	return c
}

func addrs(nodes ...*node) (list []transport.Addr) {
	for _, n := range nodes {
		list = append(list, n.addr)
	}
	return list
}

func (c *cluster) fail(format string, args ...any) {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.Replica != nil {
			c.t.Logf("%s: id %d, %+v, floor %v", n.addr, n.id, n.Status(), n.recovery.floor)
		}
	}
	c.t.Fatalf("at %v: %s", c.now, fmt.Sprintf(format, args...))
}

func (c *cluster) config(n *node) Config {
	cfg := Config{
		Shard: "test", Self: n.addr, Founders: c.founders, FS: n.fs, Store: c.store,
		Rand: rand.New(rand.NewPCG(c.rand.Uint64(), 0)),
	}
	if n.unreadableDisk {
		cfg.FS = badSector{n.fs}
	}
	if c.store != nil {
		cfg.Record, _ = ReadRecord(context.Background(), c.store, cfg.Shard) // No test fails a read.
	}
	if *narrate {
		stamp := func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration(string(n.addr), c.now)
			}
			return a
		}
		cfg.Logger = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: stamp}))
	}
	return cfg
}

// start opens the nodes that are down, if their disks allow.
func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		if n.Replica != nil {
			continue
		}
		r, err := Open(context.Background(), c.config(n))
		if err != nil {
			continue
		}
		n.Replica, n.index, n.state, n.reads = r, origin.index, 0, map[uint64]uint64{}
		if n.starts++; n.starts > 1 {
			n.owed = c.ledger.last()
		}
		r.SetMembers(n.wanted)
		c.tick(n, r, c.now, c.upTo(TickEvery))
		c.drain(n)
	}
}

func (c *cluster) tick(n *node, r *Replica, last, wait time.Duration) {
	c.after(wait, func() {
		c.tell(n, r, func() {
			r.Tick(c.now - last)
			c.keepRecord(n)
			c.tick(n, r, c.now, TickEvery)
		})
	})
}

// keepRecord does what a replica asks of the object store, if the node can reach it.
func (c *cluster) keepRecord(n *node) {
	r, unrecorded := n.Replica, n.Unrecorded()
	due := len(unrecorded.Members) > 0 || n.OutOfTouch() && c.now >= n.readRecord+time.Second
	if !due || c.store == nil || n.storeless {
		return
	}
	n.readRecord = c.now
	if latest, err := SyncRecord(context.Background(), c.store, r.cfg.Shard, unrecorded); err == nil {
		c.after(5*c.delay, func() { c.tell(n, r, func() { r.NoteRecord(latest) }) })
	}
}

// tell gives an event to one run of a node. Events often share a Ready.
func (c *cluster) tell(n *node, r *Replica, event func()) {
	switch {
	case r == nil || n.Replica != r:
	case n.paused:
		n.backlog = append(n.backlog, func() { c.tell(n, r, event) })
	case c.rand.IntN(4) == 0:
		event()
		c.after(c.upTo(c.delay/2), func() { c.tell(n, r, func() {}) })
	default:
		event()
		c.drain(n)
	}
}

func (c *cluster) drain(n *node) {
	for more := true; more; {
		out := n.Ready()
		for _, m := range out.Messages {
			c.send(n, m)
		}
		if out.Write != nil {
			c.write(n, out.Write)
		}
		c.check(n, out)
		more = out.More
	}
}

func (c *cluster) send(from *node, m Message) {
	to := c.nodes[m.To[0]-'a']
	if c.sent++; m.Late {
		to.late++
	}
	c.trace = digest(c.trace^uint64(c.now), m.Data)
	if c.cut[[2]*node{from, to}] || c.rand.Float64() < c.chaos {
		return
	}
	for again := true; again; again = c.rand.Float64() < c.chaos {
		delay := c.upTo(c.delay)
		if c.rand.Float64() < c.chaos {
			delay = c.upTo(3 * time.Second)
		}
		c.after(delay, func() {
			c.tell(to, to.Replica, func() {
				if err := to.Receive(from.addr, slices.Clone(m.Data)); err != nil {
					c.fail("%v", err)
				}
			})
		})
	}
}

func (c *cluster) write(n *node, w *Write) {
	r := n.Replica
	n.writing = w
	c.after(c.upTo(c.syncTime)+n.slowDisk, func() {
		if n.Replica == r {
			n.writing = nil
			w.Do()
			c.after(c.upTo(c.delay/4), func() { c.tell(n, r, func() { r.Written(w) }) })
		}
	})
}

// kill ends the nodes' processes, perhaps in the middle of a write.
func (c *cluster) kill(nodes ...*node) {
	for _, n := range nodes {
		if n.writing != nil && n.fs.budget < 0 {
			n.fs.FailAfter(c.rand.IntN(6))
			n.writing.Do()
			n.fs.FailAfter(-1)
		}
		n.Replica, n.writing, n.paused, n.backlog = nil, nil, false, nil
	}
}

func (c *cluster) cutPower(nodes ...*node) {
	c.kill(nodes...)
	for _, n := range nodes {
		n.fs.Crash(c.rand)
	}
}

func (c *cluster) resume(n *node) {
	backlog := n.backlog
	n.paused, n.backlog = false, nil
	for _, event := range backlog {
		event()
	}
}

// isolate cuts a node off, in both directions.
func (c *cluster) isolate(n *node) {
	for _, other := range c.nodes {
		c.cut[[2]*node{n, other}], c.cut[[2]*node{other, n}] = true, true
	}
}

func (c *cluster) want(members ...*node) {
	for _, n := range c.nodes {
		if n.wanted = addrs(members...); n.Replica != nil {
			n.SetMembers(n.wanted)
		}
	}
}

// leader returns the running leader of the highest term, or nil.
func (c *cluster) leader() (leader *node) {
	for _, n := range c.nodes {
		if n.Replica != nil && !n.paused && n.Status().Leading && (leader == nil || n.Status().Term > leader.Status().Term) {
			leader = n
		}
	}
	return leader
}

func (c *cluster) awaitLeader() *node {
	c.t.Helper()
	c.await("a leader", func() bool { return c.leader() != nil })
	return c.leader()
}

// propose offers a new entry to a node, and returns its index or zero.
func (c *cluster) propose(n *node) (index uint64) {
	if !n.paused {
		c.tell(n, n.Replica, func() {
			data := binary.LittleEndian.AppendUint64(nil, c.rand.Uint64())
			if index, _ = n.Propose(data); index != 0 {
				c.ledger.proposed[position{n.Status().Term, index}] = data
			}
		})
	}
	return index
}

// commit commits count entries, one after another.
func (c *cluster) commit(count int) {
	c.t.Helper()
	for tries := 20; count > 0; {
		n := c.awaitLeader()
		term, index := n.Status().Term, c.propose(n)
		if c.within(time.Second, func() bool { return index != 0 && c.ledger.last() >= index }) && c.ledger.at(index).Term == term {
			count--
		} else if tries--; tries == 0 {
			c.fail("cannot commit")
		}
	}
}

func (c *cluster) trim(n *node) {
	c.tell(n, n.Replica, func() {
		index := n.index - c.rand.Uint64N(min(n.index, 8))
		n.Trim(index, binary.LittleEndian.AppendUint64(nil, c.ledger.at(index).state))
	})
}

// whole reports whether the members are exactly these, all voting and serving,
// each with all that it owes on its own disk.
func (c *cluster) whole(members ...*node) bool {
	return !slices.ContainsFunc(members, func(n *node) bool {
		if n.Replica == nil {
			return true
		}
		s := n.Status()
		return s.Phase != Serving || !s.Voter || len(s.Members) != len(members) || n.log.lastRoster().since != n.known.since ||
			n.disk.synced < n.disk.covering() ||
			slices.ContainsFunc(members, func(o *node) bool { return o.Replica == nil || !n.known.votes(o.id) })
	})
}

func (c *cluster) awaitWhole(members ...*node) time.Duration {
	c.t.Helper()
	return c.await("every member to serve", func() bool { return c.whole(members...) })
}

func digest(state uint64, data []byte) uint64 { return state*1099511628211 + xxhash.Sum64(data) }
