package reader

import (
	"context"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/paging"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// answerPages answers a Query whose requests have a read.Page, by plain reads of one view at a snapshot that is known.
func (r *Reader) answerPages(ctx context.Context, v *Routes, at *Snapshot, q Query) (Answer, error) {
	v.Readers.Add(1)
	defer v.Readers.Add(-1)
	answer := Answer{Results: make([]read.Result, len(q.Requests))}
	var mu sync.Mutex // guards all of answer but its Results
	size := &resultSize{reserve: q.Reserve}
	plain := func(ctx context.Context, request read.Request, recall float32) (read.Result, error) {
		share := sizeShare{resultSize: size}
		defer share.release()
		one, err := r.Answer(ctx, v, at, Query{Requests: []read.Request{request}, Recall: recall, Reserve: share.grow, Timeout: q.Timeout})
		mu.Lock()
		defer mu.Unlock()
		answer.Timing.Add(one.Timing)
		if err != nil {
			return read.Result{}, err
		}
		answer.Snapshot, answer.Token, answer.Epoch = one.Snapshot, max(answer.Token, one.Token), max(answer.Epoch, one.Epoch)
		return one.Results[0], nil
	}
	searcher := paging.Searcher{Read: plain, Schema: v.Schema, Recall: q.Recall, Small: v.Atlas.Table.Cells() <= smallCollection}
	searcher.Weigh = func(ctx context.Context, text *read.FieldQuery, exact bool) (*read.FieldQuery, error) {
		s := &search{Reader: r, view: v, snapshot: at, patience: q.Timeout}
		weighed, err := s.weigh(ctx, text, exact)
		mu.Lock()
		defer mu.Unlock()
		answer.Timing.Add(s.timing)
		return weighed, err
	}
	atOnce, _ := filterCopies(v.View, q.Requests)
	counted := make([]int64, len(q.Requests)) // the bytes of each result that size has
	searchOne := func(ctx context.Context, i int) (err error) {
		result := &answer.Results[i]
		size.results.Add(-counted[i])
		result.Hits, err = searcher.Search(ctx, q.Requests[i])
		if err != nil {
			return err
		}
		counted[i] = result.Size()
		if size.results.Add(counted[i]) > read.MaxBytes {
			return read.ErrTooLarge
		}
		return size.report()
	}
	began := wait.Elapsed()
	err := admission.Each(ctx, len(q.Requests), atOnce, searchOne)
	if err == nil && q.Requests[0].Page.Fused && answer.Token > answer.Snapshot {
		err = searcher.AgreeOnTakedowns(ctx, answer.Results, func(indexes []int) error {
			return admission.Each(ctx, len(indexes), atOnce, func(ctx context.Context, i int) error { return searchOne(ctx, indexes[i]) })
		})
	}
	answer.Timing.overlapSince(began)
	if err != nil {
		return Answer{Timing: answer.Timing}, err
	}
	return answer, nil
}

// sizeShare counts the memory of one plain read towards that of its call, while the read lasts.
type sizeShare struct {
	*resultSize
	mu    sync.Mutex // guards bytes
	bytes int64
}

func (s *sizeShare) grow(total int64) error {
	s.set(total)
	return s.report()
}

func (s *sizeShare) release() { s.set(0) }

func (s *sizeShare) set(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replies.Add(bytes - s.bytes)
	s.bytes = bytes
}
