package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

type insertRequest struct {
	Collection catalog.ID
	Rows       []byte
	importedAs
}

// Insert writes valid rows under new auto IDs, so no key is ever banned. A second attempt would store them
// twice, so it tries again only after the gateway has said that it is overloaded.
func (x *Importer) Insert(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (banned []schema.Key, err error) {
	request := insertRequest{def.ID, codec.Marshal(rows), importedAs{x.Name, def}}
	return nil, persist(ctx, func(ctx context.Context) error {
		err := x.Client.call(ctx, "insert", request, nil, nil)
		if code := failure.CodeOf(err); err != nil && (code == failure.Unknown || code == failure.Unavailable || code == failure.Internal) {
			return fmt.Errorf("a batch of %d rows may or may not have been inserted, and resuming inserts it again under new IDs: %v", rows.Len(), err)
		}
		return err
	})
}

func (s *Server) insert(ctx context.Context, r insertRequest, _ reply) error {
	def := s.State.Catalog().Get(r.Collection)
	if def == nil {
		return failure.NotFound.Errorf("the collection has been dropped")
	}
	ctx = gateway.Decoded(ctx, "", def)
	var rows schema.Rows
	if err := codec.Unmarshal(r.Rows, &rows); err != nil || rows.Dim() != def.Schema.Dim || !def.Schema.AutoID {
		return failure.Invalid.Errorf("these are not new rows of collection %q", def.Name)
	}
	retry := shardclient.Retry{Fingerprint: rand.Uint64()} // which chooses the shard
	return r.under(ctx, def, func(ctx context.Context) error {
		free, err := gateway.ChooseKeys(ctx, s.Gateway, def, rows.Keys, retry)
		if err == nil {
			_, _, err = gateway.InsertNew(ctx, s.Gateway, def, rows, free, retry)
		}
		if errors.Is(err, failure.Unknown) {
			return failure.Unknown.Errorf("%v", err) // Whatever the cause, the command must not build these rows again.
		}
		return err
	})
}
