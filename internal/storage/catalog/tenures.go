package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// This file says whose takedowns a name has, when it is about to pass. See journal/api/a-name-keeps-its-takedowns.md.

// Tenure is a time for which one collection had a name.
type Tenure struct {
	// Holder is only an outline, as from History, if the collection has been dropped.
	Holder *Collection
	// The deletes in (After, Through] count as the name's. Through is hlc.Max unless the holder has outlived the tenure.
	After, Through hlc.Timestamp
	// IsCopy says that the name's next holder IsRestoredCopyOf this one.
	IsCopy bool
	// Opened is when that copy opened, in its own logs.
	Opened hlc.Timestamp
	// Settled is Opened if the copy's restore has settled this holder's earlier deletes, and is otherwise zero.
	// Those deletes count only against the rows that clients have written there since.
	Settled hlc.Timestamp
}

// Taker is a collection to which an alias is about to be switched, with no forwarding. Until then, each takedown in the
// alias's holder sees to it that the taker does not show its keys, or else stops the switch by removing this mark.
type Taker struct {
	ID ID `json:"ID"`
	// MarkedIn is the version of the catalog that added the mark.
	MarkedIn uint64 `json:"MarkedIn"`
	// HolderAt and At are times in the holder's logs and in the taker's, from before that.
	HolderAt hlc.Timestamp `json:"HolderAt"`
	At       hlc.Timestamp `json:"At"`
}

// RemoveTaker reports whether n had the mark.
func (n *Naming) RemoveTaker(taker Taker) bool {
	had := slices.Contains(n.Takers, taker)
	n.Takers = slices.DeleteFunc(slices.Clone(n.Takers), func(other Taker) bool { return other == taker })
	return had
}

// IsRestoredCopyOf reports whether c's restore left out the rows that another collection had deleted by then.
func (c *Collection) IsRestoredCopyOf(other *Collection, cluster string) bool {
	if c.Origin == nil {
		return false
	}
	for id := range c.Origin.Replayed {
		if strings.HasPrefix(string(id)+"/", string(other.ID.In(cluster))+"/") {
			return true
		}
	}
	return c.Origin.Root == other.Root(cluster)
}

// NeedsHistory reports whether a dropped collection may have had a name.
func (c *Catalog) NeedsHistory(name string) bool {
	// An entry that only records a move counts too, since it replaces the name's earlier one. See RecordDrop.
	return slices.ContainsFunc(c.DropsOf(name), func(d Drop) bool { return d.Key != "" || d.Name == "" })
}

// TenuresBefore returns the tenures of a name that is to pass to a collection, oldest first. There are none if that was its last holder.
// The history is History's, and may be nil unless NeedsHistory.
func (c *Catalog) TenuresBefore(name string, to *Collection, history []*Collection, cluster string) []Tenure {
	tenures := c.tenuresOf(name, history)
	if len(tenures) > 0 && tenures[len(tenures)-1].Holder.ID == to.ID {
		return nil
	}
	// A restore keeps a row that another collection deleted before the backup. That is right
	// only for the name's earlier holders, against which the backed-up one was checked.
	settled := false
	for i := range slices.Backward(tenures) {
		t := &tenures[i]
		t.After = t.Holder.ClientsAfter(max(t.After, c.clientsLeft(t.Holder, name, to)))
		t.IsCopy = to.IsRestoredCopyOf(t.Holder, cluster)
		if !t.IsCopy {
			continue
		}
		t.Opened = to.Origin.Opened
		settled = settled || to.Origin.Parent == t.Holder.ID.In(cluster)
		if settled {
			t.Settled = t.Opened
		}
	}
	return tenures
}

// clientsLeft returns, for a name that was a collection's own, when its first alias passed straight to another.
// The takedowns until then were checked, and clients have since been relisting keys in that other. Otherwise it returns zero.
func (c *Catalog) clientsLeft(holder *Collection, name string, to *Collection) hlc.Timestamp {
	if len(holder.Naming.AllAliases) == 0 || slices.Contains(holder.Naming.AllAliases, name) {
		return 0
	}
	alias := holder.Naming.AllAliases[0]
	moves := c.MovesOf(alias)
	if len(moves) == 0 || moves[len(moves)-1].From != holder.ID || !to.HasName(alias) {
		return 0
	}
	return cmp.Or(moves[len(moves)-1].Left, moves[len(moves)-1].At)
}

// tenuresOf leaves out the dropped holders that the history lacks.
func (c *Catalog) tenuresOf(name string, history []*Collection) (tenures []Tenure) {
	var taken hlc.Timestamp // when the next holder took the name, if it existed before
	add := func(holder *Collection, through hlc.Timestamp) {
		if holder != nil && !holder.Restoring() {
			tenures = append(tenures, Tenure{Holder: holder, After: taken, Through: through})
		}
		taken = 0
	}
	for _, move := range c.departures(name, history) {
		holder := c.Get(move.From)
		if i := slices.IndexFunc(history, hasID(move.From)); holder == nil && i >= 0 {
			holder = history[i]
		}
		if move.Unfenced || move.Records != "" {
			add(holder, hlc.Max)
		} else {
			add(holder, cmp.Or(move.Left, move.At))
		}
		taken = move.Taken
	}
	add(c.Resolve(name), hlc.Max)
	return tenures
}

// departures returns the moves of a name, and one in place of each drop that recorded none.
func (c *Catalog) departures(name string, history []*Collection) []Move {
	moves := c.MovesOf(name)
	for _, def := range history {
		recorded := func(m Move) bool { return m.From == def.ID && m.Records != "" }
		if def.Name != name || !c.Dropped(def.ID) || slices.ContainsFunc(moves, recorded) {
			continue
		}
		next := slices.IndexFunc(moves, func(m Move) bool { return m.Version > uint64(def.ID) && m.At >= def.DroppedAt() })
		if next < 0 {
			next = len(moves)
		}
		moves = slices.Insert(moves, next, Move{From: def.ID, Records: def.RecordName(), At: def.DroppedAt()})
	}
	return moves
}
