package milvus

import (
	"errors"
	"slices"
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
	// maxIdenticalCalls is how many are waited for at once. Any more are taken for retries.
	maxIdenticalCalls = 64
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
	mu sync.Mutex // guards the maps
	// Threads that share a client can make identical calls at once, so a key may have several.
	calls boundedMap[throttledKey, []throttledCall]
	// latest holds the last write of each client.
	latest boundedMap[uint64, latestWrite]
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

// due returns the earliest time at which the call can return.
func (c throttledCall) due() time.Time { return c.answered.Add(pythonBackoff(c.answers)) }

// dueIfResent returns the earliest time at which it can return if it had already lost an attempt.
func (c throttledCall) dueIfResent() time.Time { return c.answered.Add(pythonBackoff(c.answers + 1)) }

type latestWrite struct {
	content  uint64
	earliest time.Time
}

// take returns the throttled call of which an attempt that arrives now is the next, and clears
// it of suspicion if it is back in time. Among identical calls the attempt is matched with the one
// whose time ran out first, since a retry could otherwise pass for a call that was answered later.
func (t *backoffTable) take(key throttledKey, now time.Time) (throttledCall, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	calls, _ := t.calls.take(key)
	calls = slices.DeleteFunc(calls, func(c throttledCall) bool { return now.Sub(c.answered) >= throttledLife })
	slices.SortFunc(calls, func(a, b throttledCall) int { return a.dueIfResent().Compare(b.dueIfResent()) })
	i := slices.IndexFunc(calls, func(c throttledCall) bool { return !now.Before(c.due()) })
	var call throttledCall
	if i >= 0 {
		call = calls[i]
		calls = slices.Delete(calls, i, i+1)
	}
	if call.suspect && now.Before(call.dueIfResent()) {
		// Somebody wants this very write now, so the identical calls that were made with it may apply too.
		call.suspect = false
		calls = slices.DeleteFunc(calls, func(c throttledCall) bool { return c.answers > call.answers+1 })
		for i := range calls {
			calls[i].suspect = false
		}
	}
	if len(calls) > 0 {
		t.calls.put(key, calls)
	}
	return call, i >= 0
}

func (t *backoffTable) put(key throttledKey, call throttledCall) {
	call.answered, call.answers = time.Now(), call.answers+1
	t.mu.Lock()
	defer t.mu.Unlock()
	calls, _ := t.calls.take(key)
	t.calls.put(key, append(calls[:min(len(calls), maxIdenticalCalls-1)], call))
}

// swapLatest records a client's write, and returns the one before it.
func (t *backoffTable) swapLatest(client uint64, w latestWrite) latestWrite {
	t.mu.Lock()
	defer t.mu.Unlock()
	previous, _ := t.latest.take(client)
	t.latest.put(client, w)
	return previous
}

// backoffTest follows one attempt by pymilvus.
type backoffTest struct {
	table     *backoffTable
	client    uint64
	maxWindow time.Duration // for how long pymilvus may go on retrying the call
	suspect   bool          // the call may have had an attempt that this gateway did not answer
	window    time.Duration // how long ago that may have been sent

	key  throttledKey
	call throttledCall
}

// suspectFor records a reason to think that the call may have begun some time ago.
func (b *backoffTest) suspectFor(d time.Duration) {
	b.suspect, b.window = true, max(b.window, min(d, b.maxWindow))
}

// begin sets the attempt's guard from what is known of its call. It returns an error if the
// call is in conflict with a delete, and has still not shown that it is new.
func (b *backoffTest) begin(attempt *writeCall, kind writeKind, content uint64) error {
	b.key = throttledKey{b.client, content}
	call, returned := b.table.take(b.key, attempt.arrived)
	if returned {
		b.window = b.maxWindow
	} else {
		// After a proxy has reset one call, pymilvus resends it on the same connection. Only inserts with
		// keys are suspected of that. Loaders repeat a batch with auto IDs on purpose, and a repeated
		// takedown must apply even if its client does not answer a rate limit.
		previous := b.table.swapLatest(b.client, latestWrite{content, attempt.Earliest})
		if previous.content == content && kind == keyedInsert {
			b.suspectFor(attempt.arrived.Sub(previous.earliest))
		}
		call = throttledCall{earliest: attempt.Earliest, suspect: b.suspect}
	}
	b.call = call
	if call.suspect && call.conflict != nil {
		if call.answers >= maxBackoffTests || attempt.arrived.Sub(call.answered) >= pythonBackoff(maxBackoffTests+1) {
			b.table.swapLatest(b.client, latestWrite{}) // The call ends here, so its next repetition is a new one.
			return errResent(call.conflict)
		}
		return b.throttle()
	}
	attempt.Earliest = earlier(attempt.Earliest, call.earliest)
	if failure.CodeOf(call.conflict) == failure.Unknown {
		// Some shards took their rows before another found the conflict, and those may have been deleted since.
		attempt.Strict = true
	}
	if call.suspect {
		attempt.assumeResent(b.window)
		attempt.CheckFirst = true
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
