package serving

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Search is a Host.Read that a task steps. Its caller must End it, once, even if it is not done.
type Search interface {
	task.Machine
	End() (Answer, error)
}

// search makes a read's first attempt, in the newest view, without blocking. That is nearly always
// the only one. If it cannot be made or does not succeed, the task gets a goroutine and goes on as any read does.
type search struct {
	host  *Host
	id    catalog.ID
	query Query
	ctx   fanout.StoreDeadline

	collection *Collection // nil if the first attempt has not been begun
	attempt    reader.Attempt
	first      firstAttempt
	stepped    bool
	limit      *admission.ReplicaLimit // that it has entered, or nil

	answer Answer
	err    error
}

// firstAttempt is one that has been made already. A read takes its outcome, in place of asking that view again.
type firstAttempt struct {
	collection *Collection
	began      time.Time
	at         *reader.Snapshot
	view       *heldView
	answer     Answer
	err        error
}

var searches = sync.Pool{New: func() any { return new(search) }}

// BeginSearch returns the means to answer a query that has no costly filter. It gains only if that is one approximate search.
func (h *Host) BeginSearch(ctx context.Context, id catalog.ID, q Query) Search {
	s := searches.Get().(*search)
	s.host, s.id, s.query = h, id, q
	s.ctx.Begin(ctx)
	return s
}

func (s *search) End() (Answer, error) {
	answer, err := s.answer, s.err
	s.leaveLimit(err)
	s.attempt.Close()
	s.ctx.Stop()
	if s.collection != nil && s.query.first == nil && !s.ctx.Expanded() {
		*s = search{}
		searches.Put(s)
	}
	return answer, err
}

func (s *search) Step(t *task.Task) task.Status {
	if s.collection == nil && !t.MayBlock() {
		s.err = s.begin(t)
		if s.err != nil {
			return task.Done
		}
	}
	if s.collection != nil && s.query.first == nil {
		return s.stepFirstAttempt(t)
	}
	if !t.MayBlock() {
		return task.Blocking
	}
	s.answer, s.err = s.host.Read(&s.ctx, s.id, s.query)
	return task.Done
}

// begin does nothing if the read has to wait for its collection or for its snapshot. It fails if the read replicas are too busy.
func (s *search) begin(t *task.Task) error {
	c := s.host.readableNow(s.id)
	if c == nil || s.query.Page != nil {
		return nil
	}
	views := c.usableViews()
	if len(views) == 0 || c.mayLackImport(views[0]) {
		return nil
	}
	if c.remote != nil {
		if err := c.remote.Limit.Enter(&s.ctx, time.Now()); err != nil {
			return err
		}
		s.limit = &c.remote.Limit
	}
	at := reader.BeginSnapshotFor(t, c.Logs, s.query.Freshness, s.query.Requests)
	if at == nil {
		s.leaveLimit(errNotBegun)
		return nil
	}
	s.collection, s.first = c, firstAttempt{collection: c, began: time.Now(), at: at, view: views[0]}
	c.reader.Begin(&s.ctx, &s.attempt, views[0].Routes, at, s.query.inView())
	return nil
}

// errNotBegun is the outcome of a search that has asked no replica, and so says nothing of their load.
var errNotBegun = errors.New("the search must wait for its snapshot")

func (s *search) leaveLimit(outcome error) {
	if s.limit != nil {
		s.limit.Leave(time.Now(), outcome)
		s.limit = nil
	}
}

// stepFirstAttempt returns task.Done after a panic.
func (s *search) stepFirstAttempt(t *task.Task) task.Status {
	c, first := s.collection, &s.first
	defer c.RecoverPanic("a read", &s.err)
	if !s.stepped {
		s.stepped = true
		failpoint.Panic("gateway/read", c.name)
	}
	if status := s.attempt.Step(t); status != task.Done {
		return status
	}
	first.answer, first.err = s.attempt.End(nil)
	switch {
	case first.err == nil && c.Logs.Check(first.at.Snapshot) == nil:
		c.outage.note(nil)
		s.answer, s.err = first.answer, c.accept(&first.answer, first.began)
	case errors.Is(first.err, failure.Overloaded): // A refusal must stay cheap.
		s.answer, s.err = first.answer, s.host.Explain(s.id, first.err)
	default:
		s.query.first = first
		return task.Blocking
	}
	return task.Done
}
