package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// KindImportTask is the kind of ImportTaskMethod.
const KindImportTask transport.Kind = 172

// ImportTaskMethod is from the coordinator to an index node. It fails with failure.Invalid if the
// input is at fault, and with failure.NotFound if an earlier task's file is missing or damaged.
var ImportTaskMethod = Control[ImportTask, ImportResult](KindImportTask)

// ImportStage is a step of a bulk import. Each waits for all the tasks of the one before.
type ImportStage string

// The stages, in order. docs/design/bulk-import.md describes them.
const (
	ImportInspect ImportStage = "inspect" // a task for each file
	ImportScan    ImportStage = "scan"    // for each split
	ImportDedupe  ImportStage = "dedupe"  // for each bucket of keys
	ImportGroup   ImportStage = "group"   // one
	ImportSample  ImportStage = "sample"  // for each chunk
	ImportTrain   ImportStage = "train"   // for each group
	ImportRoute   ImportStage = "route"   // for each chunk
	ImportBuild   ImportStage = "build"   // for each region
)

// ImportTask is one task of a stage. It has only the fields that its stage needs.
type ImportTask struct {
	Job
	Stage ImportStage
	// Part numbers the task's bucket, chunk, group or region. The task reads that section of each of Inputs.
	Part   view.RegionID
	Inputs []string `json:",omitempty"`
	// Parts is the number of buckets or of groups.
	Parts int `json:",omitempty"`
	// OneIn is how many rows each row of the task's sample stands for.
	OneIn int `json:",omitempty"`

	// Collection has the job as its active import.
	Collection *catalog.Collection `json:",omitempty"`
	Split      ImportSplit         `json:",omitzero"`
	// AsOf is the time of the files' data, for a scan.
	AsOf hlc.Timestamp `json:",omitempty"`
	// Deletes has the takedowns that a bucket's keys are checked against. Their records may have expired until Expired.
	Deletes []catalog.DeleteSource `json:",omitempty"`
	Expired hlc.Timestamp          `json:",omitempty"`
	// Chunk is the file of the rows to sample or route.
	Chunk string `json:",omitempty"`
	// Centroids are regions with cells and no rows: those to route to, or the one to build.
	Centroids []view.Region `json:",omitempty"`
}

// ImportSplit is some consecutive row groups of a Parquet file.
type ImportSplit struct {
	File        blob.Object
	From, To    int
	Rows        int64
	FirstAutoID int64 `json:",omitempty"`
	// Exported is the time of the file's snapshot, if it is an export.
	Exported hlc.Timestamp `json:",omitempty"`
	// NamesakeIn is the cluster that it was exported from, if its collection had the ID or a name of the one that takes it.
	NamesakeIn string `json:",omitempty"`
}

// ImportResult is the result of an ImportTask.
type ImportResult struct {
	Splits []ImportSplit `json:",omitempty"`
	// Files are the temporary files that the task wrote. Parts lists the sections that it routed rows to.
	Files   []string        `json:",omitempty"`
	Parts   []view.RegionID `json:",omitempty"`
	Regions []view.Region   `json:",omitempty"`
	// Bytes is the size of the rows that were scanned.
	Bytes int64 `json:",omitempty"`
	// Kept, Banned and TakenDown count a bucket's rows.
	Kept, Banned, TakenDown int64 `json:",omitempty"`
}

// ImportProgress says how far a running import has got.
type ImportProgress struct {
	Job     int64
	Percent int
	Rows    int64 // in its files, once that is known
	// Obstacle is the last error, if nothing has succeeded since.
	Obstacle string `json:",omitempty"`
}

// maxImportSlots bounds the memory that imports take on a large machine.
const maxImportSlots = 8

// ImportSlots returns how many ImportTasks a node with so many cores runs at once.
func ImportSlots(cores int) int { return min(max(cores, 1), maxImportSlots) }
