package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// ChallengeLife is how long a challenged call is waited for. No SDK sleeps for over 3 s before it resends.
const ChallengeLife = 10 * time.Second

// FirstBackoff is how long pymilvus sleeps after a call's first failure, and MaxBackoff is its longest sleep.
const FirstBackoff, MaxBackoff = 10 * time.Millisecond, 3 * time.Second

// Backoff returns how long pymilvus sleeps after a call's nth failure.
func Backoff(n int) time.Duration {
	sleep := FirstBackoff
	for ; n > 1 && sleep < MaxBackoff; n-- {
		sleep *= 3
	}
	return min(sleep, MaxBackoff)
}

// Challenge is the record of a call that was answered with an error that makes its SDK send it
// again. The next attempt may reach any gateway, so one gateway keeps the record for all of them.
// The identical calls of one pymilvus client cannot be told apart, and share a record.
type Challenge struct {
	// Answers counts the call's attempts that have been answered so.
	Answers int
	// The next attempt cannot arrive until Soonest after the answer.
	Soonest time.Duration
	// New says that the call has shown that it has had no attempt but those counted.
	// If Shared is set too, that has been shown only of one of several identical calls.
	// A record that is put with Shared alone is about its client, and TakeChallenge leaves it in place.
	New, Shared bool

	// FirstSent is the send time of the first attempt, in Unix milliseconds by the client's clock, or 0.
	FirstSent int64
	// FirstHeld and Elapsed are the times from that attempt's arrival to its answer, and to the last answer.
	// In the record of a schema mismatch, FirstHeld runs to the attempt's deadline instead.
	FirstHeld, Elapsed time.Duration

	// Reason, unless empty, is why the call cannot go ahead as it is: a conflict, or else an error with code Refusal.
	Reason  string
	Refusal failure.Code
	// Partial says that some shard may have applied its part. Twins is for the verdict SupersededTwins.
	Partial, Twins bool
	// PartialAttempt is the AskChallenge.Attempt that first made it Partial.
	PartialAttempt uint64
}

// ChallengeOp is an operation on the records of the identical calls of one client.
type ChallengeOp uint8

// The first two operations are for the Go and Node SDKs, and the others for pymilvus.
const (
	// PutChallenge records a call that is about to be answered.
	PutChallenge ChallengeOp = iota
	// TakeChallenge removes and returns the record of an attempt.
	TakeChallenge
	// NoteArrival counts an attempt and returns the record, if identical calls are being challenged.
	NoteArrival
	// NoteDeparture says that an attempt which was counted has ended without needing a ruling.
	NoteDeparture
	// AwaitRuling asks what is to become of an attempt that cannot go ahead. It is repeated while the ruling is Undecided.
	// With Challenge.New it records instead that a call which has passed is about to be sent back.
	AwaitRuling
	// Withdraw says that a gateway has given up an AwaitRuling, and answers the attempt by itself. A node of cluster version 36 ignores it.
	Withdraw
)

// AskChallenge carries a ChallengeOp.
type AskChallenge struct {
	Client, Request uint64 // hashes
	Op              ChallengeOp
	// Attempt is a random name for the attempt, which arrived Ago.
	Attempt uint64
	Ago     time.Duration
	// Challenge is the record to put, or else the one that the attempt would have if it were its call's first.
	Challenge Challenge
	// MaxHold bounds any wait for other threads' retries, beyond the short one that every call makes.
	MaxHold time.Duration
}

// Ruling says what is to become of a pymilvus attempt.
type Ruling uint8

// These are the rulings.
const (
	Undecided Ruling = iota
	SendBack         // answer it with a rate limit
	Pass             // a new call wants this write
	Stop             // no further round could show that
)

// ChallengeFound is the reply to an AskChallenge.
type ChallengeFound struct {
	Found     bool
	Challenge Challenge
	// Absence is at least the time from the answer to the arrival of the attempt.
	Absence time.Duration
	Ruling  Ruling
}
