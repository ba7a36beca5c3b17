package catalog

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// In a change of model, an application copies one collection's rows to its successor, and then switches an alias.
// The original decides each key's fate until then. See journal/api/change-of-model.md.

// hasHad reports whether a name is or was one of c's.
func (c *Collection) hasHad(name string) bool {
	return c.HasName(name) || slices.Contains(c.Naming.AllAliases, name) || slices.Contains(c.Naming.FormerNames, name)
}

// AwaitsSwitchTo reports whether next is c's successor, and has yet to take over any name from c.
// If 9c5d3a5 set the successor, only the names that they have had can tell.
func (c *Collection) AwaitsSwitchTo(next *Collection) bool {
	passed := func(name string) bool { return !c.HasName(name) && next.hasHad(name) }
	return c.Naming.Successor == next.ID && !c.Dropping() &&
		(c.Naming.SwitchOwed || !slices.ContainsFunc(c.Naming.AllAliases, passed) && !slices.ContainsFunc(c.Naming.FormerNames, passed))
}

// LastSwitch returns the last move of a name from old to its successor next. It is the zero Move if old still AwaitsSwitchTo that.
func (c *Catalog) LastSwitch(old, next *Collection) Move {
	if old.Naming.Successor != next.ID || old.Dropping() || old.AwaitsSwitchTo(next) {
		return Move{}
	}
	for _, move := range slices.Backward(c.Moves) {
		if move.From == old.ID && !old.HasName(move.Name) && next.hasHad(move.Name) && move.Version <= next.NamedIn() {
			return move
		}
	}
	return Move{}
}

// ChecksSwitch reports whether two collections are compared before a name passes from one to the other.
func (c *Catalog) ChecksSwitch(from, to *Collection) bool {
	return from.AwaitsSwitchTo(to) || c.LastSwitch(from, to).Version != 0
}

// MayBeRestoredBehind reports whether c came from a backup that may be older than some of next's rows.
func (c *Collection) MayBeRestoredBehind(next *Collection) bool {
	return c.Origin != nil && (c.ID > next.ID || next.Origin != nil)
}

// GaveNameTo reports whether next's own name was once c's, so that the application uses it.
func (c *Collection) GaveNameTo(next *Collection) bool {
	return c.hasHad(next.Name) && !slices.ContainsFunc(next.Naming.Aliases, c.hasHad)
}

// SwitchedAliasTo reports whether c's successor next has taken over one of its aliases, and has not been
// renamed to a name of c's. The application then has no need of next's own name, except to send copies.
// If next has no alias left, that holds for as long as c has one.
func (c *Collection) SwitchedAliasTo(next *Collection) bool {
	if c.Naming.Successor != next.ID || c.Dropping() || c.AwaitsSwitchTo(next) {
		return false
	}
	if len(next.Naming.Aliases) == 0 {
		return len(c.Naming.Aliases) > 0 && !c.hasHad(next.Name) && slices.ContainsFunc(next.Naming.AllAliases, c.hasHad)
	}
	renamed := c.hasHad(next.Name) && len(next.Naming.FormerNames) > 0
	return !renamed && slices.ContainsFunc(next.Naming.Aliases, c.hasHad)
}

// SwitchedSuccessor returns the successor to which def has SwitchedAliasTo, or nil.
func (c *Catalog) SwitchedSuccessor(def *Collection) *Collection {
	if next := c.Get(def.Naming.Successor); next != nil && !next.Dropping() && def.SwitchedAliasTo(next) {
		return next
	}
	return nil
}

// SettingSuccessor returns the edit that gives a collection a successor, or none if id is zero.
func (c *Catalog) SettingSuccessor(id ID) func(*Naming) {
	return func(n *Naming) {
		if n.Successor != id {
			n.Successor, n.SwitchOwed = id, id != 0 && c.Allows(compat.Fenced)
		}
	}
}

// NoteSwitch follows the passing of a name. If that was a switch back, the next switch is checked as the first was.
// It was none if the successor keeps another name that it took over, since the application may be using that.
// Copies are then ordinary edits, which take nothing from their originals, so a matching version no longer vouches for one.
func (c *Catalog) NoteSwitch(from, to ID) {
	def, next := c.Get(to), c.Get(from)
	switch {
	case def == nil || def.Naming.Successor != from:
	case c.keepsNameOf(next, def):
		def.Naming.VersionField, next.Naming.VersionField = "", ""
	default:
		def.Naming.SwitchOwed = c.Allows(compat.Fenced)
	}
}

// keepsNameOf reports whether next has a name that passed to it from old. The one that it was created with does not count.
func (c *Catalog) keepsNameOf(next, old *Collection) bool {
	if next == nil {
		return false
	}
	tookAlias := func(m Move) bool {
		return m.From == old.ID && m.Version > uint64(next.ID) && slices.Contains(next.Naming.Aliases, m.Name)
	}
	return len(next.Naming.FormerNames) > 0 && old.hasHad(next.Name) || slices.ContainsFunc(c.Moves, tookAlias)
}

// CheckSettingsOf refuses a switch that would lose one of c's partitions or newer fields, or undo a change of its properties.
// The successor may differ on purpose, so a property counts only if it was set in c later than there.
// Nothing counts that an earlier switch has checked, in the catalog's version checkedIn.
func (c *Collection) CheckSettingsOf(next *Collection, checkedIn uint64) error {
	for _, setting := range []struct {
		part, name string
		same       bool
	}{
		{TTLPart, "time to live", c.Properties.TTL == next.Properties.TTL},
		{BansPart, "property tidewater.deletes_are_bans", c.Properties.DeletesAreBans == next.Properties.DeletesAreBans},
		{ZonePart, "timezone", c.Schema.Timezone == next.Schema.Timezone},
	} {
		if !setting.same && c.touchedIn(setting.part) > max(uint64(next.ID), checkedIn, next.touchedIn(setting.part)) {
			return failure.Invalid.Errorf("the name has not moved, because the %s of %q was set after that of %q, and they differ; "+
				"set it in %[3]q to the value that it should have, and switch again", setting.name, c.Name, next.Name)
		}
	}
	for _, f := range c.Schema.Attrs {
		if next.Schema.Attr(f.Name) < 0 && c.touchedIn(FieldPart(f.Name)) > max(uint64(next.ID), checkedIn) {
			return failure.Invalid.Errorf("the name has not moved, because %q lacks the field %q, which was added to %q after its creation; "+
				"add it, copy again the rows that have a value in it, and switch again", next.Name, f.Name, c.Name)
		}
	}
	return c.checkPartitionsOf(next, checkedIn)
}

func (c *Collection) checkPartitionsOf(next *Collection, checkedIn uint64) error {
	// Releasing every partition retires a collection, and says nothing of any one.
	retired := !slices.ContainsFunc(c.AllPartitions(), func(p Partition) bool { return !p.Released })
	for _, p := range c.AllPartitions() {
		namesake, found := next.Partition(p.Name)
		isNew := checkedIn == 0 || cmp.Or(p.CreatedIn, c.ChangedIn) > checkedIn
		if !found && isNew && !c.Keyed() && !next.Keyed() {
			return failure.Invalid.Errorf("the name has not moved, because %q lacks the partition %q of %q; create it, and switch again", next.Name, p.Name, c.Name)
		}
		shows := (found || next.Keyed()) && !namesake.Released && !next.Released
		if p.Released && shows && !retired && (checkedIn == 0 || c.lastTouch(touch, LoadedPart(p.Name)) > checkedIn) {
			return failure.Invalid.Errorf("the name has not moved, because the partition %q is released in %q, and its rows would show in %q; "+
				"release it there too, or load or drop it in %[2]q, and switch again", p.Name, c.Name, next.Name)
		}
	}
	return nil
}

// OriginalOf returns the collection whose rows def's are only copies of, or nil. That is known
// only while the application reaches the original by an alias, and def by none.
func (c *Catalog) OriginalOf(def *Collection) (original *Collection) {
	if len(def.Naming.Aliases) > 0 {
		return nil
	}
	for _, other := range c.Collections {
		if len(other.Naming.Aliases) == 0 || !other.AwaitsSwitchTo(def) {
			continue
		}
		if original != nil {
			return nil // Two collections are being merged, and neither decides alone.
		}
		original = other
	}
	return original
}

// SourceOfCopies returns the collection whose rows a write to def's own name copies, if a switch may yet compare the two.
// Of two that forward to each other and may both be in use, that is the older.
func (c *Catalog) SourceOfCopies(def *Collection) *Collection {
	for _, old := range c.Collections {
		if old.Naming.Successor != def.ID || !c.ChecksSwitch(old, def) || !old.AwaitsSwitchTo(def) && old.GaveNameTo(def) {
			continue
		}
		mayBeInUse := def.Naming.Successor == old.ID && def.ID < old.ID && (def.AwaitsSwitchTo(old) || len(def.Naming.Aliases) > 0)
		if !mayBeInUse || c.OriginalOf(def) == old {
			return old
		}
	}
	return nil
}

// HasLostSuccessor reports whether def's successor was dropped before its turn came. That leaves
// out a collection that def took over from, and forwarded to only in order to be able to switch back.
func (c *Catalog) HasLostSuccessor(def *Collection) bool {
	id := def.Naming.Successor
	return id != 0 && c.Closed(id) && !slices.ContainsFunc(c.Moves, func(m Move) bool { return m.From == id && def.hasHad(m.Name) })
}
