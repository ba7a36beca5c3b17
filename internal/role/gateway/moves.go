package gateway

import (
	"context"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file makes a name's move take effect at one moment: no gateway uses the name's next holder while another can still use
// the last. Whoever needs the name fences that holder, so nothing depends on the mover. See journal/cluster/one-moment.md.

// resolve looks up a name, and returns once none of its earlier holders answers to it.
func (g *Gateway) resolve(ctx context.Context, name string, lookUp func(context.Context, string) (*catalog.Collection, error)) (*catalog.Collection, error) {
	def, err := lookUp(ctx, name)
	for _, move := range g.State.Catalog().UnfencedMoves() {
		if move.Name != name {
			continue
		}
		if err := g.fenceMove(ctx, move); err != nil {
			return nil, failure.Unavailable.Errorf("the name %q is moving, and the collection that had it has yet to give it up: %v", name, err)
		}
	}
	return def, err
}

func (g *Gateway) fenceMove(ctx context.Context, move catalog.Move) error {
	if _, done := g.fencedMoves.Load(move); done {
		return nil
	}
	return g.shareWork(ctx, fmt.Sprint(move), func(ctx context.Context) error {
		err := g.fenceChanged(ctx, move.From)
		if err == nil {
			g.fencedMoves.Store(move, true)
		}
		return err
	})
}

// finishMove ends a call that has taken a name from a collection, and may have given it to another.
func (g *Gateway) finishMove(ctx context.Context, from catalog.ID, to ...catalog.ID) error {
	if err := failpoint.Hit("move/published"); err != nil {
		return failure.Unknown.Errorf("%v", err)
	}
	published := g.State.Catalog()
	if err := g.fenceChanged(ctx, append([]catalog.ID{from}, to...)...); err != nil {
		return err
	}
	for _, move := range published.UnfencedMoves() {
		if move.From == from {
			g.recordFence(ctx, move)
		}
	}
	return nil
}

// finishAbandonedMoves finishes the moves whose callers could not, so that their names stop depending on their last holders' logs.
func (g *Gateway) finishAbandonedMoves(ctx context.Context) {
	moves := g.State.Catalog().UnfencedMoves()
	if len(moves) == 0 {
		g.fencedMoves.Clear()
	}
	for _, move := range moves {
		if g.purges(move.From) && g.fenceMove(ctx, move) == nil {
			g.recordFence(ctx, move)
		}
	}
}

// recordFence may fail, since finishAbandonedMoves tries again.
func (g *Gateway) recordFence(ctx context.Context, move catalog.Move) {
	left, err := g.Now(ctx, move.From)
	if err != nil && !g.State.Catalog().Closed(move.From) {
		return
	}
	_ = g.change(ctx, func(c *catalog.Catalog) error {
		c.MarkFenced(move, left)
		return nil
	})
}
