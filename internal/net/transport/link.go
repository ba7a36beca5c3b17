package transport

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// The keepalive in pulse.go says only whether a peer is there. For the peers that a role asks
// it to watch, the transport also times pings, to tell a slow or lossy link from a healthy one.
//
// Pings have a connection of their own, and only one is outstanding at a time. A lost packet
// therefore always costs a retransmission timeout of 200 ms, however busy the other lanes are,
// and a stall of any length counts once. journal/log/slow-nodes.md has the measurements.

const (
	// pingInterval is the usual pause between an answer and the next ping.
	pingInterval = 50 * time.Millisecond
	// For one linkWindow after a ping has taken latePing, the pause is fastPingInterval. The extra
	// samples soon show whether that was one stall or a lasting fault.
	latePing, fastPingInterval = 100 * time.Millisecond, 10 * time.Millisecond
	// linkWindow is how long a sample counts.
	linkWindow = 2 * time.Second
	// maxSample keeps one long stall from outweighing a window of healthy samples. A lost packet costs as much.
	maxSample = 200 * time.Millisecond
	// minSamples is the fewest over which a mean is taken. The first answer of a peer that has woken
	// from a pause is late, and is alone in the window, but does not show that the link is slow.
	minSamples = 3
	// While a ping is out, its sender checks every awakeEvery that it is itself running. A check that
	// comes stalledAfter after the last shows that the sender may be why the ping is late.
	awakeEvery, stalledAfter = 20 * time.Millisecond, 70 * time.Millisecond
	// downAfter is how long a peer may go without answering before its link counts as down.
	downAfter = 750 * time.Millisecond
	// rewatchInterval is the pause between looks at which peers are to be watched.
	rewatchInterval = 500 * time.Millisecond
)

// Link describes the path to a peer and back.
type Link struct {
	// Delay is the mean time that recent pings took, or zero if none was answered. It counts
	// from when each was due to be sent, so it also rises if either node is short of CPU.
	Delay time.Duration
	// Loss is the part of Delay that came from pings which took as long as a lost packet does, although
	// this node kept running meanwhile. A shortage of CPU on this node does not add to it.
	Loss time.Duration
	// Own is the part of Delay that came from pings during which this node stalled.
	Own time.Duration
	// Up says that the peer has just answered.
	Up bool
}

// LinkMeter works out a Link from the results of pings. It has no clock, so that the simulator
// can use it. Times are elapsed, from any origin. The zero value is ready to use.
type LinkMeter struct {
	samples        []pingSample // oldest first
	sum, lost, own time.Duration
	fastUntil      time.Duration
}

// pingSample is one answer. Its lost and own are each either all of took, or zero; see Link.
type pingSample struct{ answered, took, lost, own time.Duration }

// Answered records the answer to a ping that was due at an earlier time. If stalled is set,
// this node was not running for part of that time.
func (m *LinkMeter) Answered(due, now time.Duration, stalled bool) {
	sample := pingSample{answered: now, took: min(now-due, maxSample)}
	if stalled {
		sample.own = sample.took
	} else if sample.took == maxSample {
		sample.lost = sample.took
	}
	m.samples = append(m.samples, sample)
	m.sum, m.lost, m.own = m.sum+sample.took, m.lost+sample.lost, m.own+sample.own
	if sample.took >= latePing {
		m.fastUntil = now + linkWindow
	}
	m.expire(now)
}

// NextPing returns when to send the next ping, given that the last has just ended.
func (m *LinkMeter) NextPing(now time.Duration) time.Duration {
	if now < m.fastUntil {
		return now + fastPingInterval
	}
	return now + pingInterval
}

// Link returns the state of the link now.
func (m *LinkMeter) Link(now time.Duration) Link {
	m.expire(now)
	n := len(m.samples)
	if n == 0 {
		return Link{}
	}
	count := time.Duration(max(n, minSamples))
	return Link{Delay: m.sum / count, Loss: m.lost / count, Own: m.own / count, Up: now < m.samples[n-1].answered+downAfter}
}

func (m *LinkMeter) expire(now time.Duration) {
	for len(m.samples) > 0 && now >= m.samples[0].answered+linkWindow {
		m.sum, m.lost, m.own = m.sum-m.samples[0].took, m.lost-m.samples[0].lost, m.own-m.samples[0].own
		m.samples = m.samples[1:]
	}
}

// watchedLink is the measurement of one peer.
type watchedLink struct {
	stop context.CancelFunc

	mu    sync.Mutex // guards meter
	meter LinkMeter
}

// WatchLinks pings the peers that the function lists, until ctx ends. Only one call may run at a time.
func (n *Network) WatchLinks(ctx context.Context, peers func() []Addr) {
	var pingers sync.WaitGroup
	defer pingers.Wait()
	for {
		wanted := peers()
		n.mu.Lock()
		maps.DeleteFunc(n.links, func(peer Addr, link *watchedLink) bool {
			unwanted := !slices.Contains(wanted, peer)
			if unwanted {
				link.stop()
			}
			return unwanted
		})
		for _, peer := range wanted {
			if peer != n.self && n.links[peer] == nil {
				watching, stop := context.WithCancel(ctx)
				link := &watchedLink{stop: stop}
				n.links[peer] = link
				pingers.Go(func() { n.ping(watching, peer, link, 0, func(Link) {}) })
			}
		}
		n.mu.Unlock()
		if wait.Sleep(ctx, rewatchInterval) != nil {
			return
		}
	}
}

// Link returns the state of the link to a peer. It is the zero Link unless the peer is watched.
func (n *Network) Link(peer Addr) Link {
	n.mu.RLock()
	link := n.links[peer]
	n.mu.RUnlock()
	if link == nil {
		return Link{}
	}
	link.mu.Lock()
	defer link.mu.Unlock()
	return link.meter.Link(n.elapsed())
}

// MeasureLink pings one peer until ctx ends, and reports the state of the link whenever a ping has ended.
// It waits at least minPause between pings.
func (n *Network) MeasureLink(ctx context.Context, peer Addr, minPause time.Duration, report func(Link)) {
	n.ping(ctx, peer, &watchedLink{}, minPause, report)
}

func (n *Network) ping(ctx context.Context, peer Addr, link *watchedLink, minPause time.Duration, report func(Link)) {
	ended := make(chan error, 1)
	done := func(_ []byte, err error) { ended <- err }
	connected := false // The first ping on a connection also waits for it to be dialled.
	for due := n.elapsed(); wait.Sleep(ctx, due-n.elapsed()) == nil; {
		_, err := n.connTo(route{peer, probe}).enqueue(frame{verb: verbPing}, done)
		stalled := false
		if err == nil {
			stalled, err = n.awaitPing(ctx, due, ended)
		}
		if ctx.Err() != nil {
			return
		}
		link.mu.Lock()
		now := n.elapsed()
		if err == nil && connected {
			link.meter.Answered(due, now, stalled)
		}
		due, connected = max(link.meter.NextPing(now), now+minPause), err == nil
		state := link.meter.Link(now)
		link.mu.Unlock()
		report(state)
	}
}

// awaitPing returns how a ping ended, and whether this node has stalled since the ping was due.
func (n *Network) awaitPing(ctx context.Context, due time.Duration, ended <-chan error) (stalled bool, err error) {
	ticker := time.NewTicker(awakeEvery)
	defer ticker.Stop()
	for last, out := due, true; out; {
		select {
		case err = <-ended:
			out = false
		case <-ticker.C:
		case <-ctx.Done():
			return false, ctx.Err()
		}
		now := n.elapsed()
		stalled, last = stalled || now-last >= stalledAfter, now
	}
	return stalled, err
}
