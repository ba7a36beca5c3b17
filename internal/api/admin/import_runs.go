package admin

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// ImportID is what the runs of one import have in common. Until one of them finishes, the store says when the first began.
type ImportID struct {
	Collection catalog.ID
	FirstBatch uint64 // its checksum
}

func (id ImportID) object() string {
	return fmt.Sprintf("%simports/%016x", id.Collection.Folder(), id.FirstBatch)
}

// BeginImport returns when an unfinished run of the import began, or zero if this is the first within the horizon.
func (c Client) BeginImport(ctx context.Context, id ImportID) (earlier hlc.Timestamp, err error) {
	err = c.callIfRaised(ctx, "begin-import", id, &earlier)
	return earlier, err
}

// EndImport records that every row is done, so that the next run is a new import.
func (c Client) EndImport(ctx context.Context, id ImportID) error {
	return c.callIfRaised(ctx, "end-import", id, nil)
}

// callIfRaised does nothing while the cluster may have gateways that lack the route.
func (c Client) callIfRaised(ctx context.Context, route string, id ImportID, answer any) error {
	return persist(ctx, func(ctx context.Context) error {
		version, err := c.ClusterVersion(ctx)
		if err != nil || version.Active < compat.Fenced {
			return err
		}
		return c.call(ctx, route, id, answer, nil)
	})
}

func (s *Server) beginImport(ctx context.Context, id ImportID, out reply) error {
	now, err := s.Gateway.Now(ctx, id.Collection)
	if err != nil {
		return err
	}
	stored, err := s.Store.Get(ctx, id.object())
	if err == nil {
		began, _ := strconv.ParseUint(string(stored), 10, 64)
		if earlier := hlc.Timestamp(began); earlier.Add(s.Gateway.Horizon()) > now {
			return out.answer(earlier)
		}
		err = s.Store.Delete(ctx, id.object())
	}
	if err == nil || errors.Is(err, blob.ErrNotFound) {
		err = s.Store.Put(ctx, id.object(), strconv.AppendUint(nil, uint64(now), 10))
	}
	if err != nil && !errors.Is(err, blob.ErrExists) {
		return failure.Unavailable.Errorf("cannot record the start of the import: %v", err)
	}
	return out.answer(hlc.Timestamp(0))
}

func (s *Server) endImport(ctx context.Context, id ImportID, _ reply) error {
	if err := s.Store.Delete(ctx, id.object()); err != nil {
		return failure.Unavailable.Errorf("every row was written, but that cannot be recorded: %v", err)
	}
	return nil
}
