package catalog

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// This file says whose takedowns an import must not undo. See journal/handoff/imports-and-takedowns.md.

// Remembered returns the time since which every takedown is on record.
func Remembered(now hlc.Timestamp, horizon time.Duration) hlc.Timestamp {
	return now.Add(-min(horizon, now.Time().Sub(time.Unix(1, 0))))
}

// ClientsAfter moves a time past the deletes that c's restore replayed.
func (c *Collection) ClientsAfter(after hlc.Timestamp) hlc.Timestamp {
	if c.Origin != nil {
		return max(after, c.Origin.Opened)
	}
	return after
}

// EarlierHolders returns the collections that have had one of holder's names since a time, or that it was restored from.
// The history is History's.
func (c *Catalog) EarlierHolders(holder *Collection, history []*Collection, after hlc.Timestamp, cluster string) (tenures []Tenure) {
	for _, def := range history {
		if def.ID == holder.ID || def.Restoring() || def.DroppedAt() != 0 && def.DroppedAt() <= after {
			continue
		}
		served := c.servedBefore(def, holder, after, cluster)
		served.After = def.ClientsAfter(served.After)
		if served.After < served.Through {
			tenures = append(tenures, served)
		}
	}
	return tenures
}

// servedBefore returns the time, from after on, for which def served the clients that holder now does. It is empty if there was none.
func (c *Catalog) servedBefore(def, holder *Collection, after hlc.Timestamp, cluster string) Tenure {
	served := Tenure{Holder: def, After: hlc.Max}
	if origin := holder.Origin; origin != nil && origin.Root == def.Root(cluster) {
		id := def.ID.In(cluster)
		if id == origin.Parent || id == origin.Root {
			served = Tenure{Holder: def, After: after, Through: origin.Opened}
		}
	}
	for _, name := range slices.Concat([]string{holder.Name}, holder.Naming.Aliases, holder.Naming.AllAliases, holder.Naming.FormerNames) {
		moves, leftIn := c.movesBefore(holder, name)
		if !holder.HasName(name) && uint64(def.ID) > leftIn {
			continue
		}
		var until hlc.Timestamp
		for _, move := range moves {
			if move.From == def.ID {
				until = max(move.At, move.Left)
			}
		}
		moveForgotten := until == 0 && holder.HasName(name) && len(c.Moves) > 0 && def.hasHad(name)
		if def.HasName(name) {
			until = def.DroppedAt()
			if until > after {
				until = hlc.Max
			}
		} else if moveForgotten {
			until = c.Moves[0].At
		}
		if until > after {
			served = Tenure{Holder: def, After: min(served.After, c.ServedSince(def, name, after)), Through: max(served.Through, until)}
		}
	}
	return served
}

// movesBefore returns a name's moves before holder gave it up, and the version of the catalog in which it did, if that is known.
// The takedowns until then concern an import, since the name may come back.
func (c *Catalog) movesBefore(holder *Collection, name string) (_ []Move, leftIn uint64) {
	moves := c.MovesOf(name)
	if holder.HasName(name) {
		return moves, 0
	}
	for i, move := range slices.Backward(moves) {
		if move.From == holder.ID {
			return moves[:i], move.Version
		}
	}
	return nil, 0
}
