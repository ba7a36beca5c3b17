package protocol

import (
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/transport"
)

// Standing describes a replica that serves and votes. It travels as JSON, as does HandOver.
type Standing struct {
	Shard   catalog.ShardID
	Term    uint64
	Leading bool
}

// HandOver asks the leader of Term to pass the lead to To, if that costs next to nothing.
type HandOver struct {
	Shard catalog.ShardID
	Term  uint64
	To    transport.Addr
}
