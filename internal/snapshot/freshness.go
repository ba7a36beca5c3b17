// Package snapshot is a gateway's side of a collection's logs: it sends writes
// to them, follows their feeds, and chooses the timestamp at which each query reads.
//
// Invariant: no level ever answers early. A snapshot is handed out only when
// every shard's feed is gapless through it, and it is as fresh as was asked.
package snapshot

import (
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
)

// Level is a consistency level.
type Level uint8

// The levels.
const (
	Strong     Level = iota // reflects every write acknowledged before the query arrived
	Session                 // is within DefaultBound, and at or past Token
	Bounded                 // is within Bound
	Eventually              // is the newest that the gateway has
)

// DefaultBound is the staleness that Bounded allows unless told otherwise. Up
// to this bound, no acknowledged delete is ever missed.
const DefaultBound = 2 * time.Second

// Freshness is what a query asks of its snapshot.
type Freshness struct {
	Level Level
	Bound time.Duration // for Bounded
	Token hlc.Timestamp // at any level, the least timestamp that will do
}

// Retry is what a client says about a write that it may send more than once.
type Retry struct {
	// ID, unless zero, makes every write that bears it apply once at most on each
	// shard. No attempt applies after Expiry.
	ID     [16]byte
	Expiry hlc.Timestamp
	// Sent, unless zero, is when a stock client says that it first sent the write.
	Sent hlc.Timestamp
}
