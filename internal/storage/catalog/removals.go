package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

const (
	// maxPartitionDrops is how many dropped partitions a definition names. Every node reads them all.
	maxPartitionDrops = 64
	// forgottenPartitionDrop is the last drop whose name is no longer kept.
	forgottenPartitionDrop Removal = "last_forgotten_partition_drop"
)

// Of narrows a kind of removal to one property, field or partition.
func (r Removal) Of(name string) Removal { return r + "/" + Removal(name) }

// Narrows reports whether r was made by kind.Of.
func (r Removal) Narrows(kind Removal) bool { return strings.HasPrefix(string(r), string(kind.Of(""))) }

// RecordPartitionDrop adds a drop, with no version yet, to the LastRemovals of a definition
// that is being edited. The others must have theirs. If there are too many, it forgets the oldest.
func (c *Collection) RecordPartitionDrop(name string) {
	delete(c.LastRemovals, PartitionDrop.Of(name))
	named := slices.DeleteFunc(slices.Sorted(maps.Keys(c.LastRemovals)), func(r Removal) bool { return !r.Narrows(PartitionDrop) })
	if len(named) >= maxPartitionDrops {
		oldest := slices.MinFunc(named, func(a, b Removal) int { return cmp.Compare(c.LastRemovals[a].Version, c.LastRemovals[b].Version) })
		c.LastRemovals[forgottenPartitionDrop] = c.LastRemovals[oldest]
		delete(c.LastRemovals, oldest)
	}
	c.LastRemovals[PartitionDrop.Of(name)] = Drop{}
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
