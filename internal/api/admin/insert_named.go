package admin

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file adds each of an import's rows with auto IDs only once. A row's name chooses its shard, which records it. See protocol.GuardFlags.Names.

// Batch names some rows with auto IDs, as of the time at which their data was read.
type Batch struct {
	// Whole is the name of them all, which is all that a cluster below compat.Audited records.
	Whole uint64
	// Rows has each one's, under protocol.FingerprintLimit.
	Rows []uint64
	AsOf hlc.Timestamp
}

type namedRequest struct {
	Collection catalog.ID
	Batch      Batch
	Rows       []byte
	importedAs
}

type newRowsAnswer struct {
	// Named is false below compat.Audited.
	Named bool
	// New has the positions of the rows that no import has added.
	New []int
}

// Insert writes valid rows under new auto IDs, except for those that have been added within the horizon.
func (x *Importer) Insert(ctx context.Context, def *catalog.Collection, rows *schema.Rows, batch Batch) (LeftOut, error) {
	var answer newRowsAnswer
	request := namedRequest{Collection: def.ID, Batch: batch}
	err := persist(ctx, func(ctx context.Context) error { return x.Client.call(ctx, "new-rows", request, &answer, nil) })
	if errors.Is(err, errNoRoute) || err == nil && !answer.Named {
		return x.insertWhole(ctx, def, rows, batch.Whole)
	}
	left := LeftOut{Repeated: rows.Len() - len(answer.New)}
	if err != nil || len(answer.New) == 0 {
		return left, err
	}
	rows, request.Batch.Rows = rowsAt(rows, batch.Rows, answer.New)
	request.Rows, request.importedAs = codec.Marshal(rows), importedAs{x.Name, def}
	return left, persist(ctx, func(ctx context.Context) error { return x.Client.call(ctx, "insert-named", request, nil, nil) })
}

// MayHaveWhole reports whether a batch is on record as a whole, or the cluster is one that records nothing else.
func (x *Importer) MayHaveWhole(ctx context.Context, def *catalog.Collection, batch Batch) (bool, error) {
	batch.Rows = []uint64{max(batch.Whole%protocol.FingerprintLimit, 1)} // No row has this name, so it is new unless the whole is known.
	var answer newRowsAnswer
	err := persist(ctx, func(ctx context.Context) error {
		return x.Client.call(ctx, "new-rows", namedRequest{Collection: def.ID, Batch: batch}, &answer, nil)
	})
	if errors.Is(err, errNoRoute) {
		return true, nil
	}
	return len(answer.New) == 0, err
}

// rowsAt returns a copy of the rows at some positions, and their names.
func rowsAt(rows *schema.Rows, names []uint64, positions []int) (selected *schema.Rows, theirs []uint64) {
	selected = new(schema.Rows)
	for _, i := range positions {
		selected.Append(rows.Row(i))
		theirs = append(theirs, names[i])
	}
	return selected, theirs
}

func (s *Server) newRows(ctx context.Context, r namedRequest, out reply) error {
	def, err := s.importedInto(ctx, r.Collection)
	if err != nil {
		return err
	}
	answer := newRowsAnswer{Named: s.State.Catalog().Allows(compat.Audited)}
	if !answer.Named {
		return out.answer(answer)
	}
	addedWhole, err := s.Gateway.HasBatch(ctx, def.ID, fingerprintOf(r.Batch.Whole))
	if err == nil && !addedWhole {
		answer.New, err = s.Gateway.NewRows(ctx, def, r.Batch.Rows, r.Batch.AsOf)
	}
	if err != nil {
		return err
	}
	return out.answer(answer)
}

func (s *Server) insertNamed(ctx context.Context, r namedRequest, _ reply) error {
	def, rows, err := s.decodeNewRows(r.Collection, r.Rows)
	switch {
	case err != nil:
		return err
	case len(r.Batch.Rows) != rows.Len():
		return failure.Invalid.Errorf("%d rows have %d names", rows.Len(), len(r.Batch.Rows))
	case !s.State.Catalog().Allows(compat.Audited):
		return errStaleDefinition
	}
	var shards panics.Group
	for _, positions := range gateway.NamesByShard(def, r.Batch.Rows) {
		shards.Go(func() error {
			return r.under(gateway.Decoded(ctx, "", def), def, func(ctx context.Context) error {
				part, names := rowsAt(rows, r.Batch.Rows, positions)
				return s.insertInShard(ctx, def, part, names, r.Batch.AsOf)
			})
		})
	}
	return shards.Wait()
}

// insertInShard passes over the rows that an earlier attempt, or another import, has added since the command asked.
func (s *Server) insertInShard(ctx context.Context, def *catalog.Collection, rows *schema.Rows, names []uint64, asOf hlc.Timestamp) error {
	for rows.Len() > 0 {
		retry := shardclient.Retry{Fingerprint: names[0], GuardFlags: protocol.NamedRows(names, asOf)}
		free, err := gateway.ChooseKeys(ctx, s.Gateway, def, rows.Keys, retry)
		if err == nil {
			_, _, err = gateway.InsertNew(ctx, s.Gateway, def, *rows, free, retry)
		}
		if !errors.Is(err, shardclient.ErrSuperseded) {
			return err
		}
		positions, err := s.Gateway.NewRows(ctx, def, names, asOf)
		if err != nil {
			return err
		}
		if len(positions) == len(names) {
			return failure.Unavailable.Errorf("another write of the same rows is under way")
		}
		rows, names = rowsAt(rows, names, positions)
	}
	return nil
}
