package view

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// ErrInvalid means that a view breaks one of the package's invariants.
var ErrInvalid = errors.New("invalid view")

func (v *View) invalid(format string, args ...any) error {
	return fmt.Errorf("%w: view %d of collection %d: %s", ErrInvalid, v.Number, v.Collection, fmt.Sprintf(format, args...))
}

// Validate checks the invariants that a view must meet by itself.
func (v *View) Validate() error {
	if len(v.Files()) != len(v.Regions)+len(v.Deltas)+len(v.Checkpoints) {
		return v.invalid("a file is named twice")
	}
	return v.validateLists()
}

// validateLists checks all that Validate does, apart from the names of files.
func (v *View) validateLists() error {
	switch {
	case v.Oldest > v.Number || v.Cutoff > v.Number || v.Reverted > v.Number:
		return v.invalid("oldest %d, cutoff %d or reverted %d is in the future", v.Oldest, v.Cutoff, v.Reverted)
	case v.Floor > v.Frontier || v.Oldest == v.Number && v.Floor != v.Frontier:
		return v.invalid("floor %v does not fit frontier %v", v.Floor, v.Frontier)
	}
	covered := v.Frontier // the deltas list every change above this
	for _, d := range slices.Backward(v.Deltas) {
		if d.Through != covered || d.After >= d.Through {
			return v.invalid("delta (%v, %v] should end at %v", d.After, d.Through, covered)
		}
		covered = d.After
	}
	if err := cmp.Or(v.validateCheckpoints(), v.validateArchive()); err != nil {
		return err
	}
	for i, checkpointed := range v.AllCheckpointed() {
		switch r := &v.Regions[i]; {
		case r.ID > v.LastRegion || i > 0 && r.ID <= v.Regions[i-1].ID:
			return v.invalid("region %d is out of order", r.ID)
		case checkpointed < covered || r.Base > v.Frontier:
			return v.invalid("region %d has base %v, but the deltas cover (%v, %v]", r.ID, r.Base, covered, v.Frontier)
		case len(r.Owners) == 0 || repeats(r.Owners):
			return v.invalid("region %d has owners %v", r.ID, r.Owners)
		}
	}
	return nil
}

func repeats(owners []transport.Addr) bool {
	for i, owner := range owners {
		if slices.Contains(owners[:i], owner) {
			return true
		}
	}
	return false
}

// Follows checks that v is valid, and may be published next after prev, which must be valid.
func (v *View) Follows(prev *View) error {
	reverts := v.Reverted == v.Number
	switch {
	case v.Collection != prev.Collection || v.Number != prev.Number+1:
		return v.invalid("it does not follow view %d of collection %d", prev.Number, prev.Collection)
	case v.Frontier < prev.Frontier && !reverts || v.Floor < prev.Floor || v.Oldest < prev.Oldest ||
		v.Cutoff < prev.Cutoff || v.LastRegion < prev.LastRegion:
		return v.invalid("a mark that only rises has fallen")
	case reverts && prev.Oldest == prev.Number:
		return v.invalid("view %d cannot be undone, since what it replaced may be gone", prev.Number)
	case reverts:
		return v.Validate() // It brings back the IDs and the files that prev retired.
	case v.Reverted != prev.Reverted:
		return v.invalid("it gives view %d as the last to revert, instead of %d", v.Reverted, prev.Reverted)
	}
	if err := cmp.Or(v.validateLists(), v.checkAddedRuns(prev)); err != nil {
		return err
	}
	var added []string
	for old, r := range v.Pairs(prev) {
		switch {
		case r == nil:
		case r.ID <= prev.LastRegion && (old == nil || old.File != r.File || old.Base != r.Base):
			return v.invalid("region ID %d is used again", r.ID)
		case old == nil || old.File != r.File:
			added = append(added, r.File)
		}
	}
	for old, d := range pairs(prev.Deltas, v.Deltas) {
		if d != nil && (old == nil || old.File != d.File) {
			added = append(added, d.File)
		}
	}
	for old, c := range pairs(prev.Checkpoints, v.Checkpoints) {
		if old == nil {
			added = append(added, c.File)
		}
	}
	return v.checkAdded(prev, added)
}

// checkAdded checks the files that v names where prev does not. The rest were checked with prev,
// which spares a large collection from building sets of all its files for every view.
func (v *View) checkAdded(prev *View, added []string) error {
	if len(added) == 0 {
		return nil
	}
	isAdded, known := make(map[string]bool, len(added)), sync.OnceValue(prev.Files)
	for _, file := range added {
		born, ok := Born(v.Collection, file)
		if (!ok || born < prev.Cutoff) && !known()[file] {
			return v.invalid("file %s is condemned", file)
		}
		isAdded[file] = true
	}
	mentions := 0
	for i := range v.Regions {
		if isAdded[v.Regions[i].File] {
			mentions++
		}
	}
	for i := range v.Deltas {
		if isAdded[v.Deltas[i].File] {
			mentions++
		}
	}
	for i := range v.Checkpoints {
		if isAdded[v.Checkpoints[i].File] {
			mentions++
		}
	}
	if mentions != len(isAdded) {
		return v.invalid("a file is named twice")
	}
	return nil
}
