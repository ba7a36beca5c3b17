package protocol

import (
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

// Job is what every job for an index node states. A job reads and writes only
// the object store, and changes nothing until a view names its files.
type Job struct {
	Dim    int
	Metric vector.Metric
	// Prefix begins the name of each file that this attempt writes.
	Prefix string
}

// SealJob asks for the shards' seal files of (After, Through] to be indexed.
type SealJob struct {
	Job
	After, Through hlc.Timestamp
	Seals          []string // one for each shard
}

// Sealed is what a SealJob adds to the view. Its regions lack IDs and owners.
type Sealed struct {
	Regions []view.Region
	Delta   view.Delta
}

// CompactJob asks for the rows of Inputs that are live at Frontier to be
// rewritten as one region.
type CompactJob struct {
	Job
	Frontier hlc.Timestamp
	Inputs   []view.Region
	Deltas   []view.Delta
}

// Compacted is what replaces a CompactJob's inputs: no region, if no row lived.
type Compacted struct {
	Regions []view.Region
	Dropped int
}
