package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// A name is a collection's own, or an alias. Either can pass to another collection, by a rename or a switch of the alias.
// What was taken down under the name must then stay down. See journal/api/aliases-and-rename.md.

// Every node reads the whole catalog, so these lists are bounded.
const (
	maxAliases      = 64 // of one collection
	maxPredecessors = 64
	maxMoves        = 256
)

// maxFullName bounds a name together with its database's, since that names a folder.
const maxFullName = 255

// Naming is the part of a definition that aliases and renames change. A copy of the collection starts without it.
type Naming struct {
	Aliases []string `json:"Aliases,omitempty"`
	// Records is the RecordName, if that differs from the name.
	Records string `json:"Records,omitempty"`
	// Namesake is the renamed collection whose drop freed the name for this one, which inherits its last writes. It needs compat.Fenced.
	Namesake RecordOf `json:"Namesake,omitzero"`
	// NamedIn is the version of the catalog in which the collection last gained a name, other than at its creation.
	NamedIn uint64 `json:"NamedIn,omitempty"`
	// AliasedIn has that version for each alias. It needs compat.Fenced.
	AliasedIn map[string]uint64 `json:"AliasedIn,omitempty"`
	// FormerNames are those from which it was renamed, and Predecessors has the roots of the collections
	// that had one of its names before it. A restore of those must leave out what was deleted here.
	FormerNames  []string   `json:"FormerNames,omitempty"`
	Predecessors []GlobalID `json:"Predecessors,omitempty"`
	// AllAliases has every alias that it has had.
	AllAliases []string `json:"AllAliases,omitempty"`
	// Successor, unless zero, also gets the deletes and bans that clients send here.
	Successor ID `json:"Successor,omitempty"`
	// SuccessorSetIn is the version of the catalog in which a call last set or dropped Successor. It needs compat.Fenced.
	SuccessorSetIn uint64 `json:"SuccessorSetIn,omitempty"`
	// SwitchOwed says that no name has passed to the successor since it was set. See AwaitsSwitchTo.
	SwitchOwed bool `json:"SwitchOwed,omitempty"`
	// VersionField is the field by which the rows that are copied here are compared with their originals, once a copy has named one.
	VersionField string `json:"VersionField,omitempty"`
	// VersionedDeletes says that its record of deletes may have versions, which then follow its rows and its names. It needs compat.Retained.
	VersionedDeletes bool `json:"VersionedDeletes,omitempty"`
	// PausedIn, unless zero, is the version of the catalog in which a switch to the successor paused the writing of rows here.
	PausedIn uint64 `json:"PausedIn,omitempty"`
	// OriginalDropped, unless zero, is a time in this collection's logs at which the one that it had
	// succeeded under an alias was dropped. Copies from that may still arrive. It needs compat.Audited.
	OriginalDropped hlc.Timestamp `json:"OriginalDropped,omitempty"`
	// Settled, unless zero, is a time in its logs by which it had the rows, deletes and bans that its names and its restore rely on.
	// The coordinator seals up to it, and a standby waits for that. It needs compat.Retained.
	Settled hlc.Timestamp `json:"Settled,omitempty"`
	// BanHeirs get just the bans. One of the aliases is about to be switched to each.
	BanHeirs []ID `json:"BanHeirs,omitempty"`
	// Takers stand in for BanHeirs that are not the successor. They need compat.Stamped.
	Takers []Taker `json:"Takers,omitempty"`
}

// RecordOf says where a collection's records are.
type RecordOf struct {
	ID         ID     `json:"ID"`
	RecordName string `json:"RecordName"`
}

// Move records that a collection gave up a name, unless the name's next holder inherits its record of last writes.
type Move struct {
	Name string `json:"Name"`
	// From is zero if the collection was dropped before the move was recorded.
	From ID `json:"From"`
	// Records is that collection's RecordName, if it gave up the name by being dropped. It needs compat.Fenced.
	Records string `json:"Records,omitempty"`
	// Root is that collection's.
	Root    GlobalID      `json:"Root"`
	Version uint64        `json:"Version"` // of the catalog
	At      hlc.Timestamp `json:"At"`
	// Taken, unless zero, is a time in the next holder's own logs, just before it took the name. It needs compat.Fenced.
	Taken hlc.Timestamp `json:"Taken,omitempty"`
	// Unfenced is set until it is known that no gateway can use From under the name. It needs compat.Fenced.
	Unfenced bool `json:"Unfenced,omitempty"`
	// Left, unless zero, is a time in From's logs that follows its last write under the name, as At need not. It needs compat.Stamped.
	Left hlc.Timestamp `json:"Left,omitempty"`
}

// RecordName is the name under which c's bans and last writes are stored, and by which metrics know it. It never changes, and no other live
// collection has it. It is the name that c was created with, plus RecordSuffix and some characters if a renamed collection was still using that.
func (c *Collection) RecordName() string { return cmp.Or(c.Naming.Records, c.Name) }

// RecordSuffix is in no name that a client can give.
const RecordSuffix = "~"

// NamedIn returns a version of the catalog by which c had all its present names.
func (c *Collection) NamedIn() uint64 { return max(uint64(c.ID), c.Naming.NamedIn) }

// AliasedIn returns a version of the catalog since which c has had one of its aliases.
func (c *Collection) AliasedIn(alias string) uint64 {
	return cmp.Or(c.Naming.AliasedIn[alias], c.NamedIn())
}

// routingStep divides an epoch. The high part counts the changes that a write must not
// outlive: the loss of a name, and the gain of a successor or an heir. The low part counts the rest.
const routingStep = 1 << 32

// NextRoutingEpoch returns the epoch that c will have after the next such change.
func (c *Collection) NextRoutingEpoch() Epoch { return (c.Epoch/routingStep + 1) * routingStep }

// Reroute raises def's epoch so that the logs refuse any write that was routed by an earlier definition.
func (c *Catalog) Reroute(def *Collection) {
	def.Epoch, def.ChangedIn = def.NextRoutingEpoch(), c.Version
}

// Resolve returns the collection that has a name, as its own or as an alias, or nil.
func (c *Catalog) Resolve(name string) *Collection {
	for _, def := range c.Collections {
		if def.HasName(name) {
			return def
		}
	}
	return nil
}

// HasName reports whether a name is c's own, or one of its aliases.
func (c *Collection) HasName(name string) bool {
	return c.Name == name || slices.Contains(c.Naming.Aliases, name)
}

// RecordOwner returns the live collection that has a RecordName, or nil.
func (c *Catalog) RecordOwner(name string) *Collection {
	for _, def := range c.Collections {
		if def.RecordName() == name {
			return def
		}
	}
	return nil
}

// MovesOf returns the recorded moves of a name, oldest first.
func (c *Catalog) MovesOf(name string) (moves []Move) {
	for _, move := range c.Moves {
		if move.Name == name {
			moves = append(moves, move)
		}
	}
	return moves
}

// ServedSince returns the first time, from start on, at which def may have served the clients of a name that it has held since.
// That is when it took the name, or took over any other, since clients may have followed that one.
func (c *Catalog) ServedSince(def *Collection, name string, start hlc.Timestamp) hlc.Timestamp {
	named, other := start, hlc.Max
	for _, move := range c.Moves {
		passed := move.Taken
		switch {
		case move.Name == name && move.From == def.ID && move.At > start:
			return min(named, other)
		case passed <= start || move.From == def.ID || def.DroppedAt() != 0 && passed >= def.DroppedAt():
		case move.Name == name && def.HasName(name) && move.Version > def.NamedIn():
			// The name passed on from def's drop. The next holder's logs may date that before the drop.
		case move.Name == name:
			named = passed
		case move.Version > uint64(def.ID) && def.hasHad(move.Name):
			other = min(other, passed)
		}
	}
	return min(named, other)
}

// RecordTaking sets Taken in a name's last move.
func (c *Catalog) RecordTaking(name string, now hlc.Timestamp) {
	for i, move := range slices.Backward(c.Moves) {
		if move.Name == name && c.Allows(compat.Fenced) {
			c.Moves[i].Taken = cmp.Or(move.Taken, now)
			return
		}
	}
}

// CheckFree says why a name cannot be given to a collection or an alias, if it cannot.
func (c *Catalog) CheckFree(name string) error {
	switch holder := c.Resolve(name); {
	case len(name) > maxFullName:
		return failure.Invalid.Errorf("the names of a database and of a collection or alias in it may have %d characters together", maxFullName-len("."))
	case holder == nil:
		database, _ := SplitName(name)
		_, err := c.Database(database)
		return err
	case holder.Name == name:
		return failure.Invalid.Errorf("there is already a collection named %q", name)
	default:
		return failure.Invalid.Errorf("%q is already an alias of collection %q", name, holder.Name)
	}
}

// CheckAliasRoom refuses a collection that can take no more aliases.
func (c *Collection) CheckAliasRoom() error {
	if len(c.Naming.Aliases) >= maxAliases {
		return failure.Invalid.Errorf("collection %q already has %d aliases, which is the limit", c.Name, maxAliases)
	}
	return nil
}

// AddAlias gives a free name to def, which is part of c.
func (c *Catalog) AddAlias(def *Collection, alias string) error {
	if err := cmp.Or(c.CheckFree(alias), def.CheckAliasRoom()); err != nil {
		return err
	}
	def.Naming.Aliases = append(def.Naming.Aliases, alias)
	def.Naming.AllAliases = appendBounded(def.Naming.AllAliases, alias)
	def.Naming.NamedIn, def.ChangedIn = c.Version, c.Version
	if c.Allows(compat.Fenced) {
		def.Naming.AliasedIn = maps.Collect(maps.All(def.Naming.AliasedIn))
		maps.DeleteFunc(def.Naming.AliasedIn, func(other string, _ uint64) bool { return !def.HasName(other) })
		def.Naming.AliasedIn[alias] = c.Version
	}
	def.Epoch++
	c.Inherit(def, alias)
	return nil
}

// Departure is what is recorded of the call that takes a name from a collection.
type Departure struct {
	Cluster string
	Call    uint64 // see Drop
	At      hlc.Timestamp
}

// RemoveAlias frees one of def's aliases.
func (c *Catalog) RemoveAlias(def *Collection, alias string, d Departure) {
	c.depart(def, alias, d)
	def.Naming.Aliases = slices.DeleteFunc(def.Naming.Aliases, func(other string) bool { return other == alias })
}

// Rename gives def a free name in place of its own. It keeps its aliases.
func (c *Catalog) Rename(def *Collection, name string, d Departure) error {
	if err := c.CheckRename(def, name); err != nil {
		return err
	}
	c.depart(def, def.Name, d)
	def.Naming.FormerNames = appendBounded(def.Naming.FormerNames, def.Name)
	def.Naming.Records, def.Naming.NamedIn = def.RecordName(), c.Version
	def.Name, def.Naming.OriginalDropped = name, 0 // A late copy has the old name.
	c.Inherit(def, name)
	return nil
}

// CheckRename returns the error that Rename would.
func (c *Catalog) CheckRename(def *Collection, name string) error {
	from, _ := SplitName(def.Name)
	if to, _ := SplitName(name); to != from && len(def.Naming.Aliases) > 0 {
		return failure.Invalid.Errorf("collection %q cannot move to another database until its aliases %q are dropped", def.Name, def.Naming.Aliases)
	}
	renamed := &Collection{Name: name}
	after := Catalog{Databases: c.Databases, Collections: append(slices.DeleteFunc(slices.Clone(c.Collections), hasID(def.ID)), renamed)}
	return cmp.Or(c.CheckFree(name), after.CheckRoom(renamed))
}

// RecordMove notes that def is giving up a name.
func (c *Catalog) RecordMove(def *Collection, name string, d Departure) {
	c.addMove(Move{Name: name, From: def.ID, Root: def.Root(d.Cluster), Version: c.Version, At: d.At})
}

// RecordMoveByDrop is RecordMove for a collection that is being dropped, and whose records are not stored under its name.
func (c *Catalog) RecordMoveByDrop(def *Collection, d Departure) {
	c.RecordMove(def, def.Name, d)
	if c.Allows(compat.Fenced) {
		c.Moves[len(c.Moves)-1].Records = def.RecordName()
	}
}

// NamesakeOf returns the Naming.Namesake of a collection that is created under a name.
func (c *Catalog) NamesakeOf(name string) RecordOf {
	moves := c.MovesOf(name)
	if len(moves) == 0 || moves[len(moves)-1].Records == "" {
		return RecordOf{}
	}
	return RecordOf{moves[len(moves)-1].From, moves[len(moves)-1].Records}
}

// RecordsInUse reports whether the records under a name are a live collection's, or are left to the next holder of another name.
func (c *Catalog) RecordsInUse(name string) bool {
	return c.RecordOwner(name) != nil || slices.ContainsFunc(c.Moves, func(m Move) bool { return m.Records == name })
}

// depart takes note that def, which lives on, is giving up a name.
func (c *Catalog) depart(def *Collection, name string, d Departure) {
	c.RecordDrop(name, d.Call)
	c.RecordMove(def, name, d)
	c.Moves[len(c.Moves)-1].Unfenced = c.Allows(compat.Fenced)
	c.Reroute(def)
}

// UnfencedMoves returns the moves that are Unfenced.
func (c *Catalog) UnfencedMoves() (moves []Move) {
	for i := range c.Moves {
		if c.Moves[i].Unfenced {
			moves = append(moves, c.Moves[i])
		}
	}
	return moves
}

// MarkFenced takes a move out of UnfencedMoves.
func (c *Catalog) MarkFenced(move Move, left hlc.Timestamp) {
	if i := slices.Index(c.Moves, move); i >= 0 {
		c.Moves[i].Unfenced = false
		if c.Allows(compat.Stamped) {
			c.Moves[i].Left = left
		}
	}
}

// RecordMoveFromDrop is called before a collection that exists takes a free name. If a drop freed the name, only a
// collection that is created under it inherits the record of last writes. Any other needs a move to stop retries.
func (c *Catalog) RecordMoveFromDrop(name string, now hlc.Timestamp) {
	var dropped uint64
	for _, d := range c.DropsOf(name) {
		if d.Key != "" || d.Name == "" {
			dropped = max(dropped, d.Version)
		}
	}
	if dropped != 0 && !slices.ContainsFunc(c.MovesOf(name), func(m Move) bool { return m.Version >= dropped }) {
		c.addMove(Move{Name: name, Version: dropped, At: now})
	}
}

func (c *Catalog) addMove(move Move) {
	c.Moves = append(c.Moves[max(0, len(c.Moves)-maxMoves+1):], move)
}

// Inherit links def to the earlier holders of a name that it is taking.
func (c *Catalog) Inherit(def *Collection, name string) {
	for _, move := range c.MovesOf(name) {
		if move.From != def.ID && move.From != 0 {
			def.Naming.Predecessors = appendBounded(def.Naming.Predecessors, move.Root)
		}
	}
	for _, key := range c.FormerKeys(&Collection{Name: name, Schema: def.Schema}) {
		def.FormerKeys = appendBounded(def.FormerKeys, key)
	}
}

// appendBounded adds an element to a set, from which the oldest goes if it is full.
func appendBounded[T comparable](set []T, element T) []T {
	if slices.Contains(set, element) {
		return set
	}
	return append(set[max(0, len(set)-maxPredecessors+1):], element)
}
