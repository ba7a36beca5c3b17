package milvus

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// filterRace is how long an attempt's race lasts. A retry is held for that and sdkretry.TransitJitter,
// which must leave time for one more write within the 150 ms that a delete is promised.
const filterRace = 60 * time.Millisecond

// filterAttempt is one attempt at a delete by filter whose caller may resend it.
//
// Invariant: a retry is not answered until it has recorded its end after the race of every earlier attempt.
// So an identical call that is answered during an attempt's race is another caller's, and need not stop it.
// See journal/api/overlapping-deletes-by-filter.md.
type filterAttempt struct {
	arrived, raceEnds time.Time
	fingerprint       uint64
	held              bool // it may be the retry of an attempt that relies on the invariant
	retriesHeld       bool // its own retries keep the invariant

	first  hlc.Timestamp // see Snapshot; set before done is closed
	done   chan struct{}
	cancel context.CancelFunc
}

// beginFilterAttempt asks for an attempt's first snapshot. The request runs beside the attempt, so that it delays no challenge.
func (s *server) beginFilterAttempt(ctx context.Context, c *collection, call *sdkretry.Age, options deleteOptions) *filterAttempt {
	a := &filterAttempt{arrived: call.Arrived, raceEnds: call.Arrived, fingerprint: call.Fingerprint, done: make(chan struct{})}
	race := filterRace
	if deadline, ok := ctx.Deadline(); ok { // The retry has the same timeout, and its hold must fit in that.
		race = min(race, deadline.Sub(call.Arrived)/3)
	}
	a.retriesHeld = !call.HadRetryID && s.gateway.Allows(compat.Fenced) // An older gateway holds none.
	// With a retry ID, no other caller's delete is identical, so there is no race.
	if !call.HadRetryID {
		a.raceEnds = call.Arrived.Add(race)
		isFirst := call.Marked || call.SDK == sdkretry.Go && call.Retries == 0
		a.held = !isFirst && options.UnchangedSince == 0 // That condition spares later rows by itself.
	}
	due := call.Arrived.Add(race)
	ctx, a.cancel = context.WithDeadline(ctx, due)
	go func() {
		defer close(a.done)
		at, err := s.gateway.Now(ctx, c.ID)
		if err == nil && time.Now().Before(due) {
			a.first = at
		}
	}()
	return a
}

// Snapshot implements ops.Race.
func (a *filterAttempt) Snapshot() hlc.Timestamp {
	<-a.done
	return a.first
}

// RetriesHeld implements ops.Race.
func (a *filterAttempt) RetriesHeld() bool { return a.retriesHeld }

// RetryEndsAfter implements ops.Race.
func (a *filterAttempt) RetryEndsAfter() time.Time {
	if a.Snapshot() == 0 { // Nothing shows which rows are newer than this attempt.
		return a.arrived
	}
	return a.raceEnds
}

func (a *filterAttempt) stop() {
	a.cancel()
	<-a.done
}

// outlastEarlierAttempts keeps the invariant, for an attempt that has succeeded. Its rows are gone, and only its reply waits.
func (s *server) outlastEarlierAttempts(ctx context.Context, c *collection, a *filterAttempt) error {
	if !a.held {
		return nil
	}
	err := wait.Sleep(ctx, time.Until(a.raceEnds.Add(sdkretry.TransitJitter)))
	if err == nil {
		ended := shardclient.Retry{Fingerprint: a.fingerprint, GuardFlags: protocol.GuardFlags{Began: a.Snapshot()}}
		// The write has no name, since the delete must not run again in a collection that has taken this one's.
		_, err = s.gateway.Write(gateway.Decoded(ctx, "", c.Collection), c.ID, gateway.Mutation{Confirm: true, Retry: ended})
	}
	if err == nil || errors.Is(err, gateway.ErrDropped) || errors.Is(err, shardclient.ErrDropped) {
		return nil
	}
	return failure.Unknown.Errorf("the matching rows were deleted, but an earlier attempt at this call may still be running: %v", err)
}
