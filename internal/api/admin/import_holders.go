package admin

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A shard's leader knows the takedowns of its own collection, and of the dropped ones whose name that was created with. This file
// reads the others that an import must not undo. They were made before the collection had its names, so one reading lasts until it gains another.

// hasUnknownPast reports whether some takedowns since a time concern def, and may be unknown to its leaders.
func hasUnknownPast(current *catalog.Catalog, def *catalog.Collection, after hlc.Timestamp) bool {
	movedSince := func(m catalog.Move) bool {
		// No time dates the earlier holders of a name that def gave up, since its own logs may have been idle.
		gaveUpTakenName := m.From == def.ID && m.Name != def.RecordName()
		return gaveUpTakenName || max(m.At, m.Left) > after && (def.HasName(m.Name) || m.Name == def.RecordName())
	}
	movesForgotten := len(def.Naming.Predecessors) > 0 && len(current.Moves) > 0 && current.Moves[0].At > after
	otherKeys := func(d catalog.Drop) bool { return d.KeyType != 0 && d.KeyType != def.Schema.Key.Type }
	retyped := def.Created() > after && slices.ContainsFunc(current.DropsOf(def.Name), otherKeys)
	return clientsAfter(def, after) > after || movesForgotten || retyped || slices.ContainsFunc(current.Moves, movedSince)
}

// earlierTakedowns sends the takedowns since a time in the collections that then had one of holder's names, or that it was restored from.
func (s *Server) earlierTakedowns(ctx context.Context, holder *catalog.Collection, after hlc.Timestamp, send sendEntries) error {
	current, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	for _, def := range all {
		if def.ID == holder.ID || def.Restoring() || s.hasUnmarkedPurges(def) {
			continue
		}
		served := s.servedBefore(current, def, holder, after)
		if served.Through <= served.After || def.DroppedAt() != 0 && def.DroppedAt() <= after {
			continue
		}
		reading, err := s.readTakedowns(ctx, takedownsRequest{def.ID, clientsAfter(def, after)}, takedownsIn(served, send))
		if err == nil {
			err = checkWhole(def, reading, served)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// servedBefore returns the time, from after on, for which def served the clients that holder now does. It is empty if there was none.
func (s *Server) servedBefore(current *catalog.Catalog, def, holder *catalog.Collection, after hlc.Timestamp) takedown.Interval {
	served := takedown.Interval{After: hlc.Max}
	if origin := holder.Origin; origin != nil && origin.Root == def.Root(s.ClusterID) {
		id := def.ID.In(s.ClusterID)
		if id == origin.Parent || id == origin.Root {
			served = takedown.Interval{After: after, Through: origin.Opened}
		}
	}
	for _, name := range slices.Concat([]string{holder.Name}, holder.Naming.Aliases, holder.Naming.AllAliases, holder.Naming.FormerNames) {
		moves, leftIn := movesBefore(current, holder, name)
		if !holder.HasName(name) && uint64(def.ID) > leftIn {
			continue
		}
		var until hlc.Timestamp
		for _, move := range moves {
			if move.From == def.ID {
				until = max(move.At, move.Left)
			}
		}
		moveForgotten := until == 0 && holder.HasName(name) && len(current.Moves) > 0 && (Relative{}).Named(def).HasHadName(name)
		if def.HasName(name) {
			until = def.DroppedAt()
			if until > after {
				until = hlc.Max
			}
		} else if moveForgotten {
			until = current.Moves[0].At
		}
		if until > after {
			served = takedown.Interval{After: min(served.After, current.ServedSince(def, name, after)), Through: max(served.Through, until)}
		}
	}
	return served
}

// movesBefore returns a name's moves before holder gave it up, and the version of the catalog in which it did, if that is known.
// The takedowns until then concern an import, since the name may come back. That move would check only the later ones.
func movesBefore(current *catalog.Catalog, holder *catalog.Collection, name string) (_ []catalog.Move, leftIn uint64) {
	moves := current.MovesOf(name)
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

// clientsAfter moves a time past the deletes that a collection's restore replayed.
func clientsAfter(def *catalog.Collection, after hlc.Timestamp) hlc.Timestamp {
	if def.Origin != nil {
		return max(after, def.Origin.Opened)
	}
	return after
}

// takedownsIn passes on the takedowns of an interval.
func takedownsIn(wanted takedown.Interval, send sendEntries) sendEntries {
	return func(entries []takedown.Entry) error {
		return send(slices.DeleteFunc(entries, func(e takedown.Entry) bool {
			return e.Cause.Clears() || e.Time <= wanted.After || e.Time > wanted.Through
		}))
	}
}

func checkWhole(def *catalog.Collection, reading Reading, wanted takedown.Interval) error {
	if !slices.ContainsFunc(reading.Gaps, func(gap takedown.Interval) bool { return gap.After < wanted.Through && gap.Through > wanted.After }) {
		return nil
	}
	return failure.Unavailable.Errorf("part of the record of the deletes in %q cannot be read, so the rows cannot be checked; "+
		"if it is lost, import data that was read after that loss, and give its time with --as-of", def.Name)
}
