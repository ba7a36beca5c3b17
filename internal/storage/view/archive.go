package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Archive lists the log segments that are kept for a collection's change feed. It needs compat.Retained.
//
// Invariant: unless Retention is zero, the Runs have every change from View.ArchivedAfter up to the frontier.
type Archive struct {
	// Retention is how long a change is kept at least, or zero if none is.
	Retention time.Duration
	// Epoch is that of the definition that Retention came from. A coordinator with an older one leaves it alone.
	Epoch catalog.Epoch
	Runs  []Run `json:",omitempty"` // consecutive, up to the frontier
}

// IsZero reports whether the collection has never had a change feed.
func (a Archive) IsZero() bool { return a.Retention == 0 && a.Epoch == 0 }

// Run is a folder of log segments, one for each shard and seal in (After, Through]. A view
// lists folders because a day has too many seals. The folder may also have segments that were
// never published, but only beyond Through, since a seal that is given up ends its run.
type Run struct {
	ID             RunID
	After, Through hlc.Timestamp
}

// RunID names a run as FilePrefix names an attempt. The zero value is no run.
type RunID struct {
	Born    Number
	Attempt uint64
}

const runFormat, segmentFormat = "%d-%016x/", "%020d-%020d-%d.log"

// ArchiveFolder returns where a collection's runs are kept in the store.
func ArchiveFolder(id catalog.ID) string { return id.Folder() + "changes/" }

// Folder returns where the run's segments are kept.
func (r RunID) Folder(id catalog.ID) string {
	return ArchiveFolder(id) + fmt.Sprintf(runFormat, r.Born, r.Attempt)
}

// LogSegment identifies the file of one shard's changes in (After, Through].
type LogSegment struct {
	Run            RunID
	After, Through hlc.Timestamp
	Shard          int
}

// File returns the segment's name. Those of a run sort by time.
func (s LogSegment) File(id catalog.ID) string {
	return s.Run.Folder(id) + fmt.Sprintf(segmentFormat, uint64(s.After), uint64(s.Through), s.Shard)
}

// ParseLogSegment is the reverse of LogSegment.File.
func ParseLogSegment(id catalog.ID, file string) (s LogSegment, ok bool) {
	name, ok := strings.CutPrefix(file, ArchiveFolder(id))
	_, err := fmt.Sscanf(name, runFormat+segmentFormat, &s.Run.Born, &s.Run.Attempt, (*uint64)(&s.After), (*uint64)(&s.Through), &s.Shard)
	return s, ok && err == nil
}

// Has reports whether the archive lists a run.
func (a Archive) Has(id RunID) bool {
	return slices.ContainsFunc(a.Runs, func(r Run) bool { return r.ID == id })
}

// ArchivedAfter returns the time after which the archive has every sealed change.
func (v *View) ArchivedAfter() hlc.Timestamp {
	if len(v.Archive.Runs) == 0 {
		return v.Frontier
	}
	return v.Archive.Runs[0].After
}

// CondemnsRun is Condemns for a run.
func (v *View) CondemnsRun(id RunID) bool { return id.Born < v.Cutoff && !v.Archive.Has(id) }

func (v *View) validateArchive() error {
	covered := v.Frontier
	for _, r := range slices.Backward(v.Archive.Runs) {
		if r.Through != covered || r.After >= r.Through {
			return v.invalid("the run of log segments in (%v, %v] should end at %v", r.After, r.Through, covered)
		}
		covered = r.After
	}
	return nil
}

// checkAddedRuns fails if v lists a run that prev has condemned.
func (v *View) checkAddedRuns(prev *View) error {
	for old, r := range pairs(prev.Archive.Runs, v.Archive.Runs) {
		if r != nil && (old == nil || old.ID != r.ID) && prev.CondemnsRun(r.ID) {
			return v.invalid("the log segments in %s are condemned", r.ID.Folder(v.Collection))
		}
	}
	return nil
}

func (a Archive) encodeSince(w *codec.Writer, old Archive) {
	w.Int(int64(a.Retention))
	w.Uint(uint64(a.Epoch))
	writeList(w, old.Runs, a.Runs)
}

func decodeArchive(r *codec.Reader, old Archive) Archive {
	return Archive{Retention: time.Duration(r.Int()), Epoch: catalog.Epoch(r.Uint()), Runs: readList(r, old.Runs)}
}

func (r *Run) compare(o *Run) int             { return cmp.Compare(r.After, o.After) }
func (r *Run) grow(growth)                    {}
func (r *Run) grewFrom(o *Run) (growth, bool) { return growth{}, *r == *o }

func (r *Run) encode(w *codec.Writer) {
	w.Uint(uint64(r.ID.Born))
	w.Uint64(r.ID.Attempt)
	w.Uint64(uint64(r.After))
	w.Uint64(uint64(r.Through))
}

func (r *Run) decode(in *codec.Reader) {
	*r = Run{ID: RunID{Number(in.Uint()), in.Uint64()}, After: hlc.Timestamp(in.Uint64()), Through: hlc.Timestamp(in.Uint64())}
}
