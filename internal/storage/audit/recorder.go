package audit

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxText is how many characters of a request are kept.
	maxText = 4096
	// beginTimeout bounds the requests that precede an action, which a slow store must not prevent. putTimeout bounds any other write.
	beginTimeout, putTimeout = 15 * time.Second, 5 * time.Second
	// beginPause separates the attempts of DoPatiently.
	beginPause = 250 * time.Millisecond
	// A node stores its rejections once in each rejectionInterval, as at most maxRejections events and one for all the rest.
	// So a flood adds about 4 KB a minute for each node, however many calls and addresses it has.
	rejectionInterval, maxRejections = time.Minute, 16
	// firstRejectionDelay lets the rejections of one client's attempt share a file.
	firstRejectionDelay = time.Second
)

// Recorder adds one node's actions to the log. A nil *Recorder records nothing.
type Recorder struct {
	Log    Log
	Node   string
	Logger *slog.Logger
	// Active reports whether the cluster version has the audit log. Until then nothing is stored.
	Active func(context.Context) bool
	// Catalog returns the newest catalog.
	Catalog func(context.Context) (*catalog.Catalog, error)
}

// DoPatiently is Do for an operator's command, which waits for a store that is briefly down, as its own work would.
func (r *Recorder) DoPatiently(ctx context.Context, e Event, perform func() error) error {
	began, tried, patience := time.Now(), false, beginTimeout
	if blob.WaitReporter(ctx) != nil {
		patience = blob.Patience
	}
	for {
		err := r.Do(ctx, e, func() error {
			tried = true
			return perform()
		})
		if tried || time.Since(began) > patience || wait.Sleep(ctx, beginPause) != nil {
			return err
		}
	}
}

// Do records that an action begins, performs it, and records its outcome. It refuses the action if the first record cannot be stored.
func (r *Recorder) Do(ctx context.Context, e Event, perform func() error) error {
	if r == nil || !r.Active(ctx) {
		return perform()
	}
	e.Time, e.Node, e.ID, e.Outcome = time.Now().UTC(), r.Node, rand.Text(), Unknown
	e.Collection, e.Alias, e.Detail = shorten(e.Collection), shorten(e.Alias), shorten(e.Detail)
	if err := r.begin(ctx, &e); err != nil {
		return failure.Unavailable.Errorf("the call cannot be recorded in the audit log in the object store: %v", err)
	}
	result := perform()
	e.Ended, e.Outcome = time.Now().UTC(), Succeeded
	if result != nil {
		e.Outcome = outcomeOf(result)
	}
	if e.Outcome == Unknown { // The first record says so. It may be a challenge, whose reply is timed and must not wait.
		return result
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), putTimeout)
	defer cancel()
	if err := r.Log.addEvents(ctx, actionStream, e); err != nil {
		r.Logger.Warn("the audit log has an action, but not its outcome", "action", e.Action, "id", e.ID, "outcome", e.Outcome, "error", err)
	}
	return result
}

func (r *Recorder) begin(ctx context.Context, e *Event) error {
	ctx, cancel := context.WithTimeout(ctx, beginTimeout)
	defer cancel()
	if err := r.resolveNames(ctx, e); err != nil {
		return err
	}
	return r.Log.addEvents(ctx, actionStream, *e)
}

// resolveNames sets e's CollectionID, and records who has the names in e, since the action may take them away.
func (r *Recorder) resolveNames(ctx context.Context, e *Event) error {
	if e.Collection == "" && e.Alias == "" {
		return nil
	}
	c, err := r.Catalog(ctx)
	if err != nil {
		return err
	}
	if def := c.Resolve(e.Collection); def != nil {
		e.CollectionID = uint64(def.ID)
		err = r.Log.AddName(ctx, e.Collection, CollectionOf(def))
	}
	if def := c.Resolve(e.Alias); def != nil && err == nil {
		err = r.Log.AddName(ctx, e.Alias, CollectionOf(def))
	}
	return err
}

// outcomeOf leaves out an error's text, which may quote a key.
func outcomeOf(err error) string {
	if code := failure.CodeOf(err); code == failure.Internal || code == failure.Unknown {
		return Unknown
	}
	return Failed
}

func shorten(text string) string { return fmt.Sprintf("%.*s", maxText, text) }

// RejectionCounter counts the calls that a node rejects for their credentials, until they are stored. It is safe for concurrent use.
type RejectionCounter struct {
	node    string
	counted wait.Signal

	mu      sync.Mutex // guards pending
	pending []Event
}

// NewRejectionCounter returns the counter of the node with that name.
func NewRejectionCounter(node string) *RejectionCounter {
	return &RejectionCounter{node: node, counted: wait.NewSignal()}
}

// Count counts one call. It does not block.
func (c *RejectionCounter) Count(caller, action string) {
	now := time.Now().UTC()
	c.add(Event{Time: now, Ended: now, Node: c.node, Caller: caller, Action: action, Outcome: Rejected, Count: 1})
}

func (c *RejectionCounter) add(e Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.counted.Raise()
	i := slices.IndexFunc(c.pending, func(held Event) bool { return held.Caller == e.Caller && held.Action == e.Action })
	if i < 0 && len(c.pending) <= maxRejections {
		if len(c.pending) == maxRejections {
			e.Caller, e.Action = "other callers", "other calls"
		}
		e.ID = rand.Text()
		c.pending = append(c.pending, e)
		return
	}
	if i < 0 {
		i = maxRejections
	}
	held := &c.pending[i]
	held.Count += e.Count
	if e.Time.Before(held.Time) {
		held.Time = e.Time
	}
	if e.Ended.After(held.Ended) {
		held.Ended = e.Ended
	}
}

// Run stores the counts until ctx ends, and once more then.
func (c *RejectionCounter) Run(ctx context.Context, r *Recorder) {
	for stopping := false; !stopping; {
		select {
		case <-c.counted:
			_ = wait.Sleep(ctx, firstRejectionDelay)
		case <-ctx.Done():
		}
		stopping = ctx.Err() != nil
		if !r.Active(ctx) {
			c.counted.Raise() // The counts are kept until it is.
		} else if err := c.flush(context.WithoutCancel(ctx), r.Log); err != nil {
			r.Logger.Warn("cannot add rejected credentials to the audit log", "error", err)
		}
		_ = wait.Sleep(ctx, rejectionInterval)
	}
}

// flush keeps the counts for the next time if it cannot store them.
func (c *RejectionCounter) flush(ctx context.Context, log Log) error {
	c.mu.Lock()
	events := c.pending
	c.pending = nil
	c.mu.Unlock()
	if len(events) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, putTimeout)
	defer cancel()
	err := log.addEvents(ctx, rejectedStream, events...)
	if err != nil {
		for _, e := range events {
			c.add(e)
		}
	}
	return err
}
