package transport

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// pulseTick is the unit in which silence is measured. Counting ticks, and not
// time, keeps a node that was itself paused from blaming its peers.
const pulseTick = 250 * time.Millisecond

// ErrSilent is matched by the error of a call to a peer that neither answers nor refuses. Unlike
// a peer that refuses connections, it may be only cut off or paused, and still have all its state.
var ErrSilent = errors.New("the peer has gone silent")

// activity is what happened on a connection during one tick.
type activity struct {
	heard   bool // bytes arrived
	spoke   bool // any frame was queued
	asked   bool // a message or a call was queued
	waiting bool // calls are open, ours or the peer's
}

// pulse decides whether a peer is still there. TCP cannot: it keeps trying for
// minutes, ever more slowly, and a paused process's kernel still acknowledges.
// Traffic that flows anyway is proof enough, and an unused connection needs
// none, so that neither a busy nor an idle one carries extra frames.
type pulse struct {
	owed   bool // we have asked, and heard nothing since
	silent int  // ticks of silence while something was owed or awaited
	mute   int  // ticks of hearing without speaking
}

// tick returns the frame to send, if any, or that the peer is dead.
func (p *pulse) tick(a activity, patience int) (send verb, dead bool) {
	p.owed = !a.heard && (p.owed || a.asked)
	p.silent = countIf(!a.heard && (p.owed || a.waiting), p.silent)
	p.mute = countIf(a.heard && !a.spoke, p.mute)
	switch {
	case p.silent == 2:
		return verbPing, false
	case p.mute == 2:
		return verbPong, false // unasked: the peer's ping may be behind a long queue
	}
	return 0, p.silent >= patience
}

func countIf(condition bool, run int) int {
	if condition {
		return run + 1
	}
	return 0
}

func (c *conn) checkPulse() {
	c.mu.Lock()
	a, up := c.queued, c.up
	a.waiting = len(c.calls) > 0 || c.serving.Load() > 0
	c.queued = activity{}
	c.mu.Unlock()
	if !up {
		return
	}
	a.heard = c.heard.Swap(false)
	if a.heard {
		c.warm.Store(true)
	}
	send, dead := c.pulse.tick(a, lanes[c.lane].patience)
	if c.pulse.silent == 0 {
		c.silentSince.Store(0)
	} else {
		c.silentSince.CompareAndSwap(0, int64(c.network.elapsed()))
	}
	if dead {
		c.close(ErrSilent)
	} else if send != 0 {
		c.enqueue(frame{verb: send}, nil)
	}
}

// Warm opens a connection, or pings on it unless the peer has been heard since the last call.
func (n *Network) Warm(to Addr, lane Lane) {
	c := n.connTo(route{to, lane})
	if c.local() || c.warm.Swap(false) {
		return
	}
	if _, err := c.enqueue(frame{verb: verbPing}, nil); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.queued.asked = true
	}
}

// hearing notes each read, so that a long frame counts as life before it ends.
type hearing struct {
	io.Reader
	heard *atomic.Bool
}

func (h hearing) Read(p []byte) (int, error) {
	n, err := h.Reader.Read(p)
	h.heard.Store(true)
	return n, err
}
