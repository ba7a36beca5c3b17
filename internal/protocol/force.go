package protocol

import (
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/transport"
)

// Force asks a replica to carry on as the only member of a shard that cannot
// recover by itself. It travels as JSON. Acknowledged writes may be lost.
type Force struct{ Shard catalog.ShardID }

// Forced says what a Force may have given up.
type Forced struct {
	// Kept is the survivor's last log index. Later entries, acknowledged or not,
	// are gone. Those from Committed to Kept had an unknown outcome, and now apply.
	Kept, Committed uint64
	// Certain is a timestamp up to which no write was lost.
	Certain hlc.Timestamp
	// Fenced are the other members, which discard their logs and join afresh.
	Fenced []transport.Addr
}
