package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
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
	// Waited is at most how long ago the query arrived, if it has done other work first. It owes no delete
	// that was acknowledged since, so an older proof of the leases will do. It is not sent to another node.
	Waited time.Duration
}
