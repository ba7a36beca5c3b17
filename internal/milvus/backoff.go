package milvus

import (
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

// When its connection breaks, pymilvus connects again and resends the write with a new send
// time. The request is then byte for byte what a new script would send. So every write on
// a new connection is suspected of being a retry, and is checked against all recent deletes.
// Nearly all pass. For one that does not, the gateway must find out which it is.
//
// The one thing that pymilvus carries from attempt to attempt is its backoff. It sleeps 10 ms
// before a call's first retry, and three times longer before each of the next, whether the cause
// was a broken connection or a rate limit. So the gateway answers with a rate limit, and times
// the next attempt. A new call returns after 10 ms. One that had already lost an attempt
// cannot return in less than 30 ms.
//
// Delay can only make a new call look like a retry, never the reverse. To allow for it the test
// is repeated, with three times the margin each time. test/sdk runs it against the real SDK.
const (
	firstBackoff, maxBackoff = 10 * time.Millisecond, 3 * time.Second
	// maxBackoffTests is how many of a call's sleeps are shorter than maxBackoff, less the one
	// that a retry has used. The last leaves a new call 1.6 s to spare.
	maxBackoffTests = 5
	// throttledLife is how long a throttled call is waited for.
	throttledLife = maxBackoff + 7*time.Second
)

// pythonBackoff returns how long pymilvus sleeps after a call's nth failure.
func pythonBackoff(n int) time.Duration {
	sleep := firstBackoff
	for ; n > 1 && sleep < maxBackoff; n-- {
		sleep *= 3
	}
	return min(sleep, maxBackoff)
}

// backoffTable remembers the pymilvus calls that were answered with a rate limit, and so will return.
type backoffTable struct {
	mu    sync.Mutex // guards calls
	calls boundedMap[throttledKey, throttledCall]
}

// throttledKey is the hash of a client's identifier, and that of its request.
type throttledKey struct{ client, content uint64 }

type throttledCall struct {
	earliest time.Time // when the first attempt that this gateway saw may have been sent
	answered time.Time // when the last one was answered
	answers  int       // how many have been answered with a rate limit
	suspect  bool      // there may have been an attempt before them
	conflict error     // why a shard stopped it as a suspect, if one did
}

func (t *backoffTable) take(key throttledKey, now time.Time) (throttledCall, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	call, ok := t.calls.take(key)
	return call, ok && now.Sub(call.answered) < throttledLife
}

func (t *backoffTable) put(key throttledKey, call throttledCall) {
	call.answered, call.answers = time.Now(), call.answers+1
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls.put(key, call)
}

// backoffTest follows one attempt by pymilvus.
type backoffTest struct {
	table   *backoffTable
	client  uint64
	suspect bool          // it came on a new connection, or after a refusal
	window  time.Duration // how long ago its call may have begun, if it is a retry

	key  throttledKey
	call throttledCall
}

// begin sets the attempt's guard from what is known of its call. It returns an error if the
// call is in conflict with a delete, and has still not shown that it is new.
func (b *backoffTest) begin(attempt *writeCall, content uint64) error {
	b.key = throttledKey{b.client, content}
	call, returned := b.table.take(b.key, attempt.arrived)
	if !returned {
		call = throttledCall{earliest: attempt.Earliest, suspect: b.suspect}
	}
	absence := attempt.arrived.Sub(call.answered)
	if returned && absence < pythonBackoff(call.answers+1) {
		call.suspect = false
	}
	b.call = call
	if call.suspect && call.conflict != nil {
		if call.answers >= maxBackoffTests || absence >= pythonBackoff(maxBackoffTests+1) {
			return errResent(call.conflict)
		}
		return b.throttle()
	}
	// After a conflict on one shard, the others may hold rows of this call that have been deleted since.
	attempt.Earliest, attempt.Strict = earlier(attempt.Earliest, call.earliest), attempt.Strict || call.conflict != nil
	if call.suspect {
		attempt.assumeResent(b.window)
	}
	return nil
}

// finish returns the reply to an attempt whose write ended with err.
func (b *backoffTest) finish(err error) error {
	switch {
	case b.call.suspect && errors.Is(err, snapshot.ErrSuperseded):
		b.call.conflict = err
		return b.throttle()
	case failure.CodeOf(err) == failure.Overloaded:
		b.table.put(b.key, b.call)
	case err != nil && failure.CodeOf(b.call.conflict) == failure.Unknown:
		return errResent(err)
	}
	return err
}

// throttle makes pymilvus sleep and resend. The reply still says whether any shard applied its part.
func (b *backoffTest) throttle() error {
	b.table.put(b.key, b.call)
	kind := failure.Overloaded
	if failure.CodeOf(b.call.conflict) == failure.Unknown {
		kind = failure.Unknown
	}
	err := kind.Errorf("this write may be a retry that would undo a recent change; send it again at once")
	return coded{err, milvusCodes[failure.Overloaded]}
}
