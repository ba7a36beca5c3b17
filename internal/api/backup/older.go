package backup

import (
	"encoding/json"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file reads the manifests of earlier releases. They have no list of known deletes, so their positions stand in for one.

// firstListingVersion is the first version of the manifest that has Known and Earlier.
const firstListingVersion = 3

// convertVersion1 fills in Related from a manifest that had only its own collection's deletes.
func (m *Manifest) convertVersion1(text []byte) error {
	var old struct {
		Takedowns      []Part
		TakedownsAfter hlc.Timestamp
	}
	if err := json.Unmarshal(text, &old); err != nil {
		return err
	}
	covered := []takedown.Interval{{After: old.TakedownsAfter, Through: m.Time}}
	m.Related = []Related{{Relative: m.subject(), Position: m.Time, Takedowns: old.Takedowns, Covered: covered}}
	return nil
}

// follows reports whether another backup was certainly in the place when m began.
func (m *Manifest) follows(other *Manifest) bool {
	if m.Version >= firstListingVersion {
		return slices.Contains(m.Earlier, other.path(""))
	}
	return other.Collection.Name == m.Collection.Name && other.Sequence < m.Sequence
}

// replacedThrough returns up to when an older manifest's rows are newer than the deletes of a collection that had the name before.
func (m *Manifest) replacedThrough(r admin.Relative) hlc.Timestamp {
	switch {
	case m.Version >= firstListingVersion || !m.Replaced(r):
		return 0
	case r.Dropped && r.DroppedAt <= m.Time:
		return hlc.Max
	}
	return m.Time // It had the name again after a rollback.
}

// impliedFlags returns a function that gives the flags of a collection's deletes that no list has,
// because an older program made the backup, or restored its collection.
func (m *Manifest) impliedFlags(r admin.Relative) func(deleted hlc.Timestamp) flags {
	var knownThrough, appliedThrough hlc.Timestamp
	var missed []takedown.Interval
	if origin := m.Collection.Origin; origin != nil && origin.HeldRows == nil {
		appliedThrough = m.replayed(r)
	}
	if m.Version < firstListingVersion {
		knownThrough, appliedThrough = m.position(r), m.reflected(r)
		if r.GlobalID() == m.subject().GlobalID() {
			missed = m.Quiet
		}
	}
	if m.Version == 1 && m.hasOwnName(collectionOf(r)) { // Its record went by name, and not by collection.
		appliedThrough = m.Time
	}
	return func(deleted hlc.Timestamp) flags {
		switch {
		case takedown.Contains(missed, deleted):
			return 0
		case deleted <= appliedThrough:
			return known | applied
		case deleted <= knownThrough:
			return known
		}
		return 0
	}
}
