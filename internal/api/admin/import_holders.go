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
	return def.ClientsAfter(after) > after || movesForgotten || retyped || slices.ContainsFunc(current.Moves, movedSince)
}

// earlierTakedowns sends the takedowns since a time in the collections that then had one of holder's names, or that it was restored from.
func (s *Server) earlierTakedowns(ctx context.Context, holder *catalog.Collection, after hlc.Timestamp, send sendEntries) error {
	current, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	for _, t := range current.EarlierHolders(holder, all, after, s.ClusterID) {
		if s.hasUnmarkedPurges(t.Holder) {
			continue
		}
		served := takedown.Interval{After: t.After, Through: t.Through}
		reading, err := s.readTakedowns(ctx, takedownsRequest{t.Holder.ID, t.After}, takedownsIn(served, send))
		if err == nil {
			err = checkWhole(t.Holder, reading, served)
		}
		if err != nil {
			return err
		}
	}
	return nil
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
