package reader

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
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

	keysOnly bool           // the sealed side is asked for no attributes or vectors, which fillRows adds
	bulky    bool           // it has the slot in Host.bulkyReads, so its replies may be of any length
	patience time.Duration  // as in Query
	deadline time.Time      // the caller's, or zero
	located  []fanout.Part  // as in Query
	slot     admission.Slot // in Host.searches
	size     *resultSize    // of its Query, or nil
	received int64          // the bytes that it has added to size.replies

	// These are as in Answer, from all of the replica's replies so far.
	token hlc.Timestamp
	epoch catalog.Epoch

	timing Timing
}

// askReplica has the replica mask what the sealed side found, and merge in the growing rows. It blocks.
func (s *search) askReplica(ctx context.Context, q readreplica.Read) (read.Merged, error) {
	s.ReleaseSlot()
	if s.snapshot.Await(ctx) != nil {
		return read.Merged{}, errNoSnapshot
	}
	f := readreplica.Finishing{Request: s.finishRequest([]readreplica.Read{q})}
	f.Reply, f.Err = s.replica.Finish(ctx, &f.Request, nil)
	return s.takeFinished(&f)
}

func (s *search) finishRequest(reads []readreplica.Read) readreplica.Request {
	at := s.snapshot
	return readreplica.Request{
		At: at.Snapshot, Freshness: at.freshness(), View: s.view.ID(), Reads: reads,
		// A sample of recall shares the snapshot with its search, and with an exact search that follows that.
		MayMove: at.lone && s.request.Approximate() && !s.reference && s.blend == nil,
	}
}

// takeFinished returns what the replica has made of the search's one read.
func (s *search) takeFinished(f *readreplica.Finishing) (read.Merged, error) {
	at, reply := s.snapshot, &f.Reply
	if !at.Taken() || f.Request.MayMove && reply.At.Issuer != at.Issuer {
		at.Snapshot, at.err = reply.At, f.Err
	}
	if f.Err != nil {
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

// askSealed asks the query nodes about whole regions. It blocks.
func (s *search) askSealed(ctx context.Context, request read.Request) (sealedAnswer, error) {
	request.Precise = s.precise
	s.deadline, _ = ctx.Deadline()
	results, err := s.call(request, s.class()).Read(ctx, s.regions())
	return sealedAnswer{results: results}, err
}

// regions returns a part for the whole of each region that may have an answer.
func (s *search) regions() []fanout.Part {
	if s.located != nil {
		return s.located
	}
	if SuitsTextNodes(&s.request) {
		return s.view.textCover().parts
	}
	return s.view.Parts
}

// approximate reports whether the search probes cells, and not every region.
func (s *search) approximate() bool { return s.nprobe > 0 }

func (s *search) call(request read.Request, class fanout.Class) *fanout.Call {
	return s.prepare(new(question), &request, class)
}

func (s *search) prepare(q *question, request *read.Request, class fanout.Class) *fanout.Call {
	if s.bulky {
		class = fanout.LargeReply
	}
	class.Timeout = max(class.Timeout, s.patience)
	if class.Lane != fanout.Interactive.Lane {
		s.ReleaseSlot()
	}
	call := q.prepare(s.host, s.view, request, class, s.deadline)
	call.Caller = s
	call.CanRestart = s.patience == 0
	return call
}

// class says whether the search reads a few rows or all of them.
func (s *search) class() fanout.Class {
	few := s.approximate() || s.request.Field.Quick() || s.request.Approximate() && s.view.Atlas.Table.Cells() <= smallCollection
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
func (s *search) ReleaseSlot() { s.slot.Release() }
