package serving

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

const (
	// pinCallTimeout is how long a first page waits for the other replicas to pin its snapshot.
	// One that misses it may have to forward the later pages.
	pinCallTimeout = 250 * time.Millisecond
	// findSnapshotTimeout is how long a page waits to hear of any node that has its snapshot.
	findSnapshotTimeout = 2 * time.Second
	// pinAttempts is how many snapshots a first page tries, if some other replica is past each.
	pinAttempts = 3
	// maxPinCalls bounds the calls from other replicas that are handled at once.
	maxPinCalls = 256
)

// Page makes a Query one page of an iterator. Its requests must be scans or counts.
type Page struct {
	// Snapshot is zero for the first page, and for the others is the first page's Answer.Snapshot.
	// They see the rows as of that snapshot, less those that have been deleted since.
	Snapshot hlc.Timestamp
}

var errViewMovedOn = failure.NotServed.Errorf("this gateway holds no view that is as old as the snapshot")

func errSnapshotGone(at hlc.Timestamp, why error) error {
	return failure.Invalid.Errorf("the iterator's snapshot %v is no longer available (%w). A snapshot is kept for %v between "+
		"pages and %v in all, and for less if memory is short or nodes restart; start a new iterator after the last key received",
		at, why, pinIdleTimeout, maxPinAge)
}

// startPage returns a query that has a Page, with its snapshot chosen and pinned if it is the first.
func (c *Collection) startPage(ctx context.Context, q Query) (Query, error) {
	var err error
	q.pinned = q.Page.Snapshot
	if q.pinned == 0 {
		q.pinned, err = c.openIterator(ctx)
	}
	// A page needs a current lease like any other read, to know of every acknowledged delete.
	q.Freshness = shardclient.Freshness{Level: shardclient.Session, Token: q.pinned}
	return q, err
}

// openIterator takes a Strong snapshot, and pins it here and on the other replicas.
func (c *Collection) openIterator(ctx context.Context) (hlc.Timestamp, error) {
	began := time.Now()
	for attempt := 1; ; attempt++ {
		at, err := c.logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Strong})
		if err != nil {
			return 0, err
		}
		err = c.pin(at.Time)
		if err == nil && (c.pinElsewhere(ctx, at.Time) || attempt >= pinAttempts) {
			return at.Time, nil
		}
		if err != nil && time.Since(began) > readPatience {
			return 0, giveUp(err)
		}
		err = wait.Sleep(ctx, min(time.Duration(attempt)*firstPause, longestPause))
		if err != nil {
			return 0, err
		}
	}
}

func (c *Collection) pin(at hlc.Timestamp) error {
	c.host.pins.mu.Lock()
	defer c.host.pins.mu.Unlock()
	if c.host.pins.add(c, at, c.logs.Mirrors(), time.Now()) == nil {
		return errViewMovedOn
	}
	return nil
}

// pinElsewhere has the other replicas pin a snapshot. It returns false if a seal overtook
// the snapshot on one of them, in which case a newer snapshot will do better.
func (c *Collection) pinElsewhere(ctx context.Context, at hlc.Timestamp) bool {
	var calls sync.WaitGroup
	var overtaken atomic.Bool
	h, pin := c.host, protocol.SnapshotPin{Collection: c.Def().ID, Snapshot: at}
	for _, addr := range h.otherReplicas() {
		ask := func(ctx context.Context) {
			err := h.CallPeer(ctx, addr, pinCallTimeout, func(ctx context.Context) error {
				_, err := protocol.PinSnapshotMethod.Call(ctx, h.Net, addr, pin)
				return err
			})
			if errors.Is(err, failure.NotServed) {
				overtaken.Store(true)
			}
		}
		if h.TooSlow(addr) {
			go ask(context.Background())
		} else {
			calls.Go(func() { ask(ctx) })
		}
	}
	calls.Wait()
	return !overtaken.Load()
}

// forwardPage has another replica answer a page whose snapshot this one lacks, as it does after a restart or a gap in its
// replication streams. That replica checks its own leases, so the page honours every delete. It returns lacking if no other has the snapshot.
func (c *Collection) forwardPage(ctx context.Context, q Query, lacking error) (Answer, error) {
	if holders := c.findSnapshot(ctx, q.Page.Snapshot); len(holders) > 0 {
		return c.visit(ctx, holders, q, lacking)
	}
	if c.remote != nil { // It has asked the layout's replicas already.
		return Answer{}, lacking
	}
	return c.visit(ctx, c.host.otherReplicas(), q, lacking)
}

// findSnapshot returns the other nodes that have pinned a snapshot. It does not poll them, since that would start replicas on them all.
func (c *Collection) findSnapshot(ctx context.Context, at hlc.Timestamp) []transport.Addr {
	h, pin := c.host, protocol.SnapshotPin{Collection: c.Def().ID, Snapshot: at}
	if !h.State.Catalog().Allows(compat.Fenced) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, findSnapshotTimeout)
	defer cancel()
	var calls sync.WaitGroup
	nodes := h.possibleHolders()
	for i, addr := range nodes {
		calls.Go(func() {
			if has, err := protocol.FindSnapshotMethod.Call(ctx, h.Net, addr, pin); err != nil || !has {
				nodes[i] = ""
			} else {
				time.AfterFunc(pinCallTimeout, cancel) // Further holders are only spares.
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(nodes, func(addr transport.Addr) bool { return addr == "" })
}

// possibleHolders lists the other nodes that may have pins. A node keeps its pins after it has left the layout.
func (h *Host) possibleHolders() []transport.Addr {
	nodes := h.otherReplicas()
	for _, m := range h.Meta.Members() {
		if (m.Serves(meta.GatewayRole) || m.Serves(meta.StreamRole)) && m.Addr != h.Net.Self() {
			nodes = append(nodes, m.Addr)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// visit has one of some other nodes answer a page. It returns lacking if none is ready.
func (c *Collection) visit(ctx context.Context, others []transport.Addr, q Query, lacking error) (Answer, error) {
	if len(others) == 0 {
		return Answer{}, lacking
	}
	replicas := c.host.remotes.Visit(ctx, c.Def(), others)
	defer replicas.Close()
	if !replicas.Ready() {
		return Answer{}, lacking
	}
	return c.forward(ctx, replicas, q)
}

// OtherGateways lists the live gateways but this node.
func (r *registry) OtherGateways() (addrs []transport.Addr) {
	for _, m := range r.Meta.Members() {
		if m.Serves(meta.GatewayRole) && m.Addr != r.Net.Self() {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// servePin handles protocol.KindPinSnapshot.
func (h *Host) servePin(ctx context.Context, m protocol.SnapshotPin) (none struct{}, err error) {
	if !h.HasReplica() {
		return none, nil
	}
	c, err := h.AwaitOpen(ctx, m.Collection)
	if err != nil || c.remote != nil {
		return none, err
	}
	return none, c.pin(m.Snapshot)
}

// serveFindSnapshot handles protocol.KindFindSnapshot.
func (h *Host) serveFindSnapshot(_ context.Context, m protocol.SnapshotPin) (bool, error) {
	c := h.server.localReplica(m.Collection)
	h.pins.mu.Lock()
	defer h.pins.mu.Unlock()
	return h.pins.find(c, m.Snapshot) != nil, nil
}

// renewPin records that a later page has been served, and now and then tells the other replicas.
func (c *Collection) renewPin(at hlc.Timestamp, finished bool) {
	announce := c.host.pins.renew(c, at, finished, time.Now())
	if announce {
		c.host.tell(c.host.possibleHolders(), protocol.KindRenewSnapshot, protocol.SnapshotPin{Collection: c.def.Load().ID, Snapshot: at, Finished: finished})
	}
}

// serveRenewal handles protocol.KindRenewSnapshot.
func (h *Host) serveRenewal(request transport.Request) {
	var m protocol.SnapshotPin
	if json.Unmarshal(request.Body, &m) != nil {
		return
	}
	h.pins.renew((*h.open.Load())[m.Collection], m.Snapshot, m.Finished, time.Now())
}

// tell sends some nodes a message in JSON, which may be lost.
func (h *Host) tell(addrs []transport.Addr, kind transport.Kind, message any) {
	body, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	for _, addr := range addrs {
		h.Net.Send(addr, transport.Fast, kind, body)
	}
}

// answerPinned answers q at its pinned snapshot. The mirrors in current have every
// delete that the answer must honour.
func (c *Collection) answerPinned(ctx context.Context, current shardclient.Snapshot, q Query) (answer Answer, err error) {
	v, shards, gaps := c.acquirePinned(q.pinned, current.Shards)
	if v == nil {
		return Answer{}, errSnapshotGone(q.pinned, failure.NotPinned)
	}
	defer v.Readers.Add(-1)
	if len(gaps) == 0 {
		answer, err = c.answerFrom(ctx, v, reader.SnapshotAt(q.pinned, shards...), q)
	} else {
		answer, err = c.answerAcrossGaps(ctx, v, shards, gaps, q)
	}
	if err == nil && q.Page.Snapshot != 0 {
		c.renewPin(q.pinned, q.Requests[0].Limit > 0 && len(answer.Results[0].Hits) == 0)
	}
	return answer, err
}

// acquirePinned returns the view, the segments and their gaps from which to read a snapshot, or nil. It counts
// the caller among the view's readers. A snapshot that no seal has overtaken needs no earlier pin,
// so an iterator over a collection that is not being written never expires.
func (c *Collection) acquirePinned(at hlc.Timestamp, mirrors []*growing.Segment) (*heldView, []*growing.Segment, []*gap) {
	t, now := &c.host.pins, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.find(c, at)
	if p == nil {
		p = t.add(c, at, mirrors, now)
	}
	if p == nil {
		return nil, nil, nil
	}
	if p.segments != nil {
		if !p.catchUp(mirrors) {
			t.remove(p)
			return nil, nil, nil
		}
		mirrors = p.segments
	}
	p.used = now
	p.view.Readers.Add(1)
	return p.view, mirrors, p.gaps
}
