package admin

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// sendImportedKeys sends a collection's keys as changes, if a bulk import may have filled it after some time. No log or record
// has those. It must follow the reading of the logs, so that it knows of every job that began before their end.
func (s *Server) sendImportedKeys(ctx context.Context, id catalog.ID, after hlc.Timestamp, send func([]takedown.Entry) error) error {
	if err := s.Gateway.Refresh(ctx); err != nil {
		return err
	}
	def, err := s.openRestored(id)
	if err != nil || def.BulkImportBase() < max(after, 1) {
		return err
	}
	return s.Gateway.EachImportedKey(ctx, def, func(keys []schema.Key) error {
		entries := make([]takedown.Entry, len(keys))
		for i, key := range keys {
			entries[i] = takedown.Entry{Key: takedown.DigestOf(key), Time: def.BulkImportBase()}
		}
		return send(entries)
	})
}
