package cluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A roll call finds out which nodes are running, through the object store alone. It works when etcd has
// lost its majority, and it tells a node that is cut off from the caller from one that has stopped.

const (
	openRollCalls = "roll-calls/open/"
	// rollCallWait lets every node look for open roll calls twice.
	rollCallWait = 2*pollEvery + 500*time.Millisecond
	// cutOffAfter is how long a look for roll calls keeps a node in contact, counted from its start.
	cutOffAfter = 8 * time.Second
)

func rollCallAnswers(id string) string { return "roll-calls/answers/" + id + "/" }

// CallRoll returns the nodes that run AnswerRollCalls and can reach the store. It takes a few seconds.
func CallRoll(ctx context.Context, store blob.Store) ([]meta.Member, error) {
	return callRoll(ctx, store, func() error { return wait.Sleep(ctx, rollCallWait) })
}

func callRoll(ctx context.Context, store blob.Store, awaitAnswers func() error) (present []meta.Member, err error) {
	id := rand.Text()
	defer closeRollCall(ctx, store, id)
	if err := store.Put(ctx, openRollCalls+id, []byte(id)); err != nil {
		return nil, err
	}
	if err := awaitAnswers(); err != nil {
		return nil, err
	}
	answers, err := store.List(ctx, rollCallAnswers(id))
	if err != nil {
		return nil, err
	}
	present = make([]meta.Member, len(answers))
	for i, answer := range answers {
		card, err := store.Get(ctx, answer.Name)
		if err == nil {
			err = json.Unmarshal(card, &present[i])
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", answer.Name, err)
		}
	}
	return present, nil
}

// closeRollCall deletes a roll call and its answers. What it leaves behind does no harm.
func closeRollCall(ctx context.Context, store blob.Store, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storePatience)
	defer cancel()
	_ = store.Delete(ctx, openRollCalls+id)
	answers, _ := store.List(ctx, rollCallAnswers(id))
	for _, answer := range answers {
		_ = store.Delete(ctx, answer.Name)
	}
}

// Contact is a lease that a node renews by listing the open roll calls and answering them all.
type Contact struct {
	began    time.Time
	renewing sync.Mutex   // held to change the fields below
	last     atomic.Int64 // as a time.Duration since began
	lapses   atomic.Uint64
}

// renew takes the start of a look that has just succeeded.
func (c *Contact) renew(start time.Duration) {
	c.renewing.Lock()
	defer c.renewing.Unlock()
	last := time.Duration(c.last.Load())
	if time.Since(c.began)-last >= cutOffAfter {
		c.lapses.Add(1)
	}
	c.last.Store(int64(max(last, start)))
}

// Lapses counts the times that the node has reached the store after being cut off. Each may hide a forced recovery.
// It rises before CutOff turns false.
func (n Node) Lapses() uint64 {
	if n.Contact == nil {
		return 0
	}
	return n.Contact.lapses.Load()
}

// NewContact returns the Contact of a node that has just read the store.
func NewContact() *Contact { return &Contact{began: time.Now()} }

// CutOff reports whether the node has lost the store, so that it may miss a forced recovery.
func (n Node) CutOff() bool { return n.CutOffWithin(0) }

// CutOffWithin reports whether the node is cut off, or will be after some time unless it reaches the store.
func (n Node) CutOffWithin(d time.Duration) bool {
	c := n.Contact
	if c == nil {
		return false
	}
	return time.Since(c.began)+d-time.Duration(c.last.Load()) >= cutOffAfter
}

// AnswerRollCalls answers for this node until ctx ends. Its looks overlap, so that a slow store renews the contact as often as a quick one.
func AnswerRollCalls(ctx context.Context, store blob.Store, self meta.Member, contact *Contact) {
	var answered atomic.Pointer[map[string]bool]
	answered.Store(new(map[string]bool))
	var looks errgroup.Group
	looks.SetLimit(int(cutOffAfter / pollEvery))
	for wait.Sleep(ctx, pollEvery) == nil {
		looks.TryGo(func() error {
			start := time.Since(contact.began)
			if open := answerRollCalls(ctx, store, self, *answered.Load()); open != nil {
				answered.Store(&open)
				contact.renew(start)
			}
			return nil
		})
	}
	_ = looks.Wait() // None returns an error.
}

// answerRollCalls answers the open roll calls that are not yet answered, and returns them all. It returns nil if any is left unanswered.
func answerRollCalls(ctx context.Context, store blob.Store, self meta.Member, before map[string]bool) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	open, err := store.List(ctx, openRollCalls)
	if err != nil {
		return nil
	}
	answered := map[string]bool{}
	for _, call := range open {
		id := path.Base(call.Name)
		answered[id] = true
		if before[id] {
			continue
		}
		card, _ := json.Marshal(self) // It cannot fail.
		err := store.Put(ctx, rollCallAnswers(id)+url.QueryEscape(string(self.Addr)), card)
		if err != nil && !errors.Is(err, blob.ErrExists) {
			return nil
		}
	}
	return answered
}
