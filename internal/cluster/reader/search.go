package reader

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// search answers one request from one view at one snapshot.
type search struct {
	*Reader
	view     *Routes
	snapshot *Snapshot
	request  read.Request
	searchPlan

	keysOnly bool          // the sealed side is asked for no attributes or vectors, which fillRows adds
	bulky    bool          // its replies may be of any length
	patience time.Duration // as in Query
	deadline time.Time     // the caller's, or zero
	located  []fanout.Part // as in Query
	hasSlot  bool          // it holds a slot in Host.searches
	size     *resultSize   // of its Query, or nil
	received int64         // the bytes that it has added to size.replies

	// These are as in Answer, from all of the replica's replies so far.
	token hlc.Timestamp
	epoch catalog.Epoch
}

// run answers the request. If some node's reply is too long to share a lane, it
// starts again, taking turns with the other searches of that kind.
func (s *search) run(ctx context.Context) (read.Result, error) {
	result, err := s.converge(ctx)
	if !errors.Is(err, failure.TooLarge) {
		return result, err
	}
	s.ReleaseSlot()
	if err := s.host.bulkyReads.Acquire(ctx, 0); err != nil {
		return read.Result{}, err
	}
	defer s.host.bulkyReads.Release()
	s.bulky = true
	return s.converge(ctx)
}

// converge asks both sides, and asks again while the mask takes too much of what they
// say. A few spare rows nearly always do. A mass takedown of one neighbourhood
// needs a longer list, and in the end the whole mask goes with the question.
func (s *search) converge(ctx context.Context) (read.Result, error) {
	ask := s.request.FirstAsk()
	s.keysOnly = false
	for round := 0; ; round++ {
		sealed, merged, err := s.ask(ctx, ask, round > 1 || ask.Aggregates())
		if err != nil {
			return read.Result{}, err
		}
		if !merged.More {
			if s.nprobe > 0 {
				s.finish(&sealed, merged.Hits)
			}
			if s.keysOnly {
				err = s.fillRows(ctx, merged.Hits)
			}
			return merged.Result, err
		}
		s.host.metrics.reasks.Inc()
		ask = merged.Next
		if s.gainsFromKeysOnly() {
			if s.replica.Local() == nil {
				return read.Result{}, readreplica.ErrNeedsMirrors
			}
			s.keysOnly, ask.Limit = true, max(ask.Limit, keysOnlyAsk)
		}
	}
}

// ask runs a collector on the sealed side, and has the replica finish the read. With wholeMask,
// both sides leave out the stale rows before they collect.
func (s *search) ask(ctx context.Context, ask read.Collector, wholeMask bool) (sealedAnswer, read.Merged, error) {
	var hidden readreplica.Exclusion
	if wholeMask {
		if s.replica.Local() == nil {
			return sealedAnswer{}, read.Merged{}, readreplica.ErrNeedsMirrors
		}
		hidden = s.replica.Local().Exclude(s.mask())
		defer hidden.Release()
		s.token = max(s.token, hidden.Token)
	}
	request := s.request
	request.Collector, request.Visibility = ask, hidden.Visibility
	if s.keysOnly {
		request.Projection = read.Projection{}
	}
	sealed, err := s.askSealed(ctx, request)
	if err != nil {
		return sealed, read.Merged{}, err
	}
	merged, err := s.askReplica(ctx, readreplica.Read{
		Request: s.request, Sealed: sealed.results, Asked: ask, Through: hidden.Through, Slow: s.class() == fanout.Scan,
		ByCell: sealed.cells != nil || s.approximate() && request.Filter != nil, Cells: sealed.cells,
	})
	return sealed, merged, err
}

// askReplica has the replica mask what the sealed side found, and merge in the growing rows.
func (s *search) askReplica(ctx context.Context, q readreplica.Read) (read.Merged, error) {
	s.ReleaseSlot() // It is for the query nodes' work, and a barrier or a slow read's turn may take long.
	at := s.snapshot
	if at.Await(ctx) != nil {
		return read.Merged{}, errNoSnapshot
	}
	request := readreplica.Request{At: at.Snapshot, Freshness: at.want, View: s.view.ID(), Reads: []readreplica.Read{q}}
	// A sample of recall shares the snapshot with its search, and with an exact search that follows that.
	request.MayMove = at.lone && s.request.Approximate() && !s.reference && s.blend == nil
	reply, err := s.replica.Finish(ctx, &request, make([]readreplica.Outcome, 0, 1))
	if !at.Taken() || request.MayMove && reply.At.Issuer != at.Issuer {
		at.Snapshot, at.err = reply.At, err
	}
	if err != nil {
		return read.Merged{}, errNoSnapshot
	}
	outcome := &reply.Outcomes[0]
	if outcome.Duplicates > 0 {
		s.host.metrics.duplicates.Add(float64(outcome.Duplicates))
		s.host.log.Error("a row was found twice", "view", s.view.Number, "snapshot", reply.Time)
	}
	s.token, s.epoch = max(s.token, outcome.Token), reply.Epoch
	return outcome.Merged, outcome.Err
}

// mask returns the search's mask. Its snapshot must be known.
func (s *search) mask() readreplica.Mask {
	return readreplica.NewMask(s.snapshot.Snapshot, s.view.Frontier)
}

// askSealed asks the query nodes. An approximate search gets fewer rows than it asks for
// only if it has searched every cell.
func (s *search) askSealed(ctx context.Context, request read.Request) (sealedAnswer, error) {
	request.Precise = s.precise
	s.deadline, _ = ctx.Deadline()
	if s.approximate() {
		return s.probe(ctx, request)
	}
	parts := s.view.Parts
	if s.located != nil {
		parts = s.located
	}
	results, err := s.call(request, s.class()).Read(ctx, parts)
	return sealedAnswer{results: results}, err
}

// approximate reports whether the search probes cells, and not every region.
func (s *search) approximate() bool { return s.nprobe > 0 }

func (s *search) call(request read.Request, class fanout.Class) *fanout.Call {
	if s.bulky {
		class = fanout.LargeReply
	}
	class.Timeout = max(class.Timeout, s.patience)
	if class.Lane != fanout.Interactive.Lane {
		s.ReleaseSlot()
	}
	call := s.host.sealedCall(s.view, request, class, s.deadline)
	call.Caller = s
	call.CanRestart = s.patience == 0
	return call
}

// sealedCall returns the means to put a request to the regions of a view. The deadline is the client's, or
// zero. A node sheds a read that the object store would make miss it.
func (h *Host) sealedCall(v *Routes, request read.Request, class fanout.Class, deadline time.Time) *fanout.Call {
	s := &fanout.Call{Client: h.fanout, Kind: protocol.KindReadSealed, Class: class}
	s.Encode = func(w *codec.Writer, parts []fanout.Part) {
		m := protocol.ReadSealed{Collection: v.Collection, Stamp: v.Stamp, Request: request, Room: class.MaxReply}
		if !deadline.IsZero() {
			m.Timeout = max(time.Until(deadline), 1)
		}
		m.EncodeWith(w, len(parts), func(i int) protocol.RegionCells {
			return protocol.RegionCells{ID: parts[i].ID, Cells: parts[i].Cells, IfCheap: parts[i].IfCheap}
		})
	}
	s.MayUseStore = request.WantVector && v.usesStore
	if byKey(request.Filter) {
		s.Keyed = h.metrics.keyedToQuery
	}
	return s
}

// class says whether the search reads a few rows or all of them.
func (s *search) class() fanout.Class {
	few := s.approximate() || s.request.Approximate() && s.view.Atlas.Table.Cells() <= smallCollection
	if !s.request.Filter.Costly() && !s.wantsManyVectors() && (byKey(s.request.Filter) || few && len(s.view.strays) == 0) {
		return fanout.Interactive
	}
	return fanout.Scan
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

// ReleaseSlot gives up the search's slot in Host.searches, if it has one. A search that proves
// slow does so early, or a few hundred of them would keep every quick search waiting.
func (s *search) ReleaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		s.host.searches.Release()
	}
}
