package view

import (
	"errors"
	"fmt"
	"slices"
)

// ErrInvalid means that a view breaks one of the package's invariants.
var ErrInvalid = errors.New("invalid view")

func (v *View) invalid(format string, args ...any) error {
	return fmt.Errorf("%w: view %d of collection %d: %s", ErrInvalid, v.Number, v.Collection, fmt.Sprintf(format, args...))
}

// Validate checks the invariants that a view must meet by itself.
func (v *View) Validate() error {
	switch {
	case v.Oldest > v.Number || v.Cutoff > v.Number:
		return v.invalid("oldest %d or cutoff %d is in the future", v.Oldest, v.Cutoff)
	case v.Floor > v.Frontier || v.Oldest == v.Number && v.Floor != v.Frontier:
		return v.invalid("floor %v does not fit frontier %v", v.Floor, v.Frontier)
	case len(v.Files()) != len(v.Regions)+len(v.Deltas):
		return v.invalid("a file is named twice")
	}
	covered := v.Frontier // the deltas list every change above this
	for _, d := range slices.Backward(v.Deltas) {
		if d.Through != covered || d.After >= d.Through {
			return v.invalid("delta (%v, %v] should end at %v", d.After, d.Through, covered)
		}
		covered = d.After
	}
	for i, r := range v.Regions {
		switch {
		case r.ID > v.LastRegion || i > 0 && r.ID <= v.Regions[i-1].ID:
			return v.invalid("region %d is out of order", r.ID)
		case r.Base < covered || r.Base > v.Frontier:
			return v.invalid("region %d has base %v, but the deltas cover (%v, %v]", r.ID, r.Base, covered, v.Frontier)
		case len(r.Owners) == 0 || len(slices.Compact(slices.Sorted(slices.Values(r.Owners)))) != len(r.Owners):
			return v.invalid("region %d has owners %v", r.ID, r.Owners)
		}
	}
	return nil
}

// Follows checks that v is valid, and may be published next after prev.
func (v *View) Follows(prev *View) error {
	switch {
	case v.Collection != prev.Collection || v.Number != prev.Number+1:
		return v.invalid("it does not follow view %d of collection %d", prev.Number, prev.Collection)
	case v.Frontier < prev.Frontier || v.Floor < prev.Floor || v.Oldest < prev.Oldest ||
		v.Cutoff < prev.Cutoff || v.LastRegion < prev.LastRegion:
		return v.invalid("a mark that only rises has fallen")
	}
	for _, r := range v.Regions {
		if old := prev.Region(r.ID); r.ID <= prev.LastRegion && (old == nil || old.File != r.File || old.Base != r.Base) {
			return v.invalid("region ID %d is used again", r.ID)
		}
	}
	known := prev.Files()
	for file := range v.Files() {
		if born, ok := Born(v.Collection, file); !known[file] && (!ok || born < prev.Cutoff) {
			return v.invalid("file %s is condemned", file)
		}
	}
	return v.Validate()
}
