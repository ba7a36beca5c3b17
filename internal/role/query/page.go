package query

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// maxPages bounds the pages being read at once. A borrower asks for one at a time.
const maxPages = 32

// pageBuffers spares the collector, which on a query node runs for every 20 MB or so.
var pageBuffers = sync.Pool{New: func() any { return new(sealed.PageBuffer) }}

// page lends some of a region's rows to a compaction, or to its next owner.
func (s *Server) page(ctx context.Context, body, room []byte) (_ []byte, err error) {
	var ask protocol.AskPage
	if err := codec.Unmarshal(body, &ask); err != nil {
		return nil, failure.Invalid.Errorf("asking for a page: %w", err)
	}
	defer s.node.Panics.Recover(s.node.State.Catalog().NameOf(ask.Collection), "lending a region", &err)
	f := s.follower(ask.Collection)
	v, err := f.pin(ask.Stamp)
	if err != nil {
		return nil, err
	}
	defer v.unpin()
	urgent := ask.Loan && s.host.Overloaded() && f.hasOnlyCopy(ask.Region)
	if ask.Loan && ask.Cursor != 0 { // A small region is not worth a wait.
		if err := s.host.AwaitLoan(ctx, urgent); err != nil {
			return nil, err
		}
	}
	f.views.extend(v, time.Now())
	buf := pageBuffers.Get().(*sealed.PageBuffer)
	defer pageBuffers.Put(buf)
	page, err := v.Page(ask, buf)
	if err != nil {
		f.noteFailure(err)
		return nil, err
	}
	page.Urgent = urgent && s.node.State.Catalog().Allows(compat.Retained)
	reply := codec.Writer{Buf: room}
	page.Encode(&reply)
	return reply.Buf, nil
}

func (f *follower) hasOnlyCopy(id view.RegionID) bool {
	r := f.newest().Region(id)
	return r != nil && len(r.Owners) == 1
}

// pin returns a view for reading. The follower is nil if the collection is unknown.
func (f *follower) pin(stamp uint64) (*servedView, error) {
	if f != nil && !f.crashed.Load() {
		if v := f.views.pin(stamp); v != nil {
			return v, nil
		}
	}
	return nil, failure.NotServed.Errorf("the collection has no view here with stamp %x", stamp)
}

// noteFailure has a region loaded afresh if a read has found it damaged, and records a failure of the store.
func (f *follower) noteFailure(err error) {
	if f != nil && errors.Is(err, sealed.ErrBadDisk) {
		f.log.Error("loading a region afresh", "error", err)
		f.metrics.failures.WithLabelValues("disk").Inc()
		f.wake.Raise()
	}
	if f != nil && errors.Is(err, sealed.ErrBadStore) {
		f.noteDamage(err)
		f.countFailure("store", err)
		f.storeFailure.Store(&storeFailure{err, time.Now()})
	}
}

// storeFailure is an error in getting data from the object store, and its time.
type storeFailure struct {
	err error
	at  time.Time
}

// storeFailureShown is how long such a failure is reported as a problem.
const storeFailureShown = 15 * time.Second

func (s *Server) storeProblems() (problems []protocol.Problem) {
	for _, f := range s.allFollowers() {
		if last := f.storeFailure.Load(); last != nil && time.Since(last.at) < storeFailureShown {
			problems = append(problems, protocol.Problem{Kind: "vector_reads_failing", Detail: fmt.Sprintf("collection %s: %v", f.name, last.err)})
		}
	}
	return problems
}
