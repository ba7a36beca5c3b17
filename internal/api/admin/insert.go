package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

type insertRequest struct {
	Collection catalog.ID
	Rows       []byte
	// Batch, unless zero, names the rows, and their shard then adds them only once. Retry tells this call from another with that name.
	Batch uint64
	Retry shardclient.Retry
	importedAs
}

// insertWhole is Insert for a cluster below compat.Audited. It knows the rows only if they come as the same batch.
func (x *Importer) insertWhole(ctx context.Context, def *catalog.Collection, rows *schema.Rows, name uint64) (left LeftOut, err error) {
	request := insertRequest{Collection: def.ID, Rows: codec.Marshal(rows), importedAs: importedAs{x.Name, def}}
	if x.unraised {
		return left, x.insertUnnamed(ctx, request, rows.Len())
	}
	request.Batch, request.Retry = fingerprintOf(name), newRetry()
	err = persist(ctx, func(ctx context.Context) error { return x.Client.call(ctx, "insert-once", request, &left, nil) })
	return left, err
}

func fingerprintOf(name uint64) uint64 { return max(name%protocol.FingerprintLimit, 1) }

// insertUnnamed is for a cluster below compat.Stamped. A second attempt would store the rows twice,
// so it tries again only after the gateway has said that it is overloaded.
func (x *Importer) insertUnnamed(ctx context.Context, request insertRequest, rows int) error {
	return persist(ctx, func(ctx context.Context) error {
		err := x.Client.call(ctx, "insert", request, nil, nil)
		if code := failure.CodeOf(err); err != nil && (code == failure.Unknown || code == failure.Unavailable || code == failure.Internal) {
			return fmt.Errorf("a batch of %d rows may or may not have been inserted, and resuming inserts it again under new IDs: %v", rows, err)
		}
		return err
	})
}

// decodeNewRows returns a collection with auto IDs, and some rows for it.
func (s *Server) decodeNewRows(id catalog.ID, encoded []byte) (*catalog.Collection, *schema.Rows, error) {
	def := s.State.Catalog().Get(id)
	if def == nil {
		return nil, nil, failure.NotFound.Errorf("the collection has been dropped")
	}
	var rows schema.Rows
	if err := codec.Unmarshal(encoded, &rows); err != nil || rows.Dim() != def.Schema.Dim || !def.Schema.AutoID {
		return nil, nil, failure.Invalid.Errorf("these are not new rows of collection %q", def.Name)
	}
	return def, &rows, nil
}

func (s *Server) insert(ctx context.Context, r insertRequest, out reply) error {
	def, rows, err := s.decodeNewRows(r.Collection, r.Rows)
	if err != nil {
		return err
	}
	ctx = gateway.Decoded(ctx, "", def)
	retry := shardclient.Retry{Fingerprint: rand.Uint64()} // which chooses the shard
	if r.Batch != 0 {
		retry = shardclient.Retry{ID: r.Retry.ID, Expiry: r.Retry.Expiry, Fingerprint: r.Batch}
		retry.AsOf, retry.Unique, retry.Unkeyed = gateway.AsOfUnknown, true, true
	}
	return r.under(ctx, def, func(ctx context.Context) error {
		free, err := gateway.ChooseKeys(ctx, s.Gateway, def, rows.Keys, retry)
		if err == nil {
			_, _, err = gateway.InsertNew(ctx, s.Gateway, def, *rows, free, retry)
		}
		if r.Batch != 0 && errors.Is(err, shardclient.ErrSuperseded) {
			return out.answer(LeftOut{Repeated: rows.Len()})
		}
		if errors.Is(err, failure.Unknown) {
			return failure.Unknown.Errorf("%v", err) // Whatever the cause, the command must not build these rows again.
		}
		return err
	})
}
