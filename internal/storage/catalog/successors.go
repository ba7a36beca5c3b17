package catalog

import (
	"cmp"
	"slices"
	"time"
)

// In a change of model, clients copy an old collection's rows to its successor, and then a name passes from one to the other.

// CopyGrace is how long a copy may take, from the read or write of a row in the old collection to its write in the successor.
const CopyGrace = time.Hour

// Original returns the older collection whose successor is def, or nil.
func (c *Catalog) Original(def *Collection) *Collection {
	for _, other := range c.Collections {
		if other.Naming.Successor == def.ID && other.ID < def.ID && !other.Dropping() {
			return other
		}
	}
	return nil
}

// FilledFrom returns def's Original until def has replaced it, and otherwise nil.
func (c *Catalog) FilledFrom(def *Collection) *Collection {
	original := c.Original(def)
	if original == nil {
		return nil
	}
	if len(original.Naming.Aliases) == 0 && slices.ContainsFunc(original.otherNames(), def.HasName) {
		return nil
	}
	return original
}

// CopiedFrom is FilledFrom for a write to def under some name. One under a name that has been switched is no copy.
func (c *Catalog) CopiedFrom(def *Collection, name string) *Collection {
	original := c.FilledFrom(def)
	if original == nil || original.HasHadName(name) {
		return nil
	}
	return original
}

// MayGetCopiesFrom is CopiedFrom, extended to the copies that may still be under way after the switch.
func (c *Catalog) MayGetCopiesFrom(def *Collection, name string, now time.Time) *Collection {
	original := cmp.Or(c.FilledFrom(def), c.JustReplaced(def, now))
	if original == nil || original.HasHadName(name) {
		return nil
	}
	return original
}

// HasHadName reports whether a name is or was one of c's aliases, or one from which it was renamed.
func (c *Collection) HasHadName(name string) bool { return slices.Contains(c.otherNames(), name) }

// otherNames returns every name that c has had, but for its present own.
func (c *Collection) otherNames() []string {
	return slices.Concat(c.Naming.AllAliases, c.Naming.FormerNames)
}

// JustReplaced returns def's Original if one of its names has passed to def within CopyGrace, and otherwise nil.
func (c *Catalog) JustReplaced(def *Collection, now time.Time) *Collection {
	for _, move := range c.Moves {
		if now.Sub(move.At.Time()) < CopyGrace && def.HasName(move.Name) {
			if original := c.Original(def); original != nil && original.ID == move.From {
				return original
			}
		}
	}
	return nil
}

// BeingCopied reports whether def's successor may still get copies of its rows.
func (c *Catalog) BeingCopied(def *Collection, now time.Time) bool {
	successor := c.Get(def.Naming.Successor)
	return successor != nil && c.MayGetCopiesFrom(successor, "", now) != nil
}
