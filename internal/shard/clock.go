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
)

// clock checks this node's wall clock against its peers'. Timestamps never fall,
// so one stamp from a clock that has leapt ahead would stay in every shard.
type clock struct{ peers []peerClock }

type peerClock struct {
	addr transport.Addr
	wall time.Time     // the peer's clock read at least this
	at   time.Duration // at this elapsed time
}

func (p *peerClock) read(now Now) time.Time { return p.wall.Add(now.Elapsed - p.at) }

func (c *clock) sample(now Now, from transport.Addr, wall hlc.Timestamp) {
	sample := peerClock{from, wall.Time(), now.Elapsed}
	i := slices.IndexFunc(c.peers, func(p peerClock) bool { return p.addr == from })
	if i < 0 {
		c.peers = append(c.peers, sample)
	} else if p := &c.peers[i]; sample.wall.After(p.read(now)) || now.Elapsed > p.at+sampleLife {
		*p = sample
	}
}

// read returns the time to stamp with: this node's, unless the median of the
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
