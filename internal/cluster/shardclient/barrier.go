package shardclient

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

const (
	// queryWait is how long a query waits for a snapshot: two failovers.
	queryWait = 3 * time.Second
	// maxTokenLead is how far a query's token may be ahead of the logs and still be waited
	// for. An idle log lags the wall clock by up to 200 ms, so a token in that gap can be
	// honest: from a clock, or from a dropped collection that had the same name.
	maxTokenLead = time.Second
	// maxLogLag is how far a snapshot's timestamp may be behind the leaders' clocks before the excess
	// counts against a query's bound. The contract allows a second. A working log is not so far
	// behind, but one that has just regained its majority is, until its next tick.
	maxLogLag = 800 * time.Millisecond
	// maxBarriers bounds the barriers that wait for a slow replication stream, and a shard's grants that wait for a slower shard's.
	maxBarriers = 64
)

// barrier says that every write acknowledged before began is at or below time.
type barrier struct {
	began time.Duration
	time  hlc.Timestamp
	clock hlc.Timestamp // the latest that a leader had told when the barrier was formed
}

// query is a query waiting for a snapshot.
type query struct {
	want    Freshness
	arrived time.Duration
	done    func(Snapshot, error)
	queryTimes
}

// Peek returns a snapshot for a query that arrived by now, if it need not wait.
func (m *Machine) Peek(now time.Duration, want Freshness) (Snapshot, bool) {
	h, ok := m.backdated()
	if !ok || m.idle.stopped.Load() {
		return Snapshot{}, false
	}
	return h.serve(want, now, now)
}

// Ready reports whether the gateway has a snapshot within the default bound, and its leases.
func (m *Machine) Ready(now time.Duration) bool {
	h, ok := m.backdated()
	return ok && now-h.began <= DefaultBound && now < h.leased
}

// LatelyUnleased reports whether a delete may have been acknowledged without waiting for this gateway, within the
// last protocol.RaceWindow. It is safe for concurrent use.
func (m *Machine) LatelyUnleased(now time.Duration) bool {
	return m.Idle(now) || m.mayLackLease(now) || now < time.Duration(m.unleased.Load())+protocol.RaceWindow
}

// mayLackLease reports whether some shard's lease has run out, or may have been revoked.
func (m *Machine) mayLackLease(now time.Duration) bool {
	h, ok := m.backdated()
	return !ok || now >= h.leased || now-notice(h.waived) >= h.unrevoked
}

// Acquire calls done once, with a snapshot for a query that arrived by now.
func (m *Machine) Acquire(now time.Duration, want Freshness, done func(Snapshot, error)) {
	if s, ok := m.Peek(now, want); ok {
		m.idle.noteRead()
		done(s, nil)
	} else if m.closed != nil {
		done(Snapshot{}, m.closed)
	} else {
		m.noteUse(now)
		m.wanted, m.queries = now, append(m.queries, query{want: want, arrived: now, done: done})
		if want.Level != Strong {
			m.doubted = now
		}
	}
}

// formBarrier is told of a grant from a link, and makes a barrier that began with the slowest shard's latest probe. Each other shard
// gives its first grant since then. A later one would name a time that the slowest has yet to tick to, and so cost a second trip through it.
func (m *Machine) formBarrier(now time.Duration, from *link) {
	// The first grants of a new collection carry the time zero. Waiting for a time above
	// that makes the first snapshot wait for each log's first entry.
	b := barrier{began: never, time: 1, clock: m.fastestClock()}
	for _, l := range m.links {
		b.began = min(b.began, l.grant.Probe)
	}
	n := len(m.barriers)
	if b.began <= m.began || n > 0 && b.began <= m.barriers[n-1].began {
		return
	}
	for _, l := range m.links {
		l.grants = slices.DeleteFunc(l.grants, func(g protocol.Grant) bool { return g.Probe < b.began })
		b.time = max(b.time, l.grants[0].Newest)
	}
	m.barriers = append(m.barriers[:min(n, maxBarriers-1)], b)
	m.noteGranted(now, b.began, from)
}

// target returns the timestamp that every shard must reach, or 0.
func (m *Machine) target() hlc.Timestamp {
	if len(m.barriers) == 0 {
		return 0
	}
	return m.barriers[len(m.barriers)-1].time
}

// advance completes the barriers that the replication streams have reached, publishes the
// horizon, and answers the queries that it satisfies. A link has just brought news.
func (m *Machine) advance(now time.Duration, from *link) {
	h := horizon{time: hlc.Max, leased: never, unrevoked: never, waived: m.waives(), issuer: m.issuer()}
	for _, l := range m.links {
		h.time, h.leased, h.unrevoked = min(h.time, l.have()), min(h.leased, l.leased), min(h.unrevoked, l.unrevoked)
	}
	for len(m.barriers) > 0 && m.barriers[0].time <= h.time {
		m.began, m.beganClock = m.barriers[0].began, m.barriers[0].clock
		m.barriers = slices.Delete(m.barriers, 0, 1)
	}
	if h.began = m.began; h.began == 0 {
		return
	}
	h.lag = max(m.beganClock.Time().Sub(h.time.Time())-maxLogLag, 0)
	old := m.horizon.Load()
	if old != nil && slices.EqualFunc(old.shards, m.links, func(s *growing.Segment, l *link) bool { return s == l.mirror }) {
		if old.time == h.time && old.began == h.began && old.leased == h.leased && old.unrevoked == h.unrevoked && old.waived == h.waived {
			return
		}
		h.shards = old.shards
	} else {
		h.shards = m.Mirrors()
	}
	if m.mayLackLease(now) {
		m.unleased.Store(int64(now))
	}
	published := h
	m.horizon.Store(&published)
	h, _ = m.backdated()
	m.queries = slices.DeleteFunc(m.queries, func(q query) bool { return q.answer(&h, m.beganClock, now, from) })
}

// answer ends the query if the horizon decides it. The leaders' clock is that of its barrier.
// Logs that have just regained their majority are far behind that clock, until their next tick.
func (q *query) answer(h *horizon, clock hlc.Timestamp, now time.Duration, from *link) bool {
	if s, ok := h.serve(q.want, q.arrived, now); ok {
		s.wait = q.wait(now, from)
		q.done(s, nil)
		return true
	}
	if h.began > q.arrived && q.want.Token > max(h.time, clock).Add(maxTokenLead) {
		// No shard ever issued the token, and idle ticks will not reach it soon. Ticking
		// up to it would let a client drag the logs' clocks into the future.
		q.done(Snapshot{}, failure.Invalid.Errorf("guarantee timestamp %v is later than any that this "+
			"collection has issued (%v)", q.want.Token, h.time))
		return true
	}
	return false
}

// expireQueries fails the queries that have waited too long, and returns when
// the next will have.
func (m *Machine) expireQueries(now time.Duration) time.Duration {
	for len(m.queries) > 0 {
		q := m.queries[0]
		if now < q.arrived+queryWait {
			return q.arrived + queryWait
		}
		m.queries = m.queries[1:]
		q.done(Snapshot{}, m.whyStalled(now))
	}
	return never
}

// ErrNothingReplicated is matched by the error of a query that has waited in vain for the first piece of some shard's replication stream.
var ErrNothingReplicated = errors.New("a shard has sent nothing yet")

type nothingReplicated struct{ error }

func (e nothingReplicated) Unwrap() []error { return []error{e.error, ErrNothingReplicated} }

func (m *Machine) whyStalled(now time.Duration) error {
	err := m.blameShard(now)
	if slices.ContainsFunc(m.links, func(l *link) bool { return l.have() == 0 }) {
		return nothingReplicated{err}
	}
	return err
}

// blameShard names the shard that holds up the barriers.
func (m *Machine) blameShard(now time.Duration) error {
	slowest := m.links[0]
	for _, l := range m.links {
		if l.lost(now) {
			return l.errNoMajority()
		}
		if l.have() < slowest.have() {
			slowest = l
		}
	}
	return failure.Unavailable.Errorf("shard %s is behind: its replication stream has reached %v and the query needs %v; retry",
		slowest.name, slowest.have(), m.target())
}

func (l *link) errNoMajority() error {
	return failure.Unavailable.Errorf("shard %s has no leader that this gateway can reach; a majority of %v must be up",
		l.name, l.members)
}
