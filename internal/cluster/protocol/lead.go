package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Standings is a stream node's report of what it can reach: its disk, the object store and its logs' other replicas.
// Its peers' readiness, the moving of leads and the placing of replicas all follow it. It travels as JSON, as does HandOver.
type Standings struct {
	Replicas []Standing
	// DiskFailed says that writes to the node's log disk have failed or hung for several seconds.
	DiskFailed bool
	// StoreWait is for how long the node has been trying to read the object store without success, or zero.
	StoreWait time.Duration `json:",omitempty"`
}

// Standing describes a replica that serves, votes and can write its log.
type Standing struct {
	Shard   catalog.ShardID
	Term    uint64
	Leading bool
	// Led says that the replica hears from a leader, or is one.
	Led bool `json:",omitempty"`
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
