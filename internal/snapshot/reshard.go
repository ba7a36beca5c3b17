package snapshot

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

// During a reshard a gateway follows two generations of logs, and reads and writes through one.
//
// No new log takes a write until every old log has closed. So while any old feed is short of its
// closing entry, the old logs alone are right, by the usual barriers and leases. When the last
// feed gets there, the gateway divides its mirrors and its unfinished writes among the new logs.
// It holds their leases already, so a query that needs no barrier does not wait.

// SetCollection says which logs the catalog now lists, and where it puts them.
func (m *Machine) SetCollection(now time.Duration, c *catalog.Collection) {
	if m.closed != nil {
		return
	}
	m.followed = slices.DeleteFunc(m.followed, func(l *link) bool { return l.id.Generation() < c.Generation() })
	m.follow(c, 0)
	if m.generation < c.Generation() {
		// The old logs were retired before this gateway heard the last of them. A published view has their writes.
		links := m.linksOf(c.Generation())
		for _, l := range links {
			l.mirror.Advance(c.ShardsSince())
			l.mirror.Trim(c.ShardsSince())
		}
		m.began = 0
		m.horizon.Store(nil)
		m.use(now, links)
	}
	m.advance(now)
}

// follow makes a link, whose mirror begins at floor, for each of c's logs that has none.
func (m *Machine) follow(c *catalog.Collection, floor hlc.Timestamp) {
	for id, placed := range c.Logs() {
		l := m.link(id)
		if l == nil {
			l = &link{id: id, members: placed.Members, mirror: growing.New(floor), fed: floor, parts: map[uint64]*part{}}
			m.followed = append(m.followed, l)
		}
		l.name = c.ShardName(id.Index)
		if !slices.Equal(l.members, placed.Members) {
			l.former, l.members = l.members, placed.Members
		}
	}
}

func (m *Machine) linksOf(generation int) []*link {
	return slices.DeleteFunc(slices.Clone(m.followed), func(l *link) bool { return l.id.Generation() != generation })
}

// Shards returns how many parts a Write should have. One with another number is divided again.
func (m *Machine) Shards() int { return int(m.shards.Load()) }

// readyToSwitch reports whether the logs that will replace l's have all granted leases that are still running.
func (m *Machine) readyToSwitch(now time.Duration, l *link) bool {
	next := l.id.Generation() + 1
	return m.followed[len(m.followed)-1].id.Generation() == next &&
		!slices.ContainsFunc(m.followed, func(other *link) bool { return other.id.Generation() == next && now >= other.leased })
}

// drained reports whether a reshard has closed the log, and the mirror has its last write.
func (l *link) drained() bool { return l.closed != 0 && l.have() >= l.closed }

func allDrained(links []*link) bool {
	return !slices.ContainsFunc(links, func(l *link) bool { return !l.drained() })
}

// switchLogs turns to the next generation for as long as the one in use is drained. It returns
// false if the catalog has yet to name the next, in which case no query may be answered.
func (m *Machine) switchLogs(now time.Duration) bool {
	for allDrained(m.links) {
		next := m.linksOf(m.generation + 1)
		if len(next) == 0 {
			m.horizon.Store(nil)
			return false
		}
		var through hlc.Timestamp
		for _, l := range m.links {
			_, newest := l.mirror.Bounds()
			through = max(through, newest)
		}
		for i, earlier := range growing.Reshard(m.Mirrors(), len(next), through) {
			next[i].prepend(earlier)
			next[i].inheritTakedowns(m.links, len(next))
		}
		m.use(now, next)
	}
	return true
}

// prepend makes the mirror begin with the writes that the old logs had for its keys.
func (l *link) prepend(earlier *growing.Segment) {
	_, through := earlier.Bounds()
	own := l.mirror.Since(through)
	floor, newest := l.mirror.Bounds()
	if floor > through {
		return // They are all sealed, and so are some that this gateway never got.
	}
	for _, c := range own {
		earlier.Append(c)
	}
	earlier.Advance(newest)
	l.mirror = earlier
}

// inheritTakedowns lets logTimeAt know of the deletes that the old logs acknowledged.
func (l *link) inheritTakedowns(old []*link, shards int) {
	own := schema.KeyRange{Shard: l.id.Position(), Of: shards}
	for i, o := range old {
		if own.Overlaps(schema.KeyRange{Shard: i, Of: len(old)}) {
			l.takedowns = append(l.takedowns, o.takedowns...)
		}
	}
	slices.SortStableFunc(l.takedowns, func(a, b feedMark) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(l.takedowns); i++ {
		l.takedowns[i].have = max(l.takedowns[i].have, l.takedowns[i-1].have)
	}
	l.takedowns = l.takedowns[max(0, len(l.takedowns)-keptTakedowns):]
}

// use makes a generation's links the ones that are read and written.
func (m *Machine) use(now time.Duration, links []*link) {
	m.links, m.generation = links, links[0].id.Generation()
	m.shards.Store(int32(len(links)))
	m.barriers = nil
	m.formBarrier()
	m.held = nil
	for _, c := range m.calls {
		m.redivide(c)
		if !c.start(now) {
			m.held = append(m.held, c)
		}
	}
}

// redivide replaces the unfinished parts of a call with parts for the logs now in use. They have the
// same ID, by which a new log leaves out the keys that an old one has applied.
func (m *Machine) redivide(c *Call) {
	if c.err != nil {
		// A new log would record the ID for keys that an old one refused, and a retry would be told that they had applied.
		c.Abandon(c.err)
	}
	if c.open == 0 {
		return
	}
	writes, expiry := make([]schema.Write, len(m.links)), hlc.Max
	for i := range c.parts {
		p := &c.parts[i]
		c.mayHaveApplied = c.mayHaveApplied || p.doubts > 0
		if p.ended {
			continue
		}
		if p.doubts > 0 {
			expiry = min(expiry, p.Expiry)
		}
		p.Write.SplitInto(writes)
		p.drop()
	}
	m.addParts(c, writes)
	for i := range c.parts {
		if expiry != hlc.Max { // No attempt may apply after an earlier one could have been forgotten.
			c.parts[i].Expiry, c.parts[i].doubts = expiry, 1
		}
	}
}
