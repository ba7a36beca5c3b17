package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A partition is a label on rows, and decides nothing about where they are kept. It is the hidden
// field schema.PartitionField, or a hash of the partition key. See journal/api/partitions.md.

const (
	// DefaultPartition has the rows that were written to no other. Its ID is zero.
	DefaultPartition = "_default"
	// MaxPartitions is Milvus's limit for one collection.
	MaxPartitions = 1024
)

// Partition is one of a collection's partitions.
type Partition struct {
	// ID is when it was created, in microseconds, so no restore or import can give an ID two meanings.
	// Under a partition key, it is the number of a bucket.
	ID   int64  `json:"ID"`
	Name string `json:"Name"`
	// CreatedIn is the version of the catalog that created it. It is zero until the next change of the definition; see DatePartitions.
	CreatedIn uint64 `json:"CreatedIn,omitempty"`
	// Released leaves it out of reads until it is loaded.
	Released bool `json:"Released,omitempty"`
}

// PartitionKey divides a collection's rows into a fixed number of partitions, by a hash of one field.
type PartitionKey struct {
	Field   string `json:"Field"`
	Buckets int    `json:"Buckets"`
}

// Keyed reports whether c has a partition key.
func (c *Collection) Keyed() bool { return c.PartitionKey.Buckets > 0 }

// AllPartitions returns the partitions that clients see. The caller must not change them.
func (c *Collection) AllPartitions() []Partition {
	if c.Partitions != nil {
		return c.Partitions
	}
	if !c.Keyed() {
		return []Partition{{Name: DefaultPartition}}
	}
	buckets := make([]Partition, c.PartitionKey.Buckets)
	for i := range buckets {
		buckets[i] = Partition{ID: int64(i), Name: DefaultPartition + "_" + strconv.Itoa(i)}
	}
	return buckets
}

// Partition returns the partition with a name.
func (c *Collection) Partition(name string) (p Partition, found bool) {
	for _, p := range c.AllPartitions() {
		if p.Name == name {
			return p, true
		}
	}
	return Partition{}, false
}

// ErrKeyed refuses a call that only a collection without a partition key can take.
var ErrKeyed = failure.Invalid.Errorf("the collection has a partition key, so it manages its partitions itself; filter by the key instead")

// CreatePartition adds a partition, unless one has that name.
func (c *Collection) CreatePartition(name string, now time.Time) error {
	if c.Keyed() {
		return ErrKeyed
	}
	if _, found := c.Partition(name); found {
		return nil
	}
	all := c.AllPartitions()
	if len(all)+len(c.DroppedPartitions) >= MaxPartitions {
		return failure.Invalid.Errorf("a collection can have %d partitions at most", MaxPartitions)
	}
	id := max(now.UnixMicro(), all[len(all)-1].ID+1)
	for _, dropped := range c.DroppedPartitions {
		id = max(id, dropped+1)
	}
	c.Schema.AddHidden(schema.PartitionField, schema.Int64, 0)
	c.Partitions = append(slices.Clip(all), Partition{ID: id, Name: name})
	return nil
}

// DatePartitions fills in CreatedIn, given the version that last changed c. A restored partition has another catalog's version.
func (c *Collection) DatePartitions(changed uint64) {
	c.Partitions = slices.Clone(c.Partitions)
	for i := range c.Partitions {
		p := &c.Partitions[i]
		p.CreatedIn = min(cmp.Or(p.CreatedIn, changed), changed)
	}
}

// DropPartition hides a partition's rows, and reports whether there was such a partition. They are left to be purged.
func (c *Collection) DropPartition(name string) (found bool, err error) {
	if c.Keyed() {
		return false, ErrKeyed
	}
	if name == DefaultPartition {
		return false, failure.Invalid.Errorf("the default partition cannot be dropped")
	}
	p, found := c.Partition(name)
	if found {
		c.Partitions = slices.DeleteFunc(slices.Clone(c.Partitions), func(other Partition) bool { return other == p })
		c.DroppedPartitions = append(slices.Clip(c.DroppedPartitions), p.ID)
	}
	return found, nil
}

// SetReleased releases or loads some partitions, and reports whether that changes anything.
// The collection is released exactly when all its partitions are.
func (c *Collection) SetReleased(names []string, released bool) (changed bool) {
	all, loaded := slices.Clone(c.AllPartitions()), false
	for i := range all {
		p := &all[i]
		p.Released = p.Released || c.Released
		if p.Released != released && slices.Contains(names, p.Name) {
			p.Released, changed = released, true
		}
		loaded = loaded || !p.Released
	}
	c.Released = !loaded
	if c.Partitions != nil {
		c.Partitions = all
	}
	return changed
}

// PartlyReleased reports whether any partition is marked as released.
func (c *Collection) PartlyReleased() bool {
	return slices.ContainsFunc(c.Partitions, func(p Partition) bool { return p.Released })
}

// InPartitions returns a filter for the rows of some partitions, or nil if those are all the rows there can be.
func (c *Collection) InPartitions(partitions []Partition) *filter.Expr {
	ids := make([]int64, len(partitions))
	for i, p := range partitions {
		ids[i] = p.ID
	}
	if c.Keyed() {
		return filter.BucketIn(&c.Schema, c.Schema.Attr(c.PartitionKey.Field), c.PartitionKey.Buckets, ids)
	}
	if attr := c.Schema.Attr(schema.PartitionField); attr >= 0 {
		return filter.AttrIn(&c.Schema, attr, ids)
	}
	return nil
}

// CheckPartitions refuses rows of a partition that c lacks.
func (c *Collection) CheckPartitions(rows *schema.Rows) error {
	if c.Partitions == nil {
		return nil
	}
	attr, checked := c.Schema.Attr(schema.PartitionField), int64(0)
	for _, attrs := range rows.Attrs {
		id := schema.Attr(attrs, attr).Int
		if id != checked && !slices.ContainsFunc(c.Partitions, func(p Partition) bool { return p.ID == id }) {
			return failure.Invalid.Errorf("a row's partition has been dropped, or belongs to another collection than %q", c.Name)
		}
		checked = id
	}
	return nil
}
