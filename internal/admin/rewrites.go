package admin

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/takedown"
)

type writesRequest struct {
	Backup Snapshot
	After  hlc.Timestamp
}

// Writes passes to visit the clients' writes later than after that a backup reflects: those made in its
// collection, and in the collections that that one was restored from. It returns a time after which none is missing.
func (c Client) Writes(ctx context.Context, backup Snapshot, after hlc.Timestamp, visit func([]takedown.Entry)) (completeAfter hlc.Timestamp, err error) {
	err = c.call(ctx, "writes", writesRequest{backup, after}, &completeAfter, func(next chunk) error {
		entries, err := takedown.Unmarshal(next.Data)
		if err == nil {
			visit(entries)
		}
		return err
	})
	return completeAfter, err
}

func (s *Server) writes(ctx context.Context, r writesRequest, out reply) error {
	_, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	id, through := r.Backup.Collection.ID.In(r.Backup.Cluster), r.Backup.Time
	for {
		i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID.In(s.ClusterID) == id })
		if i < 0 || len(all[i].Shards) == 0 {
			return out.answer(through)
		}
		def, wanted := all[i], takedown.Interval{After: r.After, Through: through}
		if def.Origin != nil {
			wanted.After = max(wanted.After, def.Origin.Opened) // Earlier writes were the restore's.
		}
		gaps, err := takedown.NewWriteRecord(s.Store, uint64(def.ID)).Scan(ctx, wanted, len(def.Shards), func(entries []takedown.Entry) error {
			entries = slices.DeleteFunc(entries, func(e takedown.Entry) bool { return e.Time > wanted.Through })
			return out.data(takedown.Marshal(entries), 0)
		})
		switch {
		case err != nil:
			return err
		case len(gaps) > 0:
			return out.answer(gaps[len(gaps)-1].Through)
		case def.Origin == nil:
			return out.answer(r.After)
		case def.Origin.Parent == "":
			return out.answer(def.Origin.Opened)
		case def.Origin.BackupTime <= r.After:
			return out.answer(r.After)
		}
		id, through = def.Origin.Parent, def.Origin.BackupTime
	}
}
