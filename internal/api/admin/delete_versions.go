package admin

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// This file copies the versions of a collection's deleted keys to a backup, and to a collection that is being restored.

type exportDeletesRequest struct {
	ID catalog.ID
	// EvenIfStalled settles for the sealed deletes if the others cannot be sealed.
	EvenIfStalled bool
}

// ExportDeletes passes to visit, in excerpts, the record of deletes of a collection that has had versioned ones. It may have been dropped.
func (c Client) ExportDeletes(ctx context.Context, id catalog.ID, evenIfStalled bool, visit func(excerpt []byte) error) error {
	err := c.call(ctx, "export-deletes", exportDeletesRequest{id, evenIfStalled}, nil, func(next chunk) error { return visit(next.Data) })
	if errors.Is(err, errNoRoute) { // A cluster with such a gateway has no versioned deletes.
		return nil
	}
	return err
}

func (s *Server) exportDeletes(ctx context.Context, r exportDeletesRequest, out reply) error {
	_, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID == r.ID })
	if i < 0 || !all[i].Naming.VersionedDeletes {
		return nil
	}
	if _, err := s.Gateway.RecordDeletes(ctx, r.ID); err != nil && !r.EvenIfStalled {
		return err
	}
	return s.Gateway.ExportDeletes(ctx, all[i], func(e lastwrite.Excerpt) error {
		data, err := json.Marshal(e)
		if err != nil {
			return err
		}
		return out.data(data, 0)
	})
}

type carryDeletesRequest struct {
	Target  catalog.ID
	Excerpt json.RawMessage
}

// CarryDeletes adds an excerpt from ExportDeletes to the record of a collection that is being restored. It may be repeated.
func (c Client) CarryDeletes(ctx context.Context, target catalog.ID, excerpt []byte) error {
	return persist(ctx, func(ctx context.Context) error {
		return c.call(ctx, "carry-deletes", carryDeletesRequest{target, excerpt}, nil, nil)
	})
}

func (s *Server) carryDeletes(ctx context.Context, r carryDeletesRequest, _ reply) error {
	var e lastwrite.Excerpt
	if err := errors.Join(json.Unmarshal(r.Excerpt, &e), e.Check()); err != nil {
		return failure.Invalid.Errorf("%v", err)
	}
	if _, err := s.Gateway.AwaitOpen(ctx, r.Target); err != nil {
		return err
	}
	if target := s.State.Catalog().Get(r.Target); target == nil || !target.Restoring() {
		return failure.Invalid.Errorf("deletes are added to a collection's record only during its restore")
	}
	return s.Gateway.CarryDeletes(ctx, r.Target, e)
}
