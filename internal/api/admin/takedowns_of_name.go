package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// deletionsPerChunk makes chunks of under 2 MB.
const deletionsPerChunk = 1 << 16

type nameTakedownsRequest struct {
	Name     string
	BackedUp *catalog.Collection // for gateways of cluster version 36
	Read     []catalog.ID
}

// NameTakedowns passes to visit the files of gateway.Gateway.TakedownsOfFreeName. If some are lost, or in logs that
// do not answer, it returns the reason. It fails if the store does.
func (c Client) NameTakedowns(ctx context.Context, name string, backedUp *catalog.Collection, read []catalog.ID, visit func(file []byte) error) (unread string, err error) {
	err = c.call(ctx, "name-takedowns", nameTakedownsRequest{name, backedUp, read}, &unread, func(next chunk) error { return visit(next.Data) })
	if errors.Is(err, errNoRoute) {
		return "", nil // Such a gateway keeps no takedowns with a name.
	}
	return unread, err
}

func (s *Server) nameTakedowns(ctx context.Context, r nameTakedownsRequest, out reply) error {
	if err := s.State.Refresh(ctx); err != nil {
		return failure.Unavailable.Errorf("cannot read the catalog: %v", err)
	}
	ctx, failedRead := blob.WatchReads(ctx)
	err := s.Gateway.TakedownsOfFreeName(ctx, r.Name, r.Read, func(deletions []takedown.Deletion) error {
		for some := range slices.Chunk(deletions, deletionsPerChunk) {
			if err := out.data(takedown.MarshalDeletions(some), 0); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && failedRead() != nil {
		return failure.Unavailable.Errorf("cannot read the takedowns under the name %q: %w", r.Name, failedRead())
	}
	if err != nil {
		return out.answer(err.Error())
	}
	return out.answer("")
}
