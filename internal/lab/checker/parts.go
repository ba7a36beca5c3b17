package checker

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

// beatEvery is about how finely one part's calls are placed among another's.
const beatEvery = 10 * time.Millisecond

// A beat is one part's stay in a step of the meeting. At some instant all the
// parts were inside it, and that is all that they know of each other's clocks.
type beat struct{ Entered, Left time.Duration }

// step pools a value with the other parts, and notes the beat.
func step[T any](ctx context.Context, r *Recorder, own T) ([]T, error) {
	entered := r.Now()
	all, err := rendezvous.Pool(ctx, r.config.Meeting, own)
	r.beats = append(r.beats, beat{entered, r.Now()})
	return all, err
}

// Continue keeps in step with any other parts, until ctx ends for one of them.
func (r *Recorder) Continue(ctx context.Context) error {
	if r.config.Meeting.Count == 1 {
		<-ctx.Done()
		return nil
	}
	for {
		ended, err := step(context.WithoutCancel(ctx), r, wait.Sleep(ctx, beatEvery) != nil)
		if err != nil || slices.Contains(ended, true) {
			return err
		}
	}
}

// Muster stops the clients of every part, so that an audit owes all their writes.
func (r *Recorder) Muster(ctx context.Context) error {
	r.Stop()
	used, _ := r.stock.size()
	all, err := step(ctx, r, used)
	if err == nil {
		r.stock.skipTo(slices.Max(all))
	}
	return err
}

// Merge adds the other parts' writes to the history, once all have made their
// last call. Each part then checks its own reads against every write.
func (r *Recorder) Merge(ctx context.Context) error {
	if _, err := step(ctx, r, true); err != nil {
		return err
	}
	type record struct {
		Beats  []beat
		Writes []*Call
	}
	own := record{r.beats, slices.DeleteFunc(slices.Clone(r.history.Calls), (*Call).isRead)}
	all, err := rendezvous.Pool(ctx, r.config.Meeting, own)
	for part, other := range all {
		if part != r.config.Meeting.Index {
			for _, c := range other.Writes {
				c.Origin = &Origin{part, c.Sent, c.Returned}
				c.translate(other.Beats, r.beats)
			}
			r.history.Calls = append(r.history.Calls, other.Writes...)
		}
	}
	return err
}

// translate moves another part's call from its clock to ours. The span that it
// gets surely contains the true one, whatever the clocks' rates, so the checker
// stays sound. The first beat must be before every call, and the last after.
func (c *Call) translate(theirs, ours []beat) {
	before := sort.Search(len(theirs), func(i int) bool { return theirs[i].Left > c.Sent }) - 1
	after := sort.Search(len(theirs), func(i int) bool { return theirs[i].Entered >= c.Returned })
	c.Sent, c.Returned = ours[before].Entered, ours[after].Left
	c.Probe = false
}
