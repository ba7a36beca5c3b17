package cluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"sync/atomic"
	"time"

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
	// cutOffAfter is shorter than the two roll calls, and the wait between them, after which force-recover gives a node up.
	cutOffAfter = 2*rollCallWait + time.Second
	// promptLook is the longest that a look for roll calls may take. Slower ones are so far apart that they can miss one.
	promptLook = rollCallWait - pollEvery
	// absentFor is how long a node is cut off after it has failed to answer in time. By then its replicas have read their shards' records.
	absentFor = 20 * time.Second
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

// Contact knows when a node was last in a position to answer a roll call.
type Contact struct {
	began       time.Time
	last        atomic.Int64 // as a time.Duration since began
	absentUntil atomic.Int64 // likewise
}

// NewContact returns the Contact of a node that has just read the store.
func NewContact() *Contact { return &Contact{began: time.Now()} }

// CutOff reports whether the node has lost the store, so that force-recover may soon take it for gone.
// A lease in etcd does not show otherwise, since etcd may be cut off with it.
func (n Node) CutOff() bool { return n.CutOffWithin(0) }

// CutOffWithin reports whether the node is cut off, or will be after some time unless it reaches the store.
func (n Node) CutOffWithin(d time.Duration) bool {
	c := n.Contact
	if c == nil {
		return false
	}
	now := time.Since(c.began)
	return now+d-time.Duration(c.last.Load()) >= cutOffAfter || now < time.Duration(c.absentUntil.Load())
}

// AnswerRollCalls answers for this node until ctx ends.
func AnswerRollCalls(ctx context.Context, store blob.Store, self meta.Member, contact *Contact) {
	var answered map[string]bool
	for previous := time.Since(contact.began); wait.Sleep(ctx, pollEvery) == nil; {
		start := time.Since(contact.began)
		open := answerRollCalls(ctx, store, self, answered)
		if open == nil {
			continue
		}
		end := time.Since(contact.began)
		for id, done := range open {
			// A new roll call may have opened just after the previous look.
			if !done || !answered[id] && end-previous > rollCallWait {
				contact.absentUntil.Store(int64(end + absentFor))
			}
		}
		if end-start <= promptLook {
			contact.last.Store(int64(start))
		}
		answered, previous = open, start
	}
}

// answerRollCalls answers the open roll calls that are not yet answered, and returns those that now are. It returns nil if it cannot list them.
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
		if before[id] {
			answered[id] = true
			continue
		}
		card, _ := json.Marshal(self) // It cannot fail.
		err := store.Put(ctx, rollCallAnswers(id)+url.QueryEscape(string(self.Addr)), card)
		answered[id] = err == nil || errors.Is(err, blob.ErrExists)
	}
	return answered
}
