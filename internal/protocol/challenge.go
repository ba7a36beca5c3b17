package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/failure"
)

// ChallengeLife is how long a challenged call is waited for. No SDK sleeps for over 3 s before it resends.
const ChallengeLife = 10 * time.Second

// FirstBackoff is how long pymilvus sleeps after a call's first failure. Each later sleep is three times longer.
const FirstBackoff = 10 * time.Millisecond

// Challenge is the record of a call that was answered with an error that makes its SDK send it
// again. The next attempt may reach any gateway, so one gateway keeps the record for all of them.
type Challenge struct {
	// Answers counts the call's attempts that have been answered so.
	Answers int
	// The next attempt cannot arrive until Soonest after the answer. If it
	// arrives before Deadline, the call has had no attempt but those counted.
	Soonest, Deadline time.Duration
	// New says that the call has shown that.
	New bool

	// FirstSent is the send time of the first attempt, in Unix milliseconds by the client's clock, or 0.
	FirstSent int64
	// FirstHeld and Elapsed are the times from that attempt's arrival to its answer, and to the last answer.
	FirstHeld, Elapsed time.Duration

	// Reason, unless empty, is why the call cannot go ahead as it is: a conflict, or else an error with code Refusal.
	Reason  string
	Refusal failure.Code
	// Partial says that some shard may have applied its part. Twins is for the verdict SupersededTwins.
	Partial, Twins bool
}

// AskChallenge is one operation on the records of the identical calls of one client.
// Only one of Put, Take and Pending is set.
type AskChallenge struct {
	Client, Request uint64 // hashes
	// Put records a call that is about to be answered.
	Put *Challenge `json:",omitempty"`
	// Take removes and returns the record of an attempt that arrived Ago.
	Take bool
	// Pending asks whether any call that was seen in the last Ago has yet to show that it is new.
	Pending bool
	Ago     time.Duration
}

// ChallengeFound is the reply to an AskChallenge.
type ChallengeFound struct {
	Found     bool
	Challenge Challenge
	// Absence is at least the time from the answer to the arrival of the attempt.
	Absence time.Duration
}
