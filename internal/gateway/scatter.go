package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/transport"
)

// pace says how long a kind of read may reasonably take on one node.
type pace struct {
	lane transport.Lane
	// hedge is how long to wait before also asking the other owners.
	hedge time.Duration
	// patience is how long to wait for a node that has gone silent and has no
	// stand-in, before giving up on this view.
	patience time.Duration
}

var (
	quick = pace{transport.Fast, 20 * time.Millisecond, 400 * time.Millisecond}
	slow  = pace{transport.Bulk, 250 * time.Millisecond, 5 * time.Minute}
)

// scatter asks one question of many parts.
//
// Invariant: each part is counted once. A share is answered either by the node
// first asked or by its stand-ins taken together, never by some of each.
type scatter struct {
	g      *Gateway
	pace   pace
	encode func(*codec.Writer, []part)
}

// leg is the progress of one share.
type leg struct {
	share
	call    transport.Pending
	waiting int // attempts still out: the call, its stand-ins, or both
	hedged  bool
	done    bool
}

// outcome ends one attempt at a leg, with a node's reply or its stand-ins' results.
type outcome struct {
	leg     int
	direct  bool
	reply   []byte
	results []read.Result
	err     error
}

var errNoOwner = failure.NotServed.Errorf("no replica is left to ask")

// ask returns results that together cover parts, from nodes not in avoid.
func (s *scatter) ask(ctx context.Context, parts []part, avoid []*peer) ([]read.Result, error) {
	shares, ok := cover(parts, avoid)
	if !ok {
		return nil, errNoOwner
	}
	f := flight{scatter: s, avoid: avoid, start: elapsed(), outcomes: make(chan outcome, 2*len(shares))}
	defer f.abandon()
	f.send(shares)
	return f.gather(ctx)
}

// flight is one ask under way.
type flight struct {
	*scatter
	avoid    []*peer
	start    int64
	legs     []leg
	outcomes chan outcome // with room for every attempt, so that no sender blocks
	stops    []context.CancelFunc
}

func (f *flight) send(shares []share) {
	f.g.hedges.earn(len(shares))
	f.g.metrics.calls.Add(float64(len(shares)))
	f.legs = make([]leg, len(shares))
	w := codec.Writer{Buf: make([]byte, 0, 1024)}
	outcomes := f.outcomes
	for i, share := range shares {
		w.Buf = w.Buf[:0]
		f.encode(&w, share.parts)
		share.peer.inFlight.Add(1)
		call := f.g.Net.Go(share.peer.addr, f.pace.lane, protocol.KindReadSealed, w.Buf, func(reply []byte, err error) {
			outcomes <- outcome{leg: i, direct: true, reply: reply, err: err}
		})
		f.legs[i] = leg{share: share, call: call, waiting: 1}
	}
}

func (f *flight) gather(ctx context.Context) ([]read.Result, error) {
	results := make([]read.Result, 0, len(f.legs)+1)
	ticker := time.NewTicker(f.pace.hedge)
	defer ticker.Stop()
	for left := len(f.legs); left > 0; {
		select {
		case o := <-f.outcomes:
			l := &f.legs[o.leg]
			if l.done {
				continue
			}
			var err error
			if results, err = f.settle(ctx, o, results); err != nil {
				return nil, err
			}
			if l.done {
				l.peer.inFlight.Add(-1)
				left--
			}
		case <-ticker.C:
			if err := f.chase(ctx); err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return results, nil
}

// settle adds an attempt's results, or turns to the stand-ins if it failed. It
// returns an error when the leg has nobody left.
func (f *flight) settle(ctx context.Context, o outcome, results []read.Result) ([]read.Result, error) {
	l := &f.legs[o.leg]
	l.waiting--
	switch {
	case o.err == nil && o.direct:
		f.g.peers.heard(l.peer)
		l.done, results = true, append(results, read.Result{})
		return results, codec.Unmarshal(o.reply, &results[len(results)-1])
	case o.err == nil:
		l.call.Cancel()
		l.done = true
		return append(results, o.results...), nil
	case errors.Is(o.err, failure.Invalid):
		return nil, o.err
	case o.direct && errors.Is(o.err, failure.Overloaded):
		f.g.peers.heard(l.peer)
	case o.direct:
		l.peer.suspect()
	}
	if !l.hedged && f.hedge(ctx, o.leg) || l.waiting > 0 {
		return results, nil
	}
	return nil, o.err
}

// chase hedges the legs that are late. A node that has answered nobody since
// this flight began may be paused or cut off, and is hedged whatever the budget.
// But if the others are silent too, it is more likely this gateway that is behind,
// and hedging every leg would set it back further.
func (f *flight) chase(ctx context.Context) error {
	now := elapsed()
	hearing := time.Duration(now-f.g.peers.lastReply.Load()) < f.pace.hedge/4
	for i := range f.legs {
		l := &f.legs[i]
		if l.done {
			continue
		}
		silence := time.Duration(now - max(f.start, l.peer.lastReply.Load()))
		silent := hearing && silence >= f.pace.hedge || silence >= 3*f.pace.hedge
		if !l.hedged && (silent || f.g.hedges.spend()) {
			f.hedge(ctx, i)
		}
		if silent || time.Duration(now-f.start) >= 2*f.pace.hedge { // or it has a long queue
			l.peer.suspect()
		}
		if l.waiting == 1 && silence > f.pace.patience {
			return failure.Unavailable.Errorf("%s has not answered for %v", l.peer.addr, silence.Round(time.Millisecond))
		}
	}
	return nil
}

// hedge asks the other owners of a leg's parts, and reports whether there are any.
func (f *flight) hedge(ctx context.Context, i int) bool {
	l := &f.legs[i]
	l.hedged = true
	s, parts, outcomes, avoid := f.scatter, l.parts, f.outcomes, append(slices.Clip(f.avoid), l.peer)
	if _, ok := cover(parts, avoid); !ok {
		return false
	}
	f.g.metrics.hedges.Inc()
	ctx, stop := context.WithCancel(ctx)
	f.stops = append(f.stops, stop)
	l.waiting++
	go func() {
		results, err := s.ask(ctx, parts, avoid)
		outcomes <- outcome{leg: i, results: results, err: err}
	}()
	return true
}

// abandon ends whatever attempts are still out.
func (f *flight) abandon() {
	for _, l := range f.legs {
		if !l.done {
			l.call.Cancel()
			l.peer.inFlight.Add(-1)
		}
	}
	for _, stop := range f.stops {
		stop()
	}
}
