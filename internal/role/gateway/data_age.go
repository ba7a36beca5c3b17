package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// NoteImportedData must precede the import of data that was read at some time. A name that later passes to the collection
// is then checked for its takedowns since that time, and not only for those since the collection was created.
func (g *Gateway) NoteImportedData(ctx context.Context, def *catalog.Collection, read hlc.Timestamp) error {
	if !g.Allows(compat.Stamped) || !g.State.Catalog().MustNoteData(def, read) {
		return nil
	}
	return g.change(ctx, func(c *catalog.Catalog) error {
		if def := c.Get(def.ID); def != nil {
			def.NoteData(read)
		}
		return nil
	})
}
