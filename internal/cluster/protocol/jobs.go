package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Job is what every job for an index node states. A job writes only to
// the object store, and changes nothing until a view names its files.
type Job struct {
	Dim       int
	Precision schema.Precision `json:",omitempty"`
	Metric    vector.Metric
	CellRows  int // the mean size of a new cell
	// A new region has at most about RegionRows rows, and RegionBytes bytes of keys, vectors and fields.
	RegionRows, RegionBytes int
	// Prefix begins the name of each file that this attempt writes.
	Prefix string
	// Offer asks the node to serve those files from its memory for a while.
	Offer bool
	// OfferBriefly asks for that only for the few seconds in which seal jobs and query nodes need them.
	OfferBriefly bool
	// Uploading is as in Prepare.
	Uploading []string `json:",omitempty"`
}

// Common returns the part that every kind of job has.
func (j *Job) Common() *Job { return j }

// SealJob asks for the delta of (After, Through]. It routes to Regions both the
// rows in the shards' seal files and those left behind by compactions.
type SealJob struct {
	Job
	After, Through hlc.Timestamp
	Seals          []string      // one for each shard
	Regions        []view.Region // of the next view: with compactions' outputs, not their inputs
	// Remnants are the compactions' Compacted.Remnant, and Deltas reach from
	// their bases to After, or towards it: Earlier are the seal files of the rest
	// of the way, whose deltas are still being made and add nothing to a remnant.
	Remnants []view.Region
	Deltas   []view.Delta
	Earlier  []string
	// Holders has the stream node that offers each of some seal files, which the store may not have yet.
	Holders map[string]transport.Addr `json:",omitempty"`
	// Ticket, unless empty, asks the node to offer the delta before it is stored. See DeltaOfferMethod.
	Ticket string `json:",omitempty"`
	// FanOut says that the query nodes will wait for the upload, and read all but the delta's head from the store.
	FanOut bool `json:",omitempty"`
}

// Sealed is what a SealJob adds to the view.
type Sealed struct {
	Delta    view.Delta
	Sections []Section
	// Regions, which lack IDs and owners, take the rows if there was no region to
	// route them to.
	Regions []view.Region
	// Damaged has the base files of the job's regions that could not be read. No row was routed to those.
	Damaged []string
	// Busy says that the node's processors have no time to spare.
	Busy bool `json:",omitempty"`
}

// Section describes the rows that a delta adds to one region.
type Section struct {
	Region view.RegionID
	Rows   int
	Bytes  int
	// Busiest is the cell that got the most of them, and Crowd is how many.
	Busiest uint32
	Crowd   int
	// Longest is as in view.Lengths. A node from before compat.Audited leaves it zero.
	Longest float32 `json:",omitempty"`
}

// CompactJob asks for one region to be rewritten as it is in View.
type CompactJob struct {
	Job
	View  *view.View
	Input view.RegionID
	// Disputed says that the owners have differed, so their agreement now proves nothing.
	Disputed bool
	// Agreed, unless nil, has the count and the digest that two owners have reported for the input in View.
	Agreed *RegionState `json:",omitempty"`
	// PreferOwners asks for the input to be borrowed even if replaying it would be cheap, to spare the store.
	PreferOwners bool `json:",omitempty"`
	// Damaged has the files of View to whose centroids no new one may be traced, sorted. They are
	// those that have been reported as damaged, or all of them if the compaction is being repeated.
	Damaged []string `json:",omitempty"`
}

// Compacted is the result of a CompactJob. Each row in the input's files is in
// one of Regions, or in Remnant, or was Dropped because it is dead.
type Compacted struct {
	// Regions lack IDs and owners. There are several after a split, and none if
	// the input was dissolved.
	Regions []view.Region
	// Remnant is what a SealJob must still find a place for. It has the input's
	// ID, but a base file of only the rows that belong elsewhere. Replayed like
	// any region, it also gains the rows that reach the input during the job.
	Remnant view.Region
	Dropped int
	// Damaged has the damaged files that the job met and did without.
	Damaged []string
	// Busy is as in Sealed.
	Busy bool `json:",omitempty"`
}

// MergeJob asks for one delta that does to Regions what the consecutive Deltas do.
type MergeJob struct {
	Job
	Regions []view.Region
	Deltas  []view.Delta
}

// Rows returns how many live rows the job wrote, to new regions or to its remnant.
func (c Compacted) Rows() int {
	rows := c.Remnant.Rows
	for _, r := range c.Regions {
		rows += r.Rows
	}
	return rows
}
