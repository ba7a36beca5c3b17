package admin

import (
	"context"
	"errors"
	"slices"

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

// NameTakedowns passes to visit the files of gateway.Gateway.TakedownsOfFreeName. If those cannot all be read, it returns the reason.
func (c Client) NameTakedowns(ctx context.Context, name string, backedUp *catalog.Collection, read []catalog.ID, visit func(file []byte) error) (unread string, err error) {
	err = c.call(ctx, "name-takedowns", nameTakedownsRequest{name, backedUp, read}, &unread, func(next chunk) error { return visit(next.Data) })
	if errors.Is(err, errNoRoute) {
		return "", nil // Such a gateway keeps no takedowns with a name.
	}
	return unread, err
}

func (s *Server) nameTakedowns(ctx context.Context, r nameTakedownsRequest, out reply) error {
	err := s.Gateway.TakedownsOfFreeName(ctx, r.Name, r.Read, func(deletions []takedown.Deletion) error {
		for some := range slices.Chunk(deletions, deletionsPerChunk) {
			if err := out.data(takedown.MarshalDeletions(some), 0); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return out.answer(err.Error())
	}
	return out.answer("")
}
