package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/view"
)

// search answers one request from one view at one snapshot.
type search struct {
	*collection
	view    *heldView
	mask    mask
	request read.Request
	// effort is about how many cells to probe. Zero means every region, whole.
	effort float64
}

// run asks both sides, and asks again while the mask takes too much of what they
// say. A few spare rows nearly always do. A mass takedown of one neighbourhood
// needs a longer list, and in the end the whole mask goes with the question.
func (s *search) run(ctx context.Context) (read.Result, error) {
	if s.request.Mode == read.Count {
		sealed, grown := s.mask.all()
		found, err := s.ask(ctx, 0, sealed, grown)
		return read.Result{Count: found.count()}, err
	}
	limit := s.request.Limit
	ask := limit + 2 + limit/8
	var sealed, grown []schema.Key
	for round := 0; ; round++ {
		found, err := s.ask(ctx, ask, sealed, grown)
		if err != nil {
			return read.Result{}, err
		}
		best := found.merge(limit, &s.mask)
		if best.duplicates > 0 {
			s.g.metrics.duplicates.Add(float64(best.duplicates))
			s.g.Log.Error("a row was found twice", "view", s.view.Number, "snapshot", s.mask.snapshot)
		}
		if best.complete && (len(best.hits) == limit || s.effort == 0) {
			return read.Result{Hits: best.hits}, nil
		}
		s.g.metrics.reasks.Inc()
		if best.complete { // The cells probed hold too few rows.
			s.setEffort(8 * s.effort)
		} else if ask = min(4*ask, 2*read.MaxLimit); round > 0 {
			sealed, grown = s.mask.all()
		}
	}
}

// ask has every region and every shard give its best limit rows, less those excluded.
func (s *search) ask(ctx context.Context, limit int, excludeSealed, excludeGrown []schema.Key) (findings, error) {
	def, found := s.def.Load(), findings{asked: limit}
	request := s.request
	request.Limit = limit
	pace := slow
	if _, byKey, _ := request.Filter.Keys(); s.effort > 0 || byKey || request.Mode == read.Nearest && s.view.atlas.Table.Cells() <= smallCollection {
		pace = quick
	}

	sealed := scatter{s.g, protocol.KindReadSealed, pace, func(w *codec.Writer, parts []part) {
		m := protocol.ReadSealed{Collection: def.ID, Stamp: s.view.Stamp, Request: request}
		m.Request.Exclude = excludeSealed
		for _, p := range parts {
			m.Regions = append(m.Regions, protocol.RegionCells{ID: view.RegionID(p.id), Cells: p.cells})
		}
		m.Encode(w)
	}}
	grown := scatter{s.g, protocol.KindReadGrowing, pace, func(w *codec.Writer, parts []part) {
		m := protocol.ReadGrowing{
			Shard: catalog.ShardID{Collection: def.ID, Index: int(parts[0].id)},
			After: s.mask.frontier, Through: s.mask.snapshot, Request: request,
		}
		m.Request.Exclude = excludeGrown
		m.Encode(w)
	}}
	if s.mask.snapshot > s.mask.frontier {
		found.grown = make([]read.Result, len(def.shards))
	}
	err := each(ctx, 1+len(found.grown), func(ctx context.Context, i int) (err error) {
		if i == 0 {
			found.sealed, err = sealed.ask(ctx, s.route(), nil)
			return err
		}
		shard := def.shards[i-1]
		shard.favourite = s.logs.Leader(i - 1) // followers learn of commits late
		results, err := grown.ask(ctx, []part{shard}, nil)
		if err == nil {
			found.grown[i-1] = results[0]
		}
		return err
	})
	return found, err
}
