package serving

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// These are the limits on what iterators may pin. docs/compatibility.md states them.
const (
	// pinIdleTimeout is how long an iterator may pause between pages. Stock clients send
	// nothing when an iterator is closed, so this is also how long an abandoned one is kept.
	pinIdleTimeout = 5 * time.Minute
	// pinRenewEvery is how often the gateway that serves an iterator tells the others.
	pinRenewEvery = 30 * time.Second
	// pinFinishedTimeout is how long a pin outlives its iterator, in case the last page is retried.
	pinFinishedTimeout = 10 * time.Second
	// maxPinAge counts from when the pinned view was replaced. It bounds how long a query
	// node keeps the bytes of a deleted row for an iterator.
	maxPinAge = time.Hour
	// maxPins and maxPinnedBytes are for all of a gateway's collections together.
	maxPins        = 32
	maxPinnedBytes = 512 << 20
	// unresumedWeight makes a pin that has served only a first page seem that many times as idle,
	// when one must be evicted. The Go SDK opens an iterator for every page, and resumes none.
	unresumedWeight = 10
	// A copied change takes about this much memory beside its rows, for itself and for each key.
	changeOverhead, keyOverhead = 192, 96
)

// pin keeps every snapshot from a view's frontier up to through readable, for the iterators
// that began while that view was the newest.
//
// As long as the gateway holds the view anyway, a pin costs nothing, and its pages read the
// mirrors. After that it has segments of its own, so that the mirrors can be trimmed. They have
// the writes up to through, and of the later ones only the deletes, which every read must honour.
type pin struct {
	collection *Collection
	view       *heldView
	through    hlc.Timestamp

	segments []*growing.Segment // by shard; nil while the mirrors serve
	bytes    int                // of segments
	followed []*growing.Segment // the mirrors as last seen; one that skips writes is replaced
	gaps     []*gap             // whose deletes the segments lack
	detached time.Time          // when segments were first made

	created           time.Time
	iterators         int // how many have been opened on it
	resumed, finished bool
	used              time.Time // when a page was last served, on any gateway
	renewed           time.Time // when the gateways last told one another of that
}

// pinTable holds a gateway's pins. The caller holds mu for all its methods but renew, hasOlder and collections.
type pinTable struct {
	// mu guards the pins. It is also held while a collection lets go of views, so that
	// a view that is found in collection.views under it has its writes in the mirrors.
	mu   sync.Mutex
	pins []*pin // oldest first
}

// find returns a pin from which the snapshot at can be read, or nil.
func (t *pinTable) find(c *Collection, at hlc.Timestamp) *pin {
	for _, p := range t.pins {
		if p.collection == c && p.view.Frontier <= at && at <= p.through {
			return p
		}
	}
	return nil
}

// hasOlder reports whether a collection has a pin that was made before a moment.
func (t *pinTable) hasOlder(c *Collection, moment time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.pins, func(p *pin) bool { return p.collection == c && p.created.Before(moment) })
}

// collections lists those that have pins.
func (t *pinTable) collections() (pinned []*Collection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.pins {
		if !slices.Contains(pinned, p.collection) {
			pinned = append(pinned, p.collection)
		}
	}
	return pinned
}

// add pins the snapshot at, and returns nil if the gateway no longer holds a view that is old enough.
func (t *pinTable) add(c *Collection, at hlc.Timestamp, mirrors []*growing.Segment, now time.Time) *pin {
	held := c.views()
	i := slices.IndexFunc(held, func(v *heldView) bool { return v.Frontier <= at })
	if i < 0 || readreplica.NewMask(shardclient.Snapshot{Shards: mirrors}, held[i].Frontier).Intact() != nil {
		return nil
	}
	j := slices.IndexFunc(t.pins, func(p *pin) bool { return p.collection == c && p.view.Stamp == held[i].Stamp })
	if j < 0 {
		j, t.pins = len(t.pins), append(t.pins, &pin{collection: c, created: now})
	}
	p := t.pins[j]
	if at > p.through {
		// Any segments that it has lack the newest rows, which the mirrors still hold.
		p.view, p.through, p.segments, p.bytes = held[i], at, nil, 0
		p.followed, p.gaps = slices.Clone(mirrors), nil
	}
	p.used, p.iterators = now, p.iterators+1
	return p
}

// renew records that some gateway has served a later page at a snapshot. It reports whether the
// other gateways should be told.
func (t *pinTable) renew(c *Collection, at hlc.Timestamp, finished bool, now time.Time) (announce bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.find(c, at)
	if p == nil {
		return false
	}
	announce = finished != p.finished || now.Sub(p.renewed) > pinRenewEvery
	p.used, p.resumed, p.finished = now, true, finished
	if announce {
		p.renewed = now
	}
	return announce
}

// catchUp copies into the pin's own segments whatever the mirrors have gained. A mirror skips writes if its
// gateway was cut off for longer than a seal. It returns false if those may belong to the pin's snapshots.
func (p *pin) catchUp(mirrors []*growing.Segment) bool {
	for i, mirror := range mirrors {
		if !p.copyFrom(i, mirror) && !p.crossGap(i, mirror) {
			return false
		}
	}
	p.followed = slices.Clone(mirrors)
	return true
}

// crossGap is copyFrom for a mirror that has skipped writes. It first takes what the mirror before it had.
func (p *pin) crossGap(shard int, mirror *growing.Segment) bool {
	p.copyFrom(shard, p.followed[shard])
	_, have := p.segments[shard].Bounds()
	floor, _ := mirror.Bounds()
	if have < p.through || len(p.gaps) == maxGaps {
		return false
	}
	if have < floor {
		p.gaps = append(p.gaps, &gap{shard: shard, Interval: takedown.Interval{After: have, Through: floor}})
		p.segments[shard].Advance(floor)
		p.bytes += gapBytes
	}
	return p.copyFrom(shard, mirror)
}

// copyFrom brings one segment up to a mirror, and returns false if that does not reach back far enough.
func (p *pin) copyFrom(shard int, mirror *growing.Segment) bool {
	_, have := p.segments[shard].Bounds()
	_, newest := mirror.Bounds()
	if newest <= have {
		return true
	}
	changes, err := mirror.Changes(have, newest)
	if err != nil {
		return false
	}
	for _, c := range changes {
		if c.Time > p.through {
			if len(c.Deletes) == 0 {
				continue
			}
			c = &growing.Change{Time: c.Time, Write: schema.Write{Deletes: slices.Clone(c.Deletes)}}
		}
		p.segments[shard].Append(c)
		p.bytes += c.Size() + changeOverhead + keyOverhead*(len(c.Deletes)+c.Rows.Len())
	}
	p.segments[shard].Advance(newest)
	return true
}

// detach gives the pin empty segments of its own, and a copy of its view without the index of growing
// rows. Its pages then no longer count as readers of the original, which the gateway can let go.
func (p *pin) detach(shards int, now time.Time) {
	p.view = &heldView{Routes: p.view.Detach()}
	p.segments = make([]*growing.Segment, shards)
	for i := range p.segments {
		p.segments[i] = growing.New(p.view.Frontier)
	}
	if p.detached.IsZero() {
		p.detached = now
	}
}

// beforeTrim makes c's pins independent of the views below oldest, and of what the mirrors now
// hold. It returns how far the mirrors may be trimmed without taking a write that a pin lacks.
func (t *pinTable) beforeTrim(c *Collection, oldest view.Number, mirrors []*growing.Segment, now time.Time) hlc.Timestamp {
	limit := hlc.Max
	t.pins = slices.DeleteFunc(t.pins, func(p *pin) bool {
		if p.collection != c || p.segments == nil && p.view.Number >= oldest {
			return false
		}
		if p.segments == nil {
			p.detach(len(mirrors), now)
		}
		if !p.catchUp(mirrors) {
			return true
		}
		for _, segment := range p.segments {
			_, newest := segment.Bounds()
			limit = min(limit, newest)
		}
		return false
	})
	return limit
}

// expire drops the pins that have timed out. Then it evicts the most idle, until the rest are
// within the limits. It returns how many it took from iterators in progress, and the bytes that remain.
func (t *pinTable) expire(now time.Time) (evicted, bytes int) {
	t.pins = slices.DeleteFunc(t.pins, func(p *pin) bool { return p.timedOut(now) })
	for _, p := range t.pins {
		bytes += p.bytes
	}
	for len(t.pins) > maxPins || bytes > maxPinnedBytes {
		victim := slices.MaxFunc(t.pins, func(a, b *pin) int { return cmp.Compare(a.idleness(now), b.idleness(now)) })
		bytes -= victim.bytes
		t.remove(victim)
		if victim.inProgress() {
			evicted++
		}
	}
	return evicted, bytes
}

func (t *pinTable) remove(p *pin) {
	t.pins = slices.DeleteFunc(t.pins, func(other *pin) bool { return other == p })
}

func (p *pin) timedOut(now time.Time) bool {
	// A gateway that is not serving the pages hears of them up to pinRenewEvery late.
	timeout := pinIdleTimeout + pinRenewEvery
	if p.finished && p.iterators == 1 {
		timeout = pinFinishedTimeout
	}
	return now.Sub(p.used) > timeout || !p.detached.IsZero() && now.Sub(p.detached) > maxPinAge
}

func (p *pin) inProgress() bool { return p.resumed && !p.finished }

func (p *pin) idleness(now time.Time) time.Duration {
	if p.inProgress() {
		return now.Sub(p.used)
	}
	return unresumedWeight * now.Sub(p.used)
}
