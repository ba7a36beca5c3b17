package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/shardlog"
	"github.com/parcelbright/tidewater/internal/transport"
)

const (
	// maxSkew is how far a wall clock may differ from its peers' and still be
	// believed. It exceeds any delay with which the replicas can keep a leader.
	maxSkew = 500 * time.Millisecond
	// sampleLife is how long the least delayed sample of a peer's clock is preferred.
	sampleLife = time.Second
	// stepTimeout is how long the members' clocks must keep to a new time before the log follows.
	stepTimeout = time.Minute
	// nearLog is how close to the newest entry a time must be for the log to confirm it.
	// It covers an election, during which there are no entries.
	nearLog = 2 * time.Second
)

// clock checks this node's wall clock against its peers'. Timestamps never fall,
// so one stamp from a clock that has leapt ahead would stay in every shard.
type clock struct {
	peers []peerClock

	// median is what the members' clocks said at the last update, and wall is what this
	// replica believed. They differ while a step forward is in doubt.
	median, wall time.Time
	trusted      reading       // the last median that was believed
	steppedAt    time.Duration // since when the median has disagreed with trusted; 0 if it agrees
}

// reading is what some clock read at an elapsed time.
type reading struct {
	wall time.Time
	at   time.Duration
}

func (r reading) read(now Now) time.Time { return r.wall.Add(now.Elapsed - r.at) }

func (r reading) atHalfSpeed(now Now) time.Time { return r.wall.Add((now.Elapsed - r.at) / 2) }

// peerClock says that a peer's clock read at least so much.
type peerClock struct {
	addr transport.Addr
	reading
}

// update sets median and wall. The median outvotes one bad clock, but clocks that share a
// time server can jump together. So a step is checked against the monotonic clock too, and
// is trusted only once it has lasted, or if the log is at that time already. Until then
// the earlier of the two times is used, because only a step forward is irreversible.
func (c *clock) update(now Now, members []shardlog.Member, newest hlc.Timestamp) {
	c.median = c.read(now, members)
	expected := c.trusted.read(now)
	switch {
	case c.trusted.wall.IsZero(), c.median.Sub(expected).Abs() <= maxSkew, c.median.Sub(newest.Time()).Abs() <= nearLog,
		c.steppedAt != 0 && now.Elapsed >= c.steppedAt+stepTimeout:
		c.trusted, c.steppedAt, expected = reading{c.median, now.Elapsed}, 0, c.median
	case c.steppedAt == 0:
		c.steppedAt = now.Elapsed
	}
	c.wall = c.median
	if expected.Before(c.median) {
		c.wall = expected
	}
}

func (c *clock) sample(now Now, from transport.Addr, wall hlc.Timestamp) {
	sample := peerClock{from, reading{wall.Time(), now.Elapsed}}
	i := slices.IndexFunc(c.peers, func(p peerClock) bool { return p.addr == from })
	if i < 0 {
		c.peers = append(c.peers, sample)
	} else if p := &c.peers[i]; sample.wall.After(p.read(now)) || now.Elapsed > p.at+sampleLife {
		*p = sample
	}
}

// read returns this node's time, unless the median of the
// members' clocks is far from it. Of two clocks it believes the slower.
func (c *clock) read(now Now, members []shardlog.Member) time.Time {
	clocks := append(make([]time.Time, 0, 8), now.Wall)
	for i := range c.peers {
		if p := &c.peers[i]; slices.ContainsFunc(members, func(m shardlog.Member) bool { return m.Addr == p.addr }) {
			clocks = append(clocks, p.read(now))
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	if median := clocks[(len(clocks)-1)/2]; now.Wall.Sub(median).Abs() > maxSkew {
		return median
	}
	return now.Wall
}

// agrees reports whether a peer's clock is well within maxSkew of wall.
func (c *clock) agrees(now Now, peer transport.Addr, wall time.Time) bool {
	i := slices.IndexFunc(c.peers, func(p peerClock) bool { return p.addr == peer })
	return i >= 0 && c.peers[i].read(now).Sub(wall).Abs() <= maxSkew/2
}
