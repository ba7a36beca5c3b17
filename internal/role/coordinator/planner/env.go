package planner

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// env is what every part of a Planner reads. The Planner writes its inputs, and only the publisher writes its views.
type env struct {
	collection *catalog.Collection
	policy     Policy
	rand       *rand.Rand
	log        *slog.Logger

	started, now time.Time
	wake         time.Time // when Step must next be called

	recordsLengths bool // see SetRecordsLengths

	drained  []transport.Addr
	zones    zone.Map   // of every node ever listed, since a rebuilt etcd forgets some for a while
	machines int        // that the cluster's nodes are on
	store    disk.Space // see SetStoreSpace

	view   *view.View // the newest published
	draft  *view.View // the next, while query nodes prepare it; or nil
	final  *view.View // the draft with its floor and cutoff, once it may be in the store; or nil
	stamps []uint64   // of the last few published views

	miscounts int // see Actions.Miscounts
}

// reachedOrWake reports whether t has come. If it has not, it arranges for Step to be called at t.
func (e *env) reachedOrWake(t time.Time) bool {
	if !e.now.Before(t) {
		return true
	}
	e.wakeAt(t)
	return false
}

// wakeAt arranges for Step to be called no later than t, which must be in the future.
func (e *env) wakeAt(t time.Time) {
	if t.Before(e.wake) {
		e.wake = t
	}
}

// recentViews is how far behind a Prepare may finish and still count as progress.
const recentViews = 64

// recent reports whether v is one of the last few published views.
func (e *env) recent(v *view.View) bool { return slices.Contains(e.stamps, v.Stamp) }

// currentNumber returns the view under which new work creates its files. A view that is on its way to
// the store counts as published, since it is too late to lower its cutoff.
func (e *env) currentNumber() view.Number { return cmp.Or(e.final, e.view).Number }

// filePrefix returns a fresh name for the files of one attempt at work that began under a view.
func (e *env) filePrefix(createdIn view.Number) string {
	return view.FilePrefix(e.collection.ID, createdIn, e.rand.Uint64())
}

// remoteStore reports whether a peer's memory is nearer than the store. A store that can
// be measured is a folder, and the page cache already holds its new files.
func (e *env) remoteStore() bool { return e.store == disk.Unlimited }

func (e *env) sealBytes() int { return e.policy.sealBytes(e.collection.Schema.Dim) }

func (e *env) shard(i int) catalog.ShardID {
	return catalog.ShardID{Collection: e.collection.ID, Index: i}
}

// regionBytes is the greatest size of a new region. On a small disk it is less than the policy's,
// so that a region that has doubled can still be rewritten once inserts have been refused.
// Otherwise deleting its rows would never free their space.
func (e *env) regionBytes() int { return min(e.policy.regionBytes(), int(e.store.Reserve()/8)) }

func (e *env) isDrained(node transport.Addr) bool { return slices.Contains(e.drained, node) }

// spareDrained leaves out the drained nodes, unless fewer than needed would be left.
func (e *env) spareDrained(nodes []transport.Addr, needed int) []transport.Addr {
	if len(e.drained) == 0 {
		return nodes
	}
	if rest := slices.DeleteFunc(slices.Clone(nodes), e.isDrained); len(rest) >= needed {
		return rest
	}
	return nodes
}
