package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// search answers one request from one view at one snapshot.
type search struct {
	*collection
	view    *heldView
	mask    mask
	request read.Request
	searchPlan

	keysOnly bool          // the sealed side is asked for no attributes or vectors, which fillRows adds
	bulky    bool          // its replies may be of any length
	patience time.Duration // as in Query
	deadline time.Time     // the caller's, or zero
	head     *headStart    // until the first ask takes it, if there is one
	located  []part        // as in Query
	hasSlot  bool          // it holds a slot in Gateway.searches
	size     *resultSize   // of its Query, or nil
	received int64         // the bytes that it has added to size.replies
}

// run answers the request. If some node's reply is too long to share a lane, it
// starts again, taking turns with the other searches of that kind.
func (s *search) run(ctx context.Context) (read.Result, error) {
	result, err := s.converge(ctx)
	if !errors.Is(err, failure.TooLarge) {
		return result, err
	}
	s.releaseSlot()
	if err := s.g.bulkyReads.Acquire(ctx, 0); err != nil {
		return read.Result{}, err
	}
	defer s.g.bulkyReads.Release()
	s.bulky = true
	return s.converge(ctx)
}

// converge asks both sides, and asks again while the mask takes too much of what they
// say. A few spare rows nearly always do. A mass takedown of one neighbourhood
// needs a longer list, and in the end the whole mask goes with the question.
func (s *search) converge(ctx context.Context) (read.Result, error) {
	ask := s.request.FirstAsk()
	var hidden exclusion
	defer func() { hidden.release() }()
	s.keysOnly = false
	for round := 0; ; round++ {
		if round > 1 || s.request.Aggregates() {
			hidden.release()
			hidden = s.mask.exclusion(&s.g.shared)
		}
		found, err := s.ask(ctx, ask, hidden)
		if err != nil {
			return read.Result{}, err
		}
		best := found.merge(s.request.Collector, &s.mask)
		if best.Duplicates > 0 {
			s.g.metrics.duplicates.Add(float64(best.Duplicates))
			s.g.Log.Error("a row was found twice", "view", s.view.Number, "snapshot", s.mask.snapshot)
		}
		if !best.More {
			if s.nprobe > 0 {
				s.finish(&found.sealed, best.Hits)
			}
			if s.keysOnly {
				err = s.fillRows(ctx, best.Hits)
			}
			return best.Result, err
		}
		s.g.metrics.reasks.Inc()
		ask = best.Next
		if s.gainsFromKeysOnly() {
			s.keysOnly, ask.Limit = true, max(ask.Limit, keysOnlyAsk)
		}
	}
}

// ask has each side run a collector over its rows, less those excluded.
func (s *search) ask(ctx context.Context, ask read.Collector, hidden exclusion) (found findings, err error) {
	request, pace := s.request, s.pace()
	request.Collector, found.asked = ask, ask
	request.Exclude, request.Masked = hidden.keys, hidden.changes
	if head := s.head; head != nil {
		found.sealed, err, s.head = head.sealed, head.err, nil
	} else if s.keysOnly {
		keys := request
		keys.WantAttrs, keys.WantVector = false, false
		found.sealed, err = s.askSealed(ctx, keys)
	} else {
		found.sealed, err = s.askSealed(ctx, request)
	}
	if err != nil {
		return found, err
	}
	reach := ask.Reach(found.sealed.results)
	if request.MaxDistance.Set {
		reach = min(reach, request.MaxDistance.Distance)
	}
	found.grown, err = s.askGrowing(ctx, &request, hidden, found.sealed.cells, reach, pace)
	return found, err
}

// askSealed asks the query nodes. An approximate search gets fewer rows than it asks for
// only if it has searched every cell.
func (s *search) askSealed(ctx context.Context, request read.Request) (sealedAnswer, error) {
	request.Precise = s.precise
	s.deadline, _ = ctx.Deadline()
	if s.approximate() {
		return s.probe(ctx, request)
	}
	parts := s.view.regions
	if s.located != nil {
		parts = s.located
	}
	results, err := s.scatter(request, s.pace()).ask(ctx, parts)
	return sealedAnswer{results: results}, err
}

// approximate reports whether the search probes cells, and not every region.
func (s *search) approximate() bool { return s.nprobe > 0 }

func (s *search) scatter(request read.Request, pace pace) *scatter {
	if s.bulky {
		pace = bulky
	}
	pace.patience = max(pace.patience, s.patience)
	if pace.lane != quick.lane {
		s.releaseSlot()
	}
	scatter := s.g.scatter(s.view, request, pace)
	scatter.asker, scatter.deadline = s, s.deadline
	scatter.canRestart = s.patience == 0
	return scatter
}

// scatter returns the means to put a request to the regions of a view.
func (g *Gateway) scatter(v *heldView, request read.Request, pace pace) *scatter {
	s := &scatter{g: g, kind: protocol.KindReadSealed, pace: pace}
	s.encode = func(w *codec.Writer, parts []part) {
		m := protocol.ReadSealed{Collection: v.Collection, Stamp: v.Stamp, Request: request, Room: pace.room}
		if !s.deadline.IsZero() {
			m.Timeout = max(time.Until(s.deadline), 1)
		}
		m.Regions = make([]protocol.RegionCells, len(parts))
		for i, p := range parts {
			m.Regions[i] = protocol.RegionCells{ID: p.id, Cells: p.cells, IfCheap: p.ifCheap}
		}
		m.Encode(w)
	}
	s.mayUseStore = request.WantVector && v.usesStore
	if byKey(request.Filter) {
		s.keyed = g.metrics.keyedToQuery
	}
	return s
}

// pace says whether the search reads a few rows or all of them.
func (s *search) pace() pace {
	few := s.approximate() || s.request.Approximate() && s.view.atlas.Table.Cells() <= smallCollection
	if !s.request.Filter.Costly() && !s.wantsManyVectors() && (byKey(s.request.Filter) || few && len(s.view.strays) == 0) {
		return quick
	}
	return slow
}

// quickVectors is the most vectors that a quick read returns. Each may take a request to the object
// store, and a query node makes 16 of those at a time, in some tens of milliseconds.
const quickVectors = 128

// wantsManyVectors reports whether the search may return more than quickVectors.
func (s *search) wantsManyVectors() bool {
	if !s.request.WantVector || s.request.Limit <= quickVectors {
		return false
	}
	keys, limited, _ := s.request.Filter.Keys()
	return !limited || len(keys) > quickVectors
}

// askGrowing reads the gateway's own mirrors of the growing segments: all of them
// if cells is nil. Slow reads take turns, so that they cannot starve the rest.
func (s *search) askGrowing(ctx context.Context, request *read.Request, hidden exclusion, cells []schema.Tag, reach float32, pace pace) ([]read.Result, error) {
	if s.mask.snapshot == s.mask.frontier {
		return nil, nil
	}
	if pace == slow || request.Filter != nil {
		turn := &growingTurn{ctx: ctx, search: s, slow: pace == slow}
		turn.meter.Pause = turn.pause
		defer turn.release()
		request.Meter = &turn.meter
		if err := turn.meter.Check(); err != nil {
			return nil, err
		}
	}
	results := make([]read.Result, len(s.mask.shards))
	for i, shard := range s.mask.shards {
		err := ctx.Err() // a long backlog is not worth reading for a caller that has left
		if err != nil {
			return nil, err
		}
		if hidden.through != nil {
			request.DeletedThrough = hidden.through[i]
		}
		if cells != nil || s.approximate() && request.Filter != nil {
			results[i], err = s.view.filed(i, shard).Nearest(s.mask.snapshot, cells, reach, request)
		} else {
			results[i], err = shard.Read(s.mask.frontier, s.mask.snapshot, request)
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}
