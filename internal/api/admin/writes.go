package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// Writes passes to visit the keys of the rows that were written to a restored collection, by its restore too.
// The collection may have been dropped. Those whose record has expired or is lost are left out.
func (c Client) Writes(ctx context.Context, id catalog.ID, visit func([]takedown.Entry) error) error {
	if err := c.call(ctx, "writes", id, nil, decodeEntries(visit)); !errors.Is(err, errNoRoute) {
		return err
	}
	return nil
}

func (s *Server) writes(ctx context.Context, id catalog.ID, out reply) error {
	// The unsealed writes come first. Whatever is sealed meanwhile is then in the store.
	asking, cancel := context.WithTimeout(ctx, logsTimeout)
	defer cancel()
	recent, unreachable := s.Gateway.ChangesAfter(asking, id, 0)
	if unreachable != nil { // It is dropped, or stalled, which a reading of its deletes reports.
		recent.Changes, recent.After = nil, hlc.Max
	}
	send := func(entries []takedown.Entry) error { return out.data(takedown.Marshal(entries), 0) }
	for _, change := range recent.Changes {
		entries := make([]takedown.Entry, len(change.Rows.Keys))
		for i, key := range change.Rows.Keys {
			entries[i] = takedown.Entry{Key: takedown.DigestOf(key), Time: change.Time}
		}
		if err := send(entries); err != nil {
			return err
		}
	}
	_, all, err := s.allCollections(ctx)
	i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID == id })
	if err != nil || i < 0 || recent.After == 0 {
		return err
	}
	_, err = takedown.NewWriteRecord(s.Store, uint64(id)).Scan(ctx, takedown.Interval{Through: recent.After}, len(all[i].Shards), send)
	return err
}
