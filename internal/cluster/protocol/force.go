package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// These are the messages of "tidewater force-recover". They travel as JSON.

// AskInspection asks a replica what it holds, once it has taken note of its shard's latest record.
type AskInspection struct {
	catalog.ShardID
	Record raftlog.Record
}

// Inspection is what one replica of a shard holds.
type Inspection struct {
	Log raftlog.Report
	// Certain is the time of the last entry that it knows to have committed. It holds every
	// write up to then. Newest is the time of its last entry.
	Certain, Newest hlc.Timestamp
	// Unconfirmed are the times of its writes after Certain, in order.
	Unconfirmed []hlc.Timestamp
}

// Resume asks a replica to stop waiting for the Missing members.
type Resume struct {
	Shard   catalog.ShardID
	Missing []transport.Addr
}

// Force asks a replica to carry on as the only member of a shard. Acknowledged writes may be lost.
type Force struct {
	Shard catalog.ShardID
	// Inspected is the report that the decision rests on. The replica refuses if its log has changed since.
	Inspected raftlog.Report
	LogEpoch  uint64
	// After is at or after every timestamp that the old log is known to have issued.
	After hlc.Timestamp
	// Sealed, unless zero, is a frontier that the log may not have reached. The writes up to it
	// are in a published view, and the shard must no longer answer for them.
	Sealed hlc.Timestamp
	// Deletes were committed by the old log and are missing from this replica. They are applied again.
	Deletes []schema.Key
	// Bans are the bans and lifts of those writes. They too are applied again.
	Bans []ban.Record
	// Epoch, unless zero, is the collection's since it has had this catalog.Force. The new log begins with it.
	Epoch catalog.Epoch `json:",omitempty"`
}

// AskMirror asks a gateway what it has seen of a shard's writes after some time.
type AskMirror struct {
	Shard catalog.ShardID
	After hlc.Timestamp
}

// Mirror describes a gateway's copy of a shard's committed writes.
type Mirror struct {
	LogEpoch uint64
	// HasLeader says that a leader has answered the gateway within the length of a lease.
	HasLeader bool
	// Writes is complete through Newest. Issued, unless zero, is a timestamp that the log has given some write, perhaps a later one.
	Newest, Issued hlc.Timestamp
	Writes         []MirroredWrite
}

// MirroredWrite is a committed write, without its rows.
type MirroredWrite struct {
	Time    hlc.Timestamp
	Rows    int
	Deletes []schema.Key
	Bans    []ban.Record
	// Written has the rows' keys, but only in SupersededWrites.
	Written []schema.Key `json:",omitempty"`
	// Audit is that of the deletes, likewise. No log has one before compat.Audited.
	Audit audit.Cause `json:",omitempty"`
}
