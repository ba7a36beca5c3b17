package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	// maxNamedRecords is how many dropped partitions a definition names, and how many touched parts. Every node reads them all.
	maxNamedRecords = 64
	// forgottenPartitionDrop is the last drop whose name is no longer kept.
	forgottenPartitionDrop Removal = "last_forgotten_partition_drop"
	// These are kept by Touch, and need compat.Fenced.
	touch          Removal = "last_touch"
	lastingTouch   Removal = "last_setting" // never forgotten, since a switch depends on it
	forgottenTouch Removal = "last_forgotten_touch"
)

// Of narrows a kind of removal to one property, field or partition.
func (r Removal) Of(name string) Removal { return r + "/" + Removal(name) }

// Narrows reports whether r was made by kind.Of.
func (r Removal) Narrows(kind Removal) bool { return strings.HasPrefix(string(r), string(kind.Of(""))) }

// RecordPartitionDrop adds a drop, with no version yet, to the LastRemovals of a definition that is being edited.
func (c *Collection) RecordPartitionDrop(name string) {
	c.recordNamed(PartitionDrop, forgottenPartitionDrop, name)
}

// These parts of a definition decide what becomes of its rows. Their names are stored.
const (
	TTLPart  = "ttl"
	BansPart = "bans"
	ZonePart = "zone"
)

// FieldPart is the part that adding a field sets.
func FieldPart(name string) string { return "field/" + name }

// LoadedPart is the part that releasing or loading a partition sets.
func LoadedPart(partition string) string { return "loaded/" + partition }

// lastTouch returns a version of the catalog after which no recorded call has set a part.
func (c *Collection) lastTouch(kind Removal, part string) uint64 {
	return cmp.Or(c.LastRemovals[kind.Of(part)].Version, c.LastRemovals[forgottenTouch].Version)
}

// Touch records that the call which is editing a definition has set some of its parts, whether or not that changed them.
// It returns a version of the catalog after which no other call has set any of them.
func (c *Collection) Touch(parts ...string) (last uint64) {
	if _, ok := c.LastRemovals[forgottenTouch]; !ok { // No earlier change has such a record.
		c.LastRemovals[forgottenTouch] = Drop{Version: max(uint64(c.ID), c.ChangedIn)}
	}
	var others []string
	for _, part := range parts {
		kind := touch
		if part == TTLPart || part == BansPart || part == ZonePart || strings.HasPrefix(part, FieldPart("")) {
			kind = lastingTouch
		}
		last = max(last, c.lastTouch(kind, part))
		if kind == lastingTouch {
			c.LastRemovals[kind.Of(part)] = Drop{}
		} else {
			others = append(others, part)
		}
	}
	c.recordNamed(touch, forgottenTouch, others...)
	return last
}

// DateTouches ends an edit, once ChangedIn has its version.
func (c *Collection) DateTouches() {
	c.LastRemovals = maps.Clone(c.LastRemovals)
	for kind, last := range c.LastRemovals {
		if last.Version == 0 && (kind.Narrows(touch) || kind.Narrows(lastingTouch)) {
			c.LastRemovals[kind] = Drop{Version: c.ChangedIn}
		}
	}
}

// touchedIn returns the version in which one of the parts above was last set, or zero.
func (c *Collection) touchedIn(part string) uint64 {
	last, known := c.LastRemovals[lastingTouch.Of(part)]
	if !known {
		return 0
	}
	changed := max(uint64(c.ID), c.ChangedIn)
	return min(cmp.Or(last.Version, changed), changed)
}

// recordNamed adds records with no version yet. If there are then too many of their kind, one stands for the oldest.
func (c *Collection) recordNamed(kind, forgotten Removal, names ...string) {
	for _, name := range names {
		c.LastRemovals[kind.Of(name)] = Drop{}
	}
	named := slices.DeleteFunc(slices.Sorted(maps.Keys(c.LastRemovals)), func(r Removal) bool { return !r.Narrows(kind) })
	version := func(r Removal) uint64 { return cmp.Or(c.LastRemovals[r].Version, math.MaxUint64) }
	slices.SortStableFunc(named, func(a, b Removal) int { return cmp.Compare(version(a), version(b)) })
	for _, oldest := range named[:max(0, len(named)-maxNamedRecords)] {
		c.LastRemovals[forgotten] = c.LastRemovals[oldest]
		delete(c.LastRemovals, oldest)
	}
}

// DropsOfPartition returns the last drop that a partition's name may have had, if any. A forgotten one has no Name.
func (c *Collection) DropsOfPartition(name string) []Drop {
	if last, ok := c.LastRemovals[PartitionDrop.Of(name)]; ok {
		return []Drop{{Name: name, Version: last.Version}}
	}
	if last, ok := c.LastRemovals[forgottenPartitionDrop]; ok {
		return []Drop{last}
	}
	return nil
}
