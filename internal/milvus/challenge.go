package milvus

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/wait"
)

// A write that would overwrite something newer if it were old is challenged: it is answered with
// an error after which its SDK sends it again by itself. An attempt whose caller has left never
// returns. One that does return shows whether its call had lost an attempt before:
//
//   - Go numbers its attempts.
//   - Node's attempts share an idempotency key, so it does not matter.
//   - pymilvus carries only its backoff from attempt to attempt. It sleeps 10 ms before a call's
//     first retry, and three times longer before each of the next, whether the cause was a broken
//     connection or a rate limit. Answered with a rate limit, a new call returns after 10 ms. One that
//     had already lost an attempt cannot return in less than 30 ms.
//
// Delay can only make a new pymilvus call look like a retry, never the reverse. To allow for it the
// challenge is repeated, with three times the margin each time. test/sdk runs it against the real SDKs.
const (
	firstBackoff, maxBackoff = protocol.FirstBackoff, 3 * time.Second
	// maxBackoffTests is how many of a call's sleeps are shorter than maxBackoff, less the one
	// that a retry has used. The last leaves a new call 1.6 s to spare.
	maxBackoffTests = 5
	// goBackoff is the Go SDK's shortest sleep.
	goBackoff = 180 * time.Millisecond
	// twinWait is how long after its answer a challenged retry that had lost one or two attempts
	// has returned. maxTwinWait is how long identical new calls may then take to show that they are new.
	twinWait, maxTwinWait = 110 * time.Millisecond, time.Second
)

// errResend is sent as the gRPC status Unavailable, after which the Go and Node SDKs resend a call.
var errResend = errors.New("outcome unknown: this write may have been delayed, and would undo a recent change; send it again")

// pythonBackoff returns how long pymilvus sleeps after a call's nth failure.
func pythonBackoff(n int) time.Duration {
	sleep := firstBackoff
	for ; n > 1 && sleep < maxBackoff; n-- {
		sleep *= 3
	}
	return min(sleep, maxBackoff)
}

// challengedRequests remembers which requests this gateway has challenged lately. It waits for the record
// of such a request before it tries the write, and for that of any other only if the write fails.
type challengedRequests struct {
	mu   sync.Mutex // guards last
	last boundedMap[[2]uint64, time.Time]
}

func (r *challengedRequests) add(client, request uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last.put([2]uint64{client, request}, time.Now())
}

func (r *challengedRequests) has(client, request uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, ok := r.last.get([2]uint64{client, request})
	return ok && time.Since(last) < protocol.ChallengeLife
}

func (c *writeCall) ask(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound {
	ask.Client, ask.Request = c.client.key, c.request
	return c.server.gateway.Challenge(ctx, ask)
}

// takeRecord starts to fetch the record of the challenge that this attempt may answer.
func (c *writeCall) takeRecord(ctx context.Context) {
	c.record = make(chan protocol.ChallengeFound, 1)
	g, record, arrived := c.server.gateway, c.record, c.arrived
	ask := protocol.AskChallenge{Client: c.client.key, Request: c.request, Take: true}
	go func() { // The gateway bounds the wait.
		ask.Ago = time.Since(arrived)
		record <- g.Challenge(context.WithoutCancel(ctx), ask)
	}()
}

// recall finds out, once, whether this attempt answers a challenge.
func (c *writeCall) recall(ctx context.Context) {
	if c.recalled || c.sdk == goSDK && c.retries == 0 {
		return
	}
	if c.record == nil {
		c.takeRecord(ctx)
	}
	found := <-c.record
	c.recalled, c.challenge, c.absence = true, found.Challenge, found.Absence
	if c.sdk == goSDK {
		c.challenge.New = found.Found && c.challenge.Answers == c.retries
	}
}

// sendBack records that the call is about to be answered with an error that makes its SDK resend it.
func (c *writeCall) sendBack(ctx context.Context) {
	next := c.challenge
	if next.Answers == 0 {
		first := c.Earliest
		if c.sendTime != 0 {
			next.FirstSent, first = c.sendTime.Time().UnixMilli(), c.arrived
		}
		next.FirstHeld = time.Since(first)
		next.Elapsed = next.FirstHeld
	} else {
		next.Elapsed += c.absence + time.Since(c.arrived)
	}
	next.Answers++
	switch c.sdk {
	case pythonSDK:
		next.Soonest, next.Deadline = pythonBackoff(next.Answers), pythonBackoff(next.Answers+1)
	case goSDK:
		next.Soonest = goBackoff
	case nodeSDK:
		next.Deadline = protocol.ChallengeLife
	}
	c.server.challenged.add(c.client.key, c.request)
	c.ask(ctx, protocol.AskChallenge{Put: &next})
}

// challengeAgain returns the reply to a call that has a reason not to go ahead, and has not shown that it is new.
func (c *writeCall) challengeAgain(ctx context.Context) error {
	tooLate := c.challenge.Answers >= maxBackoffTests || c.absence >= pythonBackoff(maxBackoffTests+1)
	if ctx.Err() != nil || c.sdk == pythonSDK && tooLate || c.sdk == goSDK && c.retries > 0 {
		c.stopped = c.challenge.Refusal == failure.Invalid
		return errResent(c.challenge.Reason)
	}
	c.sendBack(ctx)
	if c.sdk != pythonSDK {
		return errResend
	}
	err := failure.Unknown.Errorf("this write may be a retry, and is sent back so that pymilvus's backoff shows whether it is; "+
		"a call with _async=True or retry_on_rate_limit=False needs a retry ID instead: %s", c.challenge.Reason)
	return coded{err, milvusCodes[failure.Overloaded]}
}

// awaitTwins reports whether a pymilvus attempt that came back in time really is the call that was
// challenged. It could be an identical retry from another thread, and the challenged one then returns later.
func (c *writeCall) awaitTwins(ctx context.Context) bool {
	answered := c.arrived.Add(-c.absence)
	pause := time.Until(answered.Add(twinWait))
	for wait.Sleep(ctx, max(pause, 0)) == nil && time.Since(c.arrived) < maxTwinWait {
		if !c.ask(ctx, protocol.AskChallenge{Pending: true, Ago: time.Since(answered)}).Found {
			return true
		}
		pause = firstBackoff
	}
	return false
}

// firstSent returns when a challenged call was first sent, and whether it had been under way for longer
// than a race lasts when it was first answered. The challenge has measured a round trip, so a slow link
// is not taken for a slow clock, nor the reverse: this attempt was sent after the answer, and its
// send time and the first one's are by the same clock.
func (c *writeCall) firstSent() (sent time.Time, late bool) {
	first := &c.challenge
	arrived := c.arrived.Add(-c.absence - first.Elapsed)
	sent = arrived
	if first.FirstSent != 0 && c.sendTime != 0 {
		transit := min(c.client.possibleDelay, max(c.absence-first.Soonest, 0))
		sent = c.arrived.Add(-transit - c.sendTime.Time().Sub(time.UnixMilli(first.FirstSent)))
		sent = earlier(sent, arrived.Add(first.FirstHeld))
	}
	return sent, arrived.Add(first.FirstHeld).Sub(sent) > protocol.RaceWindow
}
