package catalog

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Import is a bulk import: a job that builds a collection's regions from files in the object store.
// See docs/design/bulk-import.md.
type Import struct {
	// ID is the version of the catalog that created the job.
	ID int64 `json:"ID"`
	// Paths name files, and folders that end in a slash.
	Paths []string `json:"Paths"`
	// Partition is the ID of the one that takes the rows, unless that is the default.
	Partition int64 `json:"Partition,omitempty"`
	// Defaults has the fields' default values, encoded as a row's attributes.
	Defaults []byte        `json:"Defaults,omitempty"`
	Created  hlc.Timestamp `json:"Created"`
	Ended    hlc.Timestamp `json:"Ended,omitempty"`
	State    ImportState   `json:"State"`
	// Reason says why the job failed.
	Reason string `json:"Reason,omitempty"`

	// Began is the time in the collection's logs as the job was asked for, and Remembered is a horizon before that.
	Began      hlc.Timestamp `json:"Began"`
	Remembered hlc.Timestamp `json:"Remembered"`
	// AsOf is when the files' data was read, if the caller said so. It is no later than Began.
	AsOf hlc.Timestamp `json:"AsOf,omitempty"`
	// Earlier has the other collections whose takedowns the job must not undo, until it ends. Those have all been sealed.
	Earlier []DeleteSource `json:"Earlier,omitempty"`

	// Base and LastRegion are from the view in which the collection was found empty. The rows count as
	// written at Base, so every later delete applies to them.
	Base       hlc.Timestamp `json:"Base,omitempty"`
	LastRegion uint32        `json:"LastRegion,omitempty"`
	// Counts is set before the rows are published.
	Counts ImportCounts `json:"Counts,omitzero"`
	// View is set on completion. Earlier views may lack the rows.
	View uint64 `json:"View,omitempty"`
}

// DeleteSource is the part of a collection's record of takedowns that is in (After, Through].
type DeleteSource struct {
	ID      ID            `json:"ID"`
	Name    string        `json:"Name"`
	Shards  int           `json:"Shards"`
	After   hlc.Timestamp `json:"After"`
	Through hlc.Timestamp `json:"Through"`
}

// DeletesIn returns the source of c's deletes in (after, through].
func (c *Collection) DeletesIn(after, through hlc.Timestamp) DeleteSource {
	return DeleteSource{c.ID, c.Name, len(c.Shards), after, through}
}

// ImportCounts accounts for the rows in an import's files. Those that are neither imported, banned nor taken down
// were replaced by a later row with the same key.
type ImportCounts struct {
	Read     int64 `json:"Read"`
	Imported int64 `json:"Imported"`
	Banned   int64 `json:"Banned"`
	// TakenDown counts the rows whose keys were taken down between the reading of the data and Base.
	TakenDown int64 `json:"TakenDown,omitempty"`
}

// ImportState is how far an import has got. The values are those of Milvus's REST API.
type ImportState string

// The states of an import.
const (
	ImportPending   ImportState = "Pending"
	ImportRunning   ImportState = "Importing"
	ImportCompleted ImportState = "Completed"
	ImportFailed    ImportState = "Failed"
)

// Active reports whether the job has yet to end.
func (i *Import) Active() bool { return i.State == ImportPending || i.State == ImportRunning }

// End gives the job its last state.
func (i *Import) End(state ImportState, at hlc.Timestamp) {
	i.State, i.Ended, i.Earlier = state, at, nil
}

// ActiveImport returns the import that has yet to end, or nil.
func (c *Collection) ActiveImport() *Import {
	if n := len(c.Imports); n > 0 && c.Imports[n-1].Active() {
		return &c.Imports[n-1]
	}
	return nil
}

// Importing reports whether c is closed to reads and inserts by a bulk import.
func (c *Collection) Importing() bool { return c.ActiveImport() != nil }

// LastImport returns the ID of c's newest job, or zero.
func (c *Collection) LastImport() int64 {
	if n := len(c.Imports); n > 0 {
		return c.Imports[n-1].ID
	}
	return 0
}

// FirstReadableView returns the number of the oldest view that is sure to have the rows of every completed import.
func (c *Collection) FirstReadableView() (number uint64) {
	for i := range c.Imports {
		number = max(number, c.Imports[i].View)
	}
	return number
}

// BulkImportBase returns a time at or after that of any imported rows, or zero if there can be none.
func (c *Collection) BulkImportBase() (at hlc.Timestamp) {
	for i := range c.Imports {
		switch job := &c.Imports[i]; job.State {
		case ImportPending: // It may have begun since this catalog was read.
			return hlc.Max
		case ImportRunning, ImportCompleted:
			at = max(at, job.Base)
		}
	}
	return at
}

// maxImports is how many jobs a collection remembers.
const maxImports = 8

// AddImport gives a pending job to def, which is part of a catalog that is being edited, and returns its ID.
func (c *Catalog) AddImport(def *Collection, job Import) int64 {
	job.ID, job.State = int64(c.Version), ImportPending
	def.Imports = append(def.Imports[max(0, len(def.Imports)+1-maxImports):], job)
	c.Reroute(def)
	return job.ID
}

// Import returns the job with an ID and its collection, or two nils.
func (c *Catalog) Import(id int64) (*Collection, *Import) {
	for _, def := range c.Collections {
		for i := range def.Imports {
			if def.Imports[i].ID == id {
				return def, &def.Imports[i]
			}
		}
	}
	return nil, nil
}
