package serving

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicaclient"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// atlasPatience bounds one attempt to read centres. Those read so far are kept.
	atlasPatience = 10 * time.Second
	// atlasSpread is little beside the seconds for which the last view stays servable.
	atlasSpread = 100 * time.Millisecond
	// adoptionsAtOnce bounds the collections whose views are being opened at one time.
	adoptionsAtOnce = 64
)

// Logs is a collection's logs, as shardclient.Follower documents them. They may be followed by another node.
type Logs interface {
	readreplica.Snapshots
	Write(context.Context, shardclient.Write) (hlc.Timestamp, []schema.Key, error)
	Epoch() catalog.Epoch
	Leased() bool
	Stale() bool
	Close()
	CheckBans(context.Context, []schema.Write, shardclient.Retry) error
}

// Collection is what a node keeps for one collection.
type Collection struct {
	// Logs takes the collection's writes.
	Logs Logs
	// Either logs and replica are set, or remote is. Logs is whichever of logs and remote that is.
	logs           *shardclient.Follower
	replica        *readreplica.Replica
	remote         *replicaclient.Collection
	successor      atomic.Pointer[Collection] // see followMode
	firstAvailable time.Time                  // of a successor; followMode's own
	// handedOver is set once a successor has taken its place.
	handedOver atomic.Bool

	host      *Host
	reader    *reader.Reader
	name      string
	opened    time.Time
	restarted bool                  // it replaces one that panicked
	crashed   atomic.Pointer[crash] // nil unless its work has panicked
	def       atomic.Pointer[catalog.Collection]
	held      atomic.Pointer[[]*heldView] // replaced, never modified, and only under changing
	lastKeyed atomic.Int64                // when it was last read by key
	// supersededAt is when the logs were first seen to have a later epoch than def, or nil if they do not.
	supersededAt atomic.Pointer[time.Time]
	autoIDs      autoIDs
	retries      admission.RetryQueue
	outage       readOutage
	lastTest     recentTest
	cutOffChecks atomic.Int64 // see watchReplicaIsolation
	samples      sampleRelay
	pool         samplePool
	catchUp      catchUp

	changing  sync.Mutex
	adopting  atomic.Bool           // a goroutine is opening a view
	proxied   atomic.Bool           // its views are read through other nodes; see followByProxy
	openError atomic.Pointer[error] // of the last attempt at that, or nil
	backlog   backlogWatch          // Host.Run's own
}

// heldView is a view that the gateway can read from, and what it knows of its state.
type heldView struct {
	*reader.Routes
	adopted     int64        // when
	replaced    atomic.Int64 // when the next was adopted, or 0
	usedUntil   atomic.Int64 // until when some other node's gateway counts as reading it
	lease       viewLease    // keepViews' own
	givenUp     atomic.Bool  // the mirrors or the query nodes no longer keep what it needs
	outdated    atomic.Bool  // the gateway has for some time been unable to adopt a newer one
	unserved    atomic.Bool  // the last test read of it failed
	dispensable atomic.Bool  // it is outdated, and another gateway is up to date
}

// Def returns the newest definition that this node has read.
func (c *Collection) Def() *catalog.Collection { return c.def.Load() }

// Newest returns the newest view that this node has opened.
func (c *Collection) Newest() *reader.Routes { return c.views()[0].Routes }

// views returns the views that a read may use, newest first.
func (c *Collection) views() []*heldView {
	if held := c.held.Load(); held != nil {
		return *held
	}
	return nil
}

// mirrors returns each shard's mirror, or nil if the replica is on other nodes.
func (c *Collection) mirrors() []*growing.Segment {
	if c.logs == nil {
		return nil
	}
	return c.logs.Mirrors()
}

func (c *Collection) define(def *catalog.Collection) {
	if c.def.Swap(def) != def && c.logs != nil {
		c.logs.SetMembers(def.Shards)
	}
}

// checkDefinition notes for how long the definition has been known to be out of date.
func (c *Collection) checkDefinition() {
	if c.Logs.Epoch() > c.def.Load().Epoch {
		c.supersededAt.CompareAndSwap(nil, new(time.Now()))
	} else {
		c.supersededAt.Store(nil)
	}
}

// lacks reports whether v, which may be nil, has yet to be adopted.
func (c *Collection) lacks(v *view.View) bool {
	held := c.views()
	return v != nil && (len(held) == 0 || held[0].View != v || held[0].Metric != c.def.Load().Metric)
}

// adopt makes v the view that reads try first. Calls must not overlap.
func (c *Collection) adopt(ctx context.Context, v *view.View) error {
	if held := c.views(); len(held) > 0 && held[0].Reverted != v.Reverted {
		// The frontier has fallen, perhaps below what the mirrors hold.
		err := fmt.Errorf("view %d has been undone", v.Reverted-1)
		c.scheduleRestart(err)
		c.Logs.Close()
		return err
	}
	def := c.def.Load()
	cells, err := c.openAtlas(ctx, v, def)
	if err != nil {
		return err
	}
	next, held := c.hold(v, def, cells), c.views()
	if len(held) > 0 {
		held[0].replaced.Store(wait.Elapsed())
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	held = append([]*heldView{next}, c.views()...)
	c.held.Store(&held)
	return nil
}

func (c *Collection) hold(v *view.View, def *catalog.Collection, cells *cellmap.Atlas) *heldView {
	var last *reader.Routes
	if held := c.views(); len(held) > 0 {
		last = held[0].Routes
	}
	return &heldView{Routes: c.reader.OpenView(v, def, cells, last), adopted: wait.Elapsed()}
}

// release lets go of the views that no read is using or could fall back on, and
// of the changes that only they needed. A read that loses the race to pin one
// is refused by the replica, and starts again. Long reads may keep budget
// bytes of changes, and it returns how many they do.
func (c *Collection) release(budget int) int {
	c.changing.Lock()
	defer c.changing.Unlock()
	held, mirrors := slices.Clone(c.views()), c.mirrors()
	if len(held) == 0 {
		return 0
	}
	oldest := min(held[0].Oldest, c.oldestLocatable(held), c.oldestShared(held), oldestForText(held))
	held = slices.DeleteFunc(held, func(h *heldView) bool {
		return h.Number < oldest && h.Readers.Load() == 0 && h.usedUntil.Load() < wait.Elapsed()
	})
	left, bytes := limitLongReads(held, oldest, mirrors, budget)
	c.host.metrics.evictedViews.Add(float64(len(held) - len(left)))
	clear(held[len(left):])

	for _, v := range c.views() {
		if !slices.Contains(left, v) {
			c.reader.CloseView(v.Routes)
		}
	}
	limit := c.replaceViews(left, oldest, mirrors)
	c.autoIDs.beforeTrim(mirrors)
	if c.logs != nil {
		c.logs.Trim(min(limit, left[len(left)-1].Frontier))
	}
	return bytes
}

// replaceViews publishes the views that are still held, once the pins can do without those below
// oldest. It returns how far the pins allow the mirrors to be trimmed.
func (c *Collection) replaceViews(held []*heldView, oldest view.Number, mirrors []*growing.Segment) hlc.Timestamp {
	c.host.pins.mu.Lock()
	defer c.host.pins.mu.Unlock()
	limit := c.host.pins.beforeTrim(c, oldest, mirrors, time.Now())
	c.held.Store(&held)
	return limit
}

// damageReportInterval is the pause between a gateway's reports of the same damage.
const damageReportInterval = time.Second

// keepReportingDamage has the coordinator replace the base files that the newest views' atlases
// lack, until ctx ends. Meanwhile every search visits those regions whole.
func (r *registry) keepReportingDamage(ctx context.Context) {
	for wait.Sleep(ctx, damageReportInterval) == nil {
		for id, c := range *r.open.Load() {
			if held := c.views(); len(held) > 0 {
				r.ReportDamage(ctx, id, held[0].Atlas.Damaged)
			}
		}
	}
}
