package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The messages in this file are rare, so they travel as JSON, through Ask and Answer.

// AskBacklog asks any replica of a shard what it has applied above After.
type AskBacklog struct {
	Shard catalog.ShardID
	After hlc.Timestamp
	// Budget is how many bytes the asker would like one seal to hold.
	Budget int
	// NetLimit, unless 0, asks for Backlog.NetBytes, which need not be counted beyond it.
	NetLimit int
	// InsertLimit, unless 0, is how many bytes of inserts the shard should take in a second, for the next few seconds.
	InsertLimit int
	// Wait is how long to hold the answer back while the shard is quiet.
	Wait time.Duration `json:",omitempty"`
}

// Backlog describes a shard's writes above some frontier.
type Backlog struct {
	Leader  transport.Addr // as far as this replica knows
	Newest  hlc.Timestamp  // of any applied entry, a tick too
	Changes int            // rows written and keys deleted, and one for each write of neither
	Bytes   int
	// NetBytes is at least the size of one seal of all the writes, which leaves out the rows
	// that later ones have deleted or replaced. If that is over NetLimit, it is just Bytes.
	NetBytes int
	// Marks has the timestamp of the write that completes each successive part of the Budget,
	// of which there are MarksPerBudget. From them one answer can be divided into several seals.
	Marks []hlc.Timestamp
	// Crowded says that the replica would soon have to refuse inserts if its log were not trimmed.
	Crowded bool
	// Quiet says that this replica leads a shard that has quiesced.
	Quiet bool `json:",omitempty"`
	// Sealer, unless empty, is a follower to ask for seals first, since the leader's node has more to send. It needs compat.Retained.
	Sealer transport.Addr `json:",omitempty"`
}

// MarksPerBudget is how finely a Backlog is marked. It has marks for maxMarkedBudgets at most.
const MarksPerBudget, maxMarkedBudgets = 4, 16

// Add counts the bytes of the next write, for an asker with that budget.
func (b *Backlog) Add(at hlc.Timestamp, bytes, budget int) {
	b.Bytes += bytes
	for budget > 0 && len(b.Marks) < min(b.Bytes*MarksPerBudget/budget, MarksPerBudget*maxMarkedBudgets) {
		b.Marks = append(b.Marks, at)
	}
}

// Seal asks any replica of a shard to store the net effect of its writes in
// (After, Through] as File. A leader that has not reached Through ticks up to it;
// a follower waits a moment and then fails with failure.NotServed.
type Seal struct {
	Shard          catalog.ShardID
	After, Through hlc.Timestamp
	File           string
	// Ticket, unless empty, asks the replica to offer File before it is stored. See SealOfferMethod.
	Ticket string `json:",omitempty"`
	// Segment, unless empty, asks for the writes themselves too, as a log segment of that name. See ArchivingSealMethod.
	Segment string `json:",omitempty"`
}

// SealStored is the reply to a Seal that has a Segment.
type SealStored struct {
	// NoRoomForSegment says that the store took all but the log segment, which must not hold up deletes.
	NoRoomForSegment bool `json:",omitempty"`
}

// Prepare asks a query node to be ready to serve a view.
type Prepare struct {
	// The view lists only that node's regions, and only the recent deltas. A region that
	// needs older ones gets them from a published view.
	view.View
	// Couriers are the index nodes to ask for new deltas, in order, before the store.
	Couriers []transport.Addr
	// Uploading has the new deltas that the store may not have yet. One that cannot be found is not damaged.
	Uploading []string `json:",omitempty"`
}

// Prepared says that a query node can serve all its regions of a view.
type Prepared struct {
	Regions []RegionState
	// Damaged has the bad files that the node has met in the store since its last answer. They
	// may be why it lacks the view's other regions.
	Damaged []string `json:",omitempty"`
	// Steps counts the base files that the node has loaded, and the deltas applied.
	Steps uint64
	// Images has the regions, rising, that the node can load from its own disk, having just restarted.
	Images []view.RegionID `json:",omitempty"`
	// LowMemory says that the node's machine has little room for more regions.
	LowMemory bool
	// SpareMemory is how many more bytes the machine could take before that, or 0 if that is unknown.
	SpareMemory int64 `json:",omitempty"`
	// Failure is why the node has lately failed to load a region or apply a delta, if it lacks some of the view.
	Failure string `json:",omitempty"`
	// Busy says that the node's processors have no time to spare.
	Busy bool `json:",omitempty"`
}

// RegionState is what a query node knows of a region and a view does not.
type RegionState struct {
	ID         view.RegionID
	Live, Dead int
	Digest     uint32 // of the live rows, in any order
	Probes     uint64 // cells of it scanned on this node so far
}

// Upkeep asks the coordinator to do some work now, and how far it has got.
// Asking again is harmless.
type Upkeep struct {
	Collection catalog.ID
	// Seal asks that the frontier pass every write at or below it.
	Seal hlc.Timestamp
	// Compact asks also that rows deleted at or below it be dropped from their files.
	Compact hlc.Timestamp
	// Damaged asks that these files be replaced, if the newest view names them.
	Damaged []string `json:",omitempty"`
}

// UpkeepState says whether a published view satisfies an Upkeep.
type UpkeepState struct {
	Sealed, Compacted bool
	// PendingRows counts the rows of the regions that will be compacted even if nothing more is written.
	PendingRows int
	// OverdueRows leaves out the routine compactions of a collection that is being written steadily.
	OverdueRows int
	SealsLate   bool
	// Import is that of the last bulk import that this coordinator has worked on, if any.
	Import *ImportProgress `json:",omitempty"`
}
