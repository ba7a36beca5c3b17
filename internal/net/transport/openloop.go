package transport

import (
	"sync/atomic"
	"time"
)

// Batching saves about a third of a query's processor time, for some milliseconds. The many independent users of a
// service (an open loop) have those to spare. A few clients that each wait for an answer before they call again (a closed loop)
// do not, since they get fewer answers. So a gateway tries both ways for a moment, and goes on batching if its clients call
// no less often for it, and while its searches' tail is well within its limit. It then asks the nodes that it calls to do the same.
// journal/cluster/batching-for-open-loops.md has the trials.

const (
	// Below leastCallRate, in calls a second, batches would be too small to save much. Batching ends a quarter lower.
	leastCallRate = 1000
	// leastCrowd is how many calls must sometimes be under way at once. Fewer clients than that never meet a trial.
	leastCrowd = 4
	// A closed loop calls closedLoopGain times as often without batching. That is three times the noise in a tick's count.
	closedLoopGain = 1.25
	// A trial lasts trialTicks and is judged by the last, since batching takes a tick to begin.
	trialTicks = 2
	// The first trial comes after settleTicks of steady calls, and so does the first check of its verdict.
	// The gaps then grow fourfold up to mostGapTicks, from where trials take a hundredth of the time.
	settleTicks, mostGapTicks = 6, 200

	// A search is slow if it would take slowSearch with batching, which adds up to batchingDelay. The limit is 80 ms.
	slowSearch, batchingDelay = 55 * time.Millisecond, 20 * time.Millisecond
	// There is no latency to spare once slowShare of the searches in about tailTicks are slow. That is the strong ones' p99, if they are a fifth of all.
	slowShare, tailTicks = 0.002, 120
)

// batchAsk says who asks a node to batch. It is the kind of a verbPressure frame, and needs compat.Audited.
type batchAsk = Kind

const (
	askedByGateway batchAsk = iota + 1
	askedByRelay            // a read replica that a gateway has asked, which is the last step
)

// openLoop decides whether this node's clients can spare the latency that batching takes.
type openLoop struct {
	calls   atomic.Int64 // since the last tick
	crowded atomic.Bool  // leastCrowd have been under way since then

	searches, slow atomic.Int64 // likewise

	// The rest belong to watchAll.
	recentSearches, recentSlow float64 // those two, fading over tailTicks
	ticked                     time.Duration
	rate                       float64 // the average, outside trials
	busyTicks                  int     // in a row, with enough calls
	open                       bool    // the last trial's verdict
	trial                      int     // the ticks that are left of one, which does the opposite of what open says
	next, gap                  int     // busyTicks at the next trial, and the gap before that
}

// NoteClientCall is told of each call from a client, and of how many are under way with it.
func (n *Network) NoteClientCall(underWay int) {
	o := &n.pressure.clients
	o.calls.Add(1)
	if underWay >= leastCrowd && !o.crowded.Load() {
		o.crowded.Store(true)
	}
}

// NoteSearch is told how long each of a client's searches took.
func (n *Network) NoteSearch(took time.Duration) {
	o := &n.pressure.clients
	o.searches.Add(1)
	if took+time.Duration(n.Slack()*float64(batchingDelay)) >= slowSearch {
		o.slow.Add(1)
	}
}

// judging reports whether the node has enough clients of its own to go by them.
func (o *openLoop) judging() bool { return o.busyTicks > 0 }

func (o *openLoop) batches() bool { return o.open != (o.trial > 0) }

// asksPeers is false during a trial, so that one gateway's trial slows no other's clients.
func (o *openLoop) asksPeers() bool { return o.open && o.trial == 0 }

func (o *openLoop) tick(now time.Duration) {
	rate := float64(o.calls.Swap(0)) / max(now-o.ticked, time.Millisecond).Seconds()
	crowded := o.crowded.Swap(false)
	o.ticked = now
	o.recentSearches += float64(o.searches.Swap(0)) - o.recentSearches/tailTicks
	o.recentSlow += float64(o.slow.Swap(0)) - o.recentSlow/tailTicks
	if o.trial > 0 {
		o.trial--
		if o.trial == 0 {
			o.judge(rate)
		}
		return
	}
	o.rate += (rate - o.rate) / 2
	if !o.enough(crowded) {
		o.busyTicks, o.open, o.next, o.gap = 0, false, settleTicks, settleTicks
		return
	}
	o.busyTicks++
	if o.recentSlow > slowShare*o.recentSearches {
		o.open, o.next = false, o.busyTicks+settleTicks
	}
	if o.busyTicks >= max(o.next, settleTicks) {
		o.trial = trialTicks
	}
}

func (o *openLoop) enough(crowded bool) bool {
	if o.judging() {
		return o.rate >= leastCallRate*3/4 && (crowded || !o.open)
	}
	return o.rate >= leastCallRate && crowded
}

// judge ends a trial, during which calls came at some rate.
func (o *openLoop) judge(rate float64) {
	batched, prompt := rate, o.rate
	if o.open {
		batched, prompt = o.rate, rate
	}
	wasOpen := o.open
	o.open = prompt < closedLoopGain*batched
	o.gap = min(4*max(o.gap, settleTicks), mostGapTicks)
	o.next = o.busyTicks + o.gap
	if o.open != wasOpen {
		o.rate = rate
	}
	if o.open && !wasOpen { // The load may only have been rising.
		o.next = o.busyTicks + settleTicks
	}
}

// passOnAsk asks the peer to batch, if this node has been sending it enough for that to matter.
func (c *conn) passOnAsk(ask batchAsk) {
	if c.sent.Swap(0) >= batchableRequests/2 && ask != 0 && c.lane == Fast && !c.local() {
		c.enqueue(frame{verb: verbPressure, kind: ask, call: fullPressure}, nil)
	}
}
