package catalog

import (
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A stamp records which write made a row, and when its key was last listed. See journal/api/row-stamps.md.

// NewStamp returns a value for schema.StampField.
func NewStamp() int64 { return rand.Int64N(1 << 62) }

// HasStamps reports whether c's rows have stamps.
func (c *Collection) HasStamps() bool { return c.Schema.Attr(schema.StampField) >= 0 }

// AddStamps gives def's rows stamps, unless they have them or the cluster's version is too low.
// The rows that exist share one. Every write has its own once def has been fenced.
func (c *Catalog) AddStamps(def *Collection) {
	if def.HasStamps() || def.Dropping() || !c.Allows(compat.Stamped) {
		return
	}
	def.Schema.AddHidden(schema.StampField, schema.Int64, NewStamp())
	def.Schema.AddHidden(schema.ListedField, schema.Int64, 0)
	c.Reroute(def)
}

// HasListingTimes reports whether c's rows have schema.ListedAtField.
func (c *Collection) HasListingTimes() bool { return c.Schema.Attr(schema.ListedAtField) >= 0 }

// addListingTimes follows AddStamps, and does the same for schema.ListedAtField.
func (c *Catalog) addListingTimes(def *Collection) {
	if def.HasListingTimes() || !def.HasStamps() || def.Dropping() || !c.Allows(compat.Audited) {
		return
	}
	def.Schema.AddHidden(schema.ListedAtField, schema.Int64, 0)
	c.Reroute(def)
}

// AddStampsToPair gives stamps to a collection and its successor. The latter gets listing times too if a returning replica may need them.
func (c *Catalog) AddStampsToPair(old, next *Collection) {
	c.AddStamps(old)
	c.AddStamps(next)
	c.addSuccessorTimes(old)
	if old.hasTimedForce() {
		c.addListingTimes(next)
	}
}

// PairHasStamps reports whether AddStampsToPair has nothing to add, but for schema.SuccessorTimeField.
func PairHasStamps(old, next *Collection) bool {
	return old.HasStamps() && next.HasStamps() && (next.HasListingTimes() || !old.hasTimedForce())
}

// HasSuccessorTimes reports whether c's rows have schema.SuccessorTimeField.
func (c *Collection) HasSuccessorTimes() bool { return c.Schema.Attr(schema.SuccessorTimeField) >= 0 }

// addSuccessorTimes follows AddStamps for a collection that has a successor, and does the same for schema.SuccessorTimeField.
func (c *Catalog) addSuccessorTimes(def *Collection) {
	if def.HasSuccessorTimes() || !def.HasStamps() || def.Dropping() || !c.Allows(compat.Audited) {
		return
	}
	def.Schema.AddHidden(schema.SuccessorTimeField, schema.Int64, 0)
	c.Reroute(def)
}

// ListedIn returns the ChangedIn of the definition under which a row was last listed, or 0 if it had no stamps.
func (c *Collection) ListedIn(attrs []byte) uint64 {
	attr := c.Schema.Attr(schema.ListedField)
	if attr < 0 {
		return 0
	}
	return uint64(schema.Attr(attrs, attr).Int)
}

// WithoutStamps returns the definition that an export of c has. Its fields may have other positions.
func (c *Collection) WithoutStamps() *Collection {
	def := *c
	def.Schema.Attrs = slices.DeleteFunc(slices.Clone(c.Schema.Attrs), func(f schema.Field) bool { return f.IsStamp() })
	return &def
}
