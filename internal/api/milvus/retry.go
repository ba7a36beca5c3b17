package milvus

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A resent or late write must not undo a later one. The shards decide whether it would (see
// protocol.Guard), and package sdkretry says how old each attempt may be. A write takes three steps:
//
//  1. The write is tried under the worst that its metadata allows. Nearly every write applies here.
//  2. If it conflicts with something newer, its caller must show that it is still waiting, and that
//     the call is no retry. A stock SDK is challenged (see challenge.go). Any other caller is given
//     a moment to hang up.
//  3. The write is then tried under what is left in doubt. A call of an unknown SDK may still be a
//     retry, so its conflict stands, and the error asks for a retry ID.
//
// journal/api/what-clients-send.md has the evidence that each client gives.

// closeWait is how soon the end of a connection follows a request that a proxy has held, if its client has given up.
const closeWait = 25 * time.Millisecond

// writeCall is one attempt at an insert, upsert or delete, with what is known of its past.
type writeCall struct {
	sdkretry.Age
	server *server
	opened time.Time // when it began to arrive, and so had ended any sleep

	attempt uint64 // see protocol.AskChallenge
	*progress
	// stopped says that the call was ended as a retry that conflicts with something newer.
	stopped bool
	// target and keys are those of an insert, or of a delete that has applied, if it names its keys. See ownDeletes.
	target *collection
	keys   []schema.Key
}

// progress is how far an attempt has got. It goes on from there if a change of definition has it decoded again.
type progress struct {
	record    chan protocol.ChallengeFound // see takeRecord
	ended     chan struct{}                // see leave
	left      bool
	recalled  bool // challenge has been looked up
	awaited   bool // a ruling has been asked for
	passed    bool // it is through the second step
	challenge protocol.Challenge
	absence   time.Duration       // from the last answer until arrived
	deleted   int64               // the rows that a delete by filter has removed
	deletedIn *catalog.Collection // where it last ran

	// These are for settle.
	mayBeRetry bool // see sdkretry.Age.MayBeRetry
	onRecord   bool // the logs have a record of an identical call, or cannot say
}

// countDeleted adds to the rows that a delete by filter has removed from def, and returns their number.
// Those of the name's last holder count only if it forwarded their deletes.
func (p *progress) countDeleted(def *catalog.Collection, rows int64) int64 {
	if last := p.deletedIn; last != nil && last.ID != def.ID && last.Naming.Successor != def.ID {
		p.deleted = 0
	}
	p.deleted, p.deletedIn = p.deleted+rows, def
	return p.deleted
}

// decodesAgain reports whether an attempt goes on under another definition after an error.
func decodesAgain(err error) bool {
	return errors.Is(err, gateway.ErrNameMoved) || errors.Is(err, gateway.ErrDecodeAgain)
}

// beginWrite dates an attempt that has just arrived.
func (s *server) beginWrite(ctx context.Context) (writeCall, error) {
	age, err := s.date(ctx)
	if s.gateway.Allows(compat.Stamped) {
		age.Sending = age.HashSending()
	}
	call := writeCall{Age: age, server: s, opened: age.Arrived, attempt: rand.Uint64(), progress: &progress{mayBeRetry: age.MayBeRetry(ctx)}}
	if c := callOf(ctx); c != nil {
		c.write = call.progress
	}
	if c := ops.From(ctx); c != nil && !c.Opened.IsZero() {
		call.opened = c.Opened
	}
	return call, err
}

// nameOf returns the shardclient.Retry.Name of an attempt's first step. An unkeyed call may make several writes, so it has none.
func (c *writeCall) nameOf(attempt uint64) (name [16]byte) {
	if (c.SDK.BacksOff() || c.WorstCase().Late) && !c.Unkeyed {
		binary.LittleEndian.PutUint64(name[:], attempt)
		binary.LittleEndian.PutUint64(name[8:], c.Request)
	}
	return name
}

// submit takes a write through the three steps, and returns the error to report. It calls write with each guard.
func (c *writeCall) submit(ctx context.Context, write func(shardclient.Retry) error) error {
	if expired := c.server.stickyIDs.Bind(&c.Age); expired {
		return errResent("its retry ID has expired; this SDK sends its last retry ID with every call, so a new call needs a new one")
	}
	err := c.takeSteps(ctx, write)
	if err == nil {
		c.server.stickyIDs.Applied(&c.Age)
	}
	if !decodesAgain(err) {
		c.leave()
	}
	return err
}

func (c *writeCall) takeSteps(ctx context.Context, write func(shardclient.Retry) error) error {
	if c.passed {
		return c.writeVerified(ctx, write)
	}
	if c.SDK.AnswersChallenges() && c.server.challenged.has(c.Client.Key, c.Request) {
		c.recall(ctx)
	} else if !c.MayBeResentSince.IsZero() && c.record == nil {
		c.takeRecord(ctx) // even if the write applies, or a later call would inherit the record
	}
	if c.challenge.Reason == "" {
		first := c.WorstCase()
		first.Name = c.nameOf(c.attempt)
		err := write(first)
		if !errors.Is(err, shardclient.ErrSuperseded) {
			return c.testRefusal(ctx, err)
		}
		if errors.Is(err, shardclient.ErrCopied) {
			return c.refuseCopy()
		}
		if c.SDK.AnswersChallenges() {
			c.recall(ctx)
		}
		c.carryStall(ctx, err)
		c.challenge.Reason, c.challenge.Refusal = err.Error(), failure.Invalid
		if !c.challenge.Partial && failure.CodeOf(err) == failure.Unknown {
			c.challenge.Partial, c.challenge.PartialAttempt = true, c.attempt
		}
		c.challenge.Twins = errors.Is(err, shardclient.ErrTwins)
	}
	if err := c.verify(ctx); err != nil {
		return err
	}
	c.passed = true
	return c.writeVerified(ctx, write)
}

// writeVerified is the third step.
func (c *writeCall) writeVerified(ctx context.Context, write func(shardclient.Retry) error) error {
	if c.StickyID != 0 {
		// The SDK did not resend it, but its caller may have, under an ID that promises one effect.
		c.ResentSince, c.RepeatsOnly = c.Arrived, true
	}
	err := write(c.verified())
	if errors.Is(err, shardclient.ErrCopied) {
		return c.refuseCopy()
	}
	c.stopped = errors.Is(err, shardclient.ErrSuperseded) && (!c.ResentSince.IsZero() || c.Unique)
	switch {
	case c.stopped && c.StickyID != 0:
		err = fmt.Errorf("this SDK sends its last retry ID with every call, so a new call that repeats an earlier one needs a new retry ID: %w", err)
	case c.stopped && c.RepeatsOnly:
		err = fmt.Errorf("a new call that repeats an earlier one needs a retry ID, or the metadata \"%s: true\": %w", firstattempt.Header, err)
	case c.stopped && c.SDK == sdkretry.Unknown:
		err = fmt.Errorf("a new call of this kind looks like a retry, and needs a retry ID that says when it was made: %w", err)
	}
	if c.stopped {
		return errResent(err.Error())
	}
	c.challenge.Reason = ""
	return c.testRefusal(ctx, err)
}

// refuseCopy returns the reply to a copy of an attempt that has applied. Its client saw no failure, and would pass a challenge.
func (c *writeCall) refuseCopy() error {
	c.stopped = true
	return errResent("the same client has sent the same write with the same send time, as when a proxy resends it; " +
		"if the call is new, make it again")
}

// verify is the second step. It returns the reply to the attempt, or nil if the write may go on.
func (c *writeCall) verify(ctx context.Context) error {
	switch {
	case !c.SDK.AnswersChallenges() || c.Waiting:
		if c.TimedOut || wait.Sleep(ctx, closeWait) != nil {
			return errResent(c.challenge.Reason)
		}
	case c.SDK.BacksOff():
		if err := c.testBackoff(ctx); err != nil {
			return err
		}
	case !c.challenge.New:
		return c.challengeAgain(ctx)
	}
	if c.challenge.Refusal == failure.Invalid {
		return nil
	}
	return c.challenge.Refusal.With(c.challenge.Reason)
}

// verified returns the guard of the third step.
func (c *writeCall) verified() shardclient.Retry {
	retry := c.Retry
	// A part that has applied must not apply again over a later change.
	retry.New = !c.challenge.Partial && c.ResentSince.IsZero()
	if c.challenge.Partial && c.challenge.PartialAttempt == c.attempt { // The shards that have applied their parts then say so.
		retry.Name = c.nameOf(c.attempt)
	}
	if !c.SDK.BacksOff() && c.SDK != sdkretry.Go {
		if slack := c.BelievedSlack(); slack > sdkretry.TransitJitter {
			// These attempts measure no round trip, so requests that have become late may have been held
			// up, and the takedown wins. Only a clock that was set back makes them later than any retry.
			retry.Earliest = retry.Earliest.Add(-slack)
		}
		if c.challenge.Answers > 0 {
			// Its send time dates it late by its client's quickest transit, so it may have waited for more of a stall than that shows.
			unseen := retry.Earliest.Sub(c.Arrived.Add(-c.absence - c.challenge.Elapsed))
			retry.Earliest = retry.Earliest.Add(-min(max(unseen, 0), protocol.RaceWindow))
		}
		return retry
	}
	sent, late := c.firstSent()
	if c.HasOldID() { // Its retry ID dates the call too, and the application may itself have repeated that.
		retry.Earliest = earlier(retry.Earliest, sent)
		return retry
	}
	retry.Earliest, retry.Sent, retry.Strict = sent, 0, false
	if c.challenge.Partial && !c.challenge.Shared && c.Arrived.Sub(sent) <= protocol.RaceWindow {
		// The shards that have applied their parts then say so, whatever has changed since. A later
		// attempt might be another call's, which must not pass for applied.
		retry.Name = c.nameOf(c.challenge.PartialAttempt)
	}
	if raceEnded := sent.Add(protocol.RaceWindow); !late && !c.challenge.Partial && time.Until(raceEnded) < closeWait {
		// Only the challenge has held it up, so the deletes that it was racing do not stop it.
		retry.Earliest, retry.Strict = earlier(raceEnded, time.Now()), true
	}
	return retry
}

// testRefusal has a pymilvus or Java call that ended with err show whether it is new, if its outcome depends on that. It returns the attempt's error.
func (c *writeCall) testRefusal(ctx context.Context, err error) error {
	_, changed := errors.AsType[*changedError](err) // Some of the write may have applied, so it must not be sent back.
	if changed || decodesAgain(err) || !dependsOnTiming(err) || !c.SDK.BacksOff() || ctx.Err() != nil {
		return err
	}
	c.recall(ctx)
	if failure.CodeOf(err) == failure.Overloaded {
		c.followOverload(ctx)
	} else if !c.challenge.New {
		c.challenge.Reason, c.challenge.Refusal = err.Error(), failure.CodeOf(err)
		return cmp.Or(c.testBackoff(ctx), err)
	}
	return err
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
