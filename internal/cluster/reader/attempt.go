package reader

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// Attempt is Reader.Answer as a task.Machine, for a caller that cannot block. The zero value is ready for Begin.
type Attempt struct {
	search  search
	size    resultSize
	machine *machine // nil unless it is under way
}

// Begin starts an attempt at a query of one request, which is neither exact nor paged, and has no floor and no costly
// filter. The caller steps it until it is done, and then calls End. One that gives up calls Close instead.
func (r *Reader) Begin(ctx context.Context, a *Attempt, v *Routes, at *Snapshot, q Query) {
	v.Readers.Add(1)
	a.size = resultSize{reserve: q.Reserve}
	a.search = search{Reader: r, view: v, snapshot: at, request: q.Requests[0], patience: q.Timeout, located: q.Located, size: &a.size}
	a.machine = a.search.begin(ctx, q.target())
}

// Step implements task.Machine.
func (a *Attempt) Step(t *task.Task) task.Status { return a.machine.Step(t) }

// End returns the answer, whose result it appends to buf.
func (a *Attempt) End(buf []read.Result) (Answer, error) {
	defer a.Close()
	s, m := &a.search, a.machine
	if err := s.account(&m.result, m.err); err != nil {
		return Answer{Timing: s.timing}, err
	}
	answer := Answer{Results: append(buf, m.result), Snapshot: s.snapshot.timeIn(s.view)}
	answer.include(s)
	return answer, nil
}

// Close cancels the attempt's calls and gives back what it holds. It may be called more than once.
func (a *Attempt) Close() {
	if m := a.machine; m != nil {
		a.machine = nil
		a.search.view.Readers.Add(-1)
		m.close()
	}
}
