package admin

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// WritesQuery asks for the clients' writes in one collection that may follow some deletes in another.
type WritesQuery struct {
	In catalog.GlobalID
	// No write later than Through is wanted. With 0, only the checkpoints are.
	Through hlc.Timestamp
	// DeletedIn is the other collection, and Deleted is no later than the earliest delete there, nor than its position here.
	// With no such collection, the query is for all the writes later than Deleted.
	DeletedIn catalog.ID
	Deleted   hlc.Timestamp
}

// WritesAnswer says how to interpret the writes that a WritesQuery found.
type WritesAnswer struct {
	// Checkpoints order them with the deletes.
	Checkpoints takedown.Checkpoints
	// No write later than CompleteAfter is missing.
	CompleteAfter hlc.Timestamp
	// Lost are the intervals whose writes force-recover may have given up.
	Lost []takedown.Interval
	// Parent, unless empty, is the collection whose writes up to BackupTime this one was restored with.
	Parent     catalog.GlobalID
	BackupTime hlc.Timestamp
}

// Writes passes to visit the writes that q asks for.
func (c Client) Writes(ctx context.Context, q WritesQuery, visit func([]takedown.Entry) error) (answer WritesAnswer, err error) {
	err = c.call(ctx, "writes", q, &answer, func(next chunk) error {
		entries, err := takedown.Unmarshal(next.Data)
		if err != nil {
			return err
		}
		return visit(entries)
	})
	return answer, err
}

func (s *Server) writes(ctx context.Context, q WritesQuery, out reply) error {
	_, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID.In(s.ClusterID) == q.In })
	// One that opened after the writes in question is another collection, to which a rolled-back store has given the same ID.
	if i < 0 || len(all[i].Shards) == 0 || all[i].Origin != nil && q.Through != 0 && q.Through < all[i].Origin.Opened {
		return out.answer(WritesAnswer{CompleteAfter: q.Through})
	}
	def, answer := all[i], WritesAnswer{}
	answer.Checkpoints, err = takedown.ReadCheckpoints(ctx, s.Store, uint64(q.DeletedIn), uint64(def.ID))
	if err != nil {
		return err
	}
	answer.Lost, err = takedown.NewRecord(s.Store, uint64(def.ID)).Lost(ctx, 0)
	if err != nil {
		return err
	}
	var opened hlc.Timestamp // Earlier writes were the restore's.
	if origin := def.Origin; origin != nil {
		opened, answer.Parent, answer.BackupTime = origin.Opened, origin.Parent, origin.BackupTime
		answer.Checkpoints = takedown.NewCheckpoints(append(answer.Checkpoints, takedown.Checkpoint{Deletes: origin.Follows[q.DeletedIn], Writes: opened})...)
		if origin.Parent == "" {
			answer.CompleteAfter = opened
		}
	}
	wanted := takedown.Interval{After: max(opened, min(q.Deleted, answer.Checkpoints.WritesAfter(q.Deleted))), Through: q.Through}
	if wanted.After >= wanted.Through {
		return out.answer(answer)
	}
	gaps, err := takedown.NewWriteRecord(s.Store, uint64(def.ID)).Scan(ctx, wanted, len(def.Shards), func(entries []takedown.Entry) error {
		entries = slices.DeleteFunc(entries, func(e takedown.Entry) bool { return e.Time > wanted.Through })
		return out.data(takedown.Marshal(entries), 0)
	})
	if err != nil {
		return err
	}
	if len(gaps) > 0 {
		answer.CompleteAfter = gaps[len(gaps)-1].Through
	}
	return out.answer(answer)
}
