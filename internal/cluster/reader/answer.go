package reader

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Query is one call's questions.
type Query struct {
	Requests []read.Request
	Recall   float32 // 0 means the default
	// Reserve, if set, is told how many bytes the results take so far, each time that
	// they grow, and perhaps by several goroutines at once. An error ends the read.
	Reserve func(total int64) error
	// Timeout is the least time to wait for a silent node. Zero marks a first attempt, which gives up early for an older view.
	Timeout time.Duration
	// Located has the only regions that can have an answer, or is nil if any may.
	Located []fanout.Part
}

func (q Query) target() float64 { return cmp.Or(float64(q.Recall), recall.Default) }

// Answer holds a result for each request of a Query.
type Answer struct {
	Results  []read.Result
	Snapshot hlc.Timestamp
	// Token is what a session must remember: Snapshot, or the time of a later
	// delete that the answer honours.
	Token hlc.Timestamp
	// Epoch is the collection's, as of the snapshot or later. If the query was built from an
	// older definition, the answer must be thrown away.
	Epoch catalog.Epoch
	// Timing covers all the requests. It is set even if the read has failed.
	Timing Timing
}

// include takes in what one of the answer's searches has learnt.
func (a *Answer) include(s *search) {
	a.Token, a.Epoch = max(a.Token, s.token), max(a.Epoch, s.epoch)
	a.Timing.Add(s.timing)
}

const (
	// requestsAtOnce bounds the share of the query nodes that one call can take, unless its searches are cheap.
	requestsAtOnce = 8
	// filterBytesAtOnce makes a call run fewer at once if the copies of its filter would take more memory than this.
	filterBytesAtOnce = 32 << 20
)

// Answer answers q from a view. If the error is fanout.Retryable, another view may do better, at the same snapshot.
func (r *Reader) Answer(ctx context.Context, v *Routes, at *Snapshot, q Query) (Answer, error) {
	if len(q.Requests) > 0 && q.Requests[0].Page != nil {
		return r.answerPages(ctx, v, at, q)
	}
	v.Readers.Add(1)
	defer v.Readers.Add(-1)
	answer := Answer{Results: make([]read.Result, len(q.Requests))}
	searches, target := make([]search, len(q.Requests)), q.target()
	atOnce, filterBytes := filterCopies(v.View, q.Requests)
	size := &resultSize{reserve: q.Reserve, filters: filterBytes}
	if filterBytes > 0 {
		if err := size.report(); err != nil {
			return Answer{}, err
		}
	}
	run := func(ctx context.Context, i int) (err error) {
		s := &searches[i]
		*s = search{Reader: r, view: v, snapshot: at, request: q.Requests[i], patience: q.Timeout, located: q.Located, size: size}
		s.request.Batch = len(searches) > 1
		answer.Results[i], err = s.answerAbove(ctx, target)
		return s.account(&answer.Results[i], err)
	}
	began := wait.Elapsed()
	err := eachSearch(ctx, q.Requests, answer.Results, atOnce, run)
	for i := range searches {
		answer.include(&searches[i])
	}
	answer.Timing.overlapSince(began)
	if err != nil {
		return Answer{Timing: answer.Timing}, err
	}
	answer.Snapshot = at.timeIn(v)
	return answer, nil
}

// filterCopies returns how many of a call's requests may run at once, and the memory that their filter
// then takes if it is large. It is encoded for each request, and copied for each query node that is asked.
func filterCopies(v *view.View, requests []read.Request) (atOnce int, bytes int64) {
	if len(requests) == 0 || !requests[0].Filter.Costly() {
		return requestsAtOnce, 0
	}
	perRequest := int64(requests[0].Filter.Size()) * int64(1+len(v.Owners()))
	atOnce = min(len(requests), requestsAtOnce, max(1, int(filterBytesAtOnce/perRequest)))
	return atOnce, int64(atOnce) * perRequest
}

// resultSize adds up the memory that the searches of one Query hold.
type resultSize struct {
	reserve func(total int64) error // as in Query
	filters int64                   // the encoded copies of a large filter
	results atomic.Int64            // of the searches that have finished
	replies atomic.Int64            // from query nodes, to those that have not
}

func (r *resultSize) report() error {
	if r.reserve == nil {
		return nil
	}
	return r.reserve(r.filters + r.results.Load() + r.replies.Load())
}

// account counts the result of a search that has ended, in place of its replies. It passes on the search's error.
func (s *search) account(result *read.Result, err error) error {
	s.size.replies.Add(-s.received)
	if s.size.results.Add(result.Size()) > read.MaxBytes {
		return read.ErrTooLarge
	}
	if err != nil {
		return err
	}
	return s.size.report()
}

// Receive implements fanout.Caller. It accounts for replies that a search keeps while it waits for the other nodes.
// Each node sends up to the whole limit, so together they can far exceed the result.
func (s *search) Receive(replies [][]byte) error {
	const uncounted = 64 << 10
	var bytes int64
	for _, reply := range replies {
		bytes += int64(len(reply))
	}
	if s.size == nil || bytes <= max(s.received, uncounted) {
		return nil
	}
	s.size.replies.Add(bytes - s.received)
	s.received = bytes
	return s.size.report()
}

// byKey reports whether only the keys that a filter lists can pass it.
func byKey(e *filter.Expr) bool {
	_, limited, _ := e.Keys()
	return limited
}
