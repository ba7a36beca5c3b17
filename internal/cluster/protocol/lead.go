package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Standings describes a stream node. It travels as JSON, as does HandOver.
type Standings struct {
	Replicas []Standing
	// DiskFailed says that writes to the node's log disk have failed or hung for several seconds.
	DiskFailed bool
}

// Standing describes a replica that serves, votes and can write its log.
type Standing struct {
	Shard   catalog.ShardID
	Term    uint64
	Leading bool
	// Voters are the log's voting members, if this replica leads. They can differ from the catalog's.
	Voters []transport.Addr `json:",omitempty"`
	// Unreachable are those of the catalog's members that do not answer this replica's pings, if it leads.
	Unreachable []transport.Addr `json:",omitempty"`
}

// HandOver asks the leader of Term to pass the lead to To, if that costs next to nothing.
type HandOver struct {
	Shard catalog.ShardID
	Term  uint64
	To    transport.Addr
}
