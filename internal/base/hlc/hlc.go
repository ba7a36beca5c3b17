// Package hlc defines the hybrid logical timestamps that order a shard's log.
package hlc

import (
	"fmt"
	"math"
	"time"
)

// Timestamp is Unix milliseconds shifted left by 18 bits, plus a counter.
// The layout is Milvus's, so stock clients can read it.
type Timestamp uint64

const counterBits = 18

// Max is later than every timestamp that a log can hold.
const Max Timestamp = math.MaxUint64

// At returns the first timestamp of t's millisecond.
func At(t time.Time) Timestamp { return Timestamp(t.UnixMilli()) << counterBits }

// Next returns the timestamp to use after t. It follows the wall clock when it
// can, and is greater than t whatever that clock says.
func (t Timestamp) Next(wall time.Time) Timestamp { return max(t+1, At(wall)) }

// Add returns t moved by the whole milliseconds of d.
func (t Timestamp) Add(d time.Duration) Timestamp {
	return t + Timestamp(d.Milliseconds()<<counterBits)
}

// Time returns the wall-clock part of t.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t >> counterBits)) }

// String shows t as milliseconds and counter.
func (t Timestamp) String() string {
	return fmt.Sprintf("%d.%d", uint64(t>>counterBits), uint64(t&(1<<counterBits-1)))
}
