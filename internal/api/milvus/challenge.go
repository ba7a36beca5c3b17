package milvus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// A write that would overwrite something newer if it were old is challenged: it is answered with
// an error after which its SDK sends it again by itself. An attempt whose caller has left never
// returns. One that does return shows whether its call had lost an attempt before:
//
//   - Go numbers its attempts.
//   - Node's attempts share an idempotency key, so it does not matter.
//   - pymilvus and Java carry only their backoff from attempt to attempt. Each sleeps 10 ms before a call's
//     first retry, and three times longer before each of the next, whether the cause was a broken
//     connection or a rate limit. Sent back once, a new call returns after 10 ms. One that
//     had already lost an attempt cannot return in less than 30 ms.
//
// Delay can only make a new pymilvus call look like a retry, never the reverse. To allow for it the challenge is
// repeated, with three times the margin each time. Nothing says which thread an attempt comes from, so a client's
// identical calls are judged together (see gateway.ChallengeTable). test/sdk runs this against the real SDKs.

// goBackoff is the Go SDK's shortest sleep.
const goBackoff = 180 * time.Millisecond

// sendTimeRounding is the most by which the difference between two send times is wrong.
const sendTimeRounding = time.Millisecond

// errResend is sent as the gRPC status Unavailable, after which the Go and Node SDKs resend a call.
var errResend = errors.New("outcome unknown: this write may have been delayed, and would undo a recent change; send it again")

// errSentBack is sent as the gRPC status Aborted, after which pymilvus backs off and resends a call, even with retry_on_rate_limit=False.
// A Status would not do for a delete either. Behind some proxies AsyncMilvusClient passes for the synchronous client, and 3.0.2 does not report one.
var errSentBack = errors.New("outcome unknown: this write may be a retry, and is sent back so that the SDK's backoff shows whether it is")

// challengedRequests remembers which requests this gateway has challenged lately. It waits for the record
// of such a request before it tries the write, and for that of any other only if the write fails.
type challengedRequests struct {
	mu   sync.Mutex // guards last
	last bounded.Map[[2]uint64, time.Time]
}

func (r *challengedRequests) add(client, request uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last.Put([2]uint64{client, request}, time.Now())
}

func (r *challengedRequests) has(client, request uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, ok := r.last.Get([2]uint64{client, request})
	return ok && time.Since(last) < protocol.ChallengeLife
}

// asking returns an operation on the records of this attempt's call.
func (c *writeCall) asking(op protocol.ChallengeOp) protocol.AskChallenge {
	return protocol.AskChallenge{Client: c.Client.Key, Request: c.Request, Op: op, Attempt: c.attempt, Ago: time.Since(c.opened)}
}

// takeRecord starts to fetch the record of the challenge that this attempt may answer. The attempt must end with leave.
func (c *writeCall) takeRecord(ctx context.Context) {
	c.record, c.ended = make(chan protocol.ChallengeFound, 1), make(chan struct{})
	ask := c.asking(protocol.TakeChallenge)
	if c.SDK.BacksOff() {
		ask.Op = protocol.NoteArrival
	}
	go func() { // The gateway bounds each wait.
		ctx := context.WithoutCancel(ctx)
		ask.Ago = time.Since(c.opened)
		found := c.server.gateway.Challenge(ctx, ask)
		c.record <- found
		if ask.Op != protocol.NoteArrival || !found.Found {
			return
		}
		<-c.ended
		if !c.awaited {
			c.server.gateway.Challenge(ctx, c.asking(protocol.NoteDeparture))
		}
	}()
}

// leave ends the attempt, so that identical calls do not wait for it.
func (c *writeCall) leave() {
	if c.ended != nil && !c.left {
		c.left = true
		close(c.ended)
	}
}

// recall finds out, once, whether this attempt may answer a challenge.
func (c *writeCall) recall(ctx context.Context) {
	if c.recalled || c.SDK == sdkretry.Go && c.Retries == 0 {
		return
	}
	if c.record == nil {
		c.takeRecord(ctx)
	}
	found := <-c.record
	c.recalled, c.challenge, c.absence = true, found.Challenge, found.Absence+c.Arrived.Sub(c.opened)
	// Only a ruling shows that a pymilvus call is new.
	c.challenge.New = found.Found && (c.SDK == sdkretry.Node || c.SDK == sdkretry.Go && c.challenge.Answers == c.Retries)
}

// nextRecord returns the call's record as it would be if the attempt were sent back now.
func (c *writeCall) nextRecord() protocol.Challenge {
	next := c.challenge
	if next.Answers == 0 || c.SDK.BacksOff() && !next.New {
		first := c.Earliest
		next.FirstSent = 0
		if c.SendTime != 0 {
			next.FirstSent = c.SendTime.Time().UnixMilli()
			if !c.Stalled(time.Now()) {
				first = c.Arrived
			}
		}
		next.FirstHeld = time.Since(first)
		next.Elapsed = next.FirstHeld
	} else {
		next.Elapsed += c.absence + time.Since(c.Arrived)
	}
	next.Answers++
	return next
}

// challengeAgain returns the reply to a Go or Node call that has a conflict, and has not shown that it is new.
func (c *writeCall) challengeAgain(ctx context.Context) error {
	if ctx.Err() != nil || c.Retries > 0 {
		return c.stop()
	}
	if c.SDK == sdkretry.Node && c.Client.SentAgo+c.BelievedSlack() >= sdkretry.NodeRetrySpan {
		// The call may have failed by now, and another of its attempts that was held up would pass for the answer.
		c.challenge.Reason += fmt.Sprintf("; the request took over %v to arrive, or the client's clock was set back and it must connect again", sdkretry.NodeRetrySpan)
		return c.stop()
	}
	ask := c.asking(protocol.PutChallenge)
	ask.Challenge = c.nextRecord()
	ask.Challenge.Soonest = sdkretry.NodeBackoff // Another attempt that was held up beside this one is no answer.
	if c.SDK == sdkretry.Go {
		ask.Challenge.Soonest = goBackoff
	}
	c.server.challenged.add(c.Client.Key, c.Request)
	c.server.gateway.Challenge(ctx, ask)
	return errResend
}

// stop returns the reply to a call that cannot show that it is new.
func (c *writeCall) stop() error {
	c.stopped = c.challenge.Refusal == failure.Invalid
	return errResent(c.challenge.Reason)
}

// awaitRuling holds a pymilvus attempt until it and the identical ones have been judged. It is Undecided if the caller leaves.
func (c *writeCall) awaitRuling(ctx context.Context) protocol.Ruling {
	c.awaited = true
	c.server.challenged.add(c.Client.Key, c.Request)
	for ctx.Err() == nil {
		ask := c.asking(protocol.AwaitRuling)
		ask.Challenge = c.nextRecord()
		ask.MaxHold = protocol.ChallengeLife
		if deadline, ok := ctx.Deadline(); ok {
			ask.MaxHold = deadline.Sub(c.Arrived) / 2
		}
		found := c.server.gateway.Challenge(ctx, ask)
		if found.Ruling == protocol.Pass {
			found.Challenge.Reason, found.Challenge.Refusal = c.challenge.Reason, c.challenge.Refusal
			c.challenge, c.absence = found.Challenge, found.Absence+c.Arrived.Sub(c.opened)
		}
		if found.Ruling != protocol.Undecided {
			return found.Ruling
		}
	}
	return protocol.Undecided
}

// testBackoff returns the reply to a pymilvus call that has a reason not to go ahead, or nil once it has been shown to be new.
func (c *writeCall) testBackoff(ctx context.Context) error {
	switch c.awaitRuling(ctx) {
	case protocol.Pass:
		return nil
	case protocol.SendBack:
		if c.SDK == sdkretry.Java {
			return fmt.Errorf("%w; a client whose retries are off needs a retry ID instead: %.1000s", errSentBack, c.challenge.Reason)
		}
		if c.Takedown {
			return fmt.Errorf("%w; _async=True needs a retry ID, and so does AsyncMilvusClient unless a proxy passes on its user agent as user-agent or x-user-agent", errSentBack)
		}
		return fmt.Errorf("%w; a call with _async=True needs a retry ID instead: %.1000s", errSentBack, c.challenge.Reason)
	case protocol.Stop:
		c.challenge.Reason += "; if the call is new, it took too long to come back, and needs a smaller batch or a retry ID"
	}
	return c.stop()
}

// followOverload records that a pymilvus attempt is about to be answered with a real rate limit, which also lengthens its backoff.
func (c *writeCall) followOverload(ctx context.Context) {
	c.challenge.Reason, c.challenge.Twins = "", false
	if c.challenge.New || c.awaitRuling(ctx) == protocol.Pass {
		c.awaitRuling(ctx) // The record then says that the call is new.
	}
}

// firstSent returns when a challenged call was first sent, and whether it had been under way for longer
// than a race lasts when it was first answered. The challenge has measured a round trip, so a slow link
// is not taken for a slow clock, nor the reverse: this attempt was sent after the answer, and its
// send time and the first one's are by the same clock.
//
// This attempt may have taken longer to arrive than its send time shows. So only the round trip can
// date the call later than its first arrival, or than the start of a stall that it may have waited for.
// So can the reply to its own client's delete.
func (c *writeCall) firstSent() (sent time.Time, late bool) {
	first := &c.challenge
	arrived := c.Arrived.Add(-c.absence - first.Elapsed)
	sent = arrived
	if first.FirstSent != 0 && c.SendTime != 0 {
		latest := c.Arrived.Add(-c.SendTime.Time().Sub(time.UnixMilli(first.FirstSent)))
		if earliest := latest.Add(-max(c.absence-c.leastSleep(), 0) - sendTimeRounding); earliest.After(sent) {
			sent = earliest
		}
		transit := min(c.Client.PossibleDelay, max(c.absence-first.Soonest, 0))
		sent = earlier(earlier(sent, latest.Add(-transit)), arrived.Add(first.FirstHeld))
		if answered := c.afterOwnDelete(latest); answered.After(sent) {
			sent = answered
		}
	}
	return sent, arrived.Add(first.FirstHeld).Sub(sent) > protocol.RaceWindow
}

// leastSleep returns how long the SDK must have slept between the last answer and this attempt.
func (c *writeCall) leastSleep() time.Duration {
	if c.SDK.BacksOff() && !c.challenge.Shared && c.challenge.Answers > 1 {
		return protocol.Backoff(c.challenge.Answers)
	}
	return c.challenge.Soonest
}
