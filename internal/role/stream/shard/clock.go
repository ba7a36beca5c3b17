package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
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
	agreed       bool          // a majority's clocks have shown trusted; until then it yields to the first time that they show
	steppedAt    time.Duration // since when the median has disagreed with trusted; 0 if it agrees
	outvoted     reading       // this node's clock, if the first majority's were behind it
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
// is trusted only once it has lasted, or if it goes forward to where the log is already. Until
// then the earlier of the two times is used, because only a step forward is irreversible.
//
// A message that was held up makes its sender's clock look slow. So the log cannot confirm a
// step back, since its newest entry is just as old after a pause. Nor is such a step used
// while this node's own clock has kept to the time on which a majority agreed. Before any has,
// the step is taken, but it is undone at once if the majority soon comes round to this node's time.
func (c *clock) update(now Now, members []raftlog.Member, newest hlc.Timestamp) {
	median, agreed := c.read(now, members)
	step := median.Sub(c.trusted.read(now))
	if agreed && !c.agreed && median.Before(now.Wall) {
		c.outvoted = reading{now.Wall, now.Elapsed}
	}
	cameRound := agreed && now.Elapsed < c.outvoted.at+stepTimeout && median.Sub(c.outvoted.read(now)).Abs() <= maxSkew
	switch {
	case step.Abs() <= maxSkew:
		c.trust(now, median, agreed || c.agreed)
	case c.trusted.wall.IsZero(), agreed && !c.agreed, cameRound, step > 0 && median.Sub(newest.Time()).Abs() <= nearLog, c.stepHasLasted(now):
		c.trust(now, median, agreed)
	case c.steppedAt == 0:
		c.steppedAt = now.Elapsed
	}
	c.median, c.wall = median, median
	if expected := c.trusted.read(now); expected.Before(median) || c.agreed && now.Wall.Sub(expected).Abs() <= maxSkew {
		c.wall = expected
	}
}

func (c *clock) trust(now Now, median time.Time, agreed bool) {
	c.trusted, c.agreed, c.steppedAt = reading{median, now.Elapsed}, agreed, 0
}

// stepHasLasted reports whether a step is to be followed. Peers that have since been silent do not
// show that it has lasted, so one that only they have made waits for a recent sample.
func (c *clock) stepHasLasted(now Now) bool {
	if c.steppedAt == 0 || now.Elapsed < c.steppedAt+stepTimeout {
		return false
	}
	return now.Wall.Sub(c.trusted.read(now)).Abs() > maxSkew ||
		slices.ContainsFunc(c.peers, func(p peerClock) bool { return now.Elapsed <= p.at+sampleLife })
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
// It also reports whether a majority of the members' clocks are near the result.
func (c *clock) read(now Now, members []raftlog.Member) (wall time.Time, agreed bool) {
	clocks := append(make([]time.Time, 0, 8), now.Wall)
	for i := range c.peers {
		if p := &c.peers[i]; slices.ContainsFunc(members, func(m raftlog.Member) bool { return m.Addr == p.addr }) {
			clocks = append(clocks, p.read(now))
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	wall = now.Wall
	if median := clocks[(len(clocks)-1)/2]; now.Wall.Sub(median).Abs() > maxSkew {
		wall = median
	}
	near := slices.DeleteFunc(clocks, func(t time.Time) bool { return t.Sub(wall).Abs() > maxSkew })
	return wall, len(members) > 0 && 2*len(near) > len(members)
}

// agrees reports whether a peer's clock is well within maxSkew of wall.
func (c *clock) agrees(now Now, peer transport.Addr, wall time.Time) bool {
	i := slices.IndexFunc(c.peers, func(p peerClock) bool { return p.addr == peer })
	return i >= 0 && c.peers[i].read(now).Sub(wall).Abs() <= maxSkew/2
}
