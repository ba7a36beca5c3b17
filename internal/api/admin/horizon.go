package admin

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

type durationRequest struct {
	Set *time.Duration // nil only asks
}

// Horizon returns how long the cluster remembers deletes and calls.
func (c Client) Horizon(ctx context.Context) (horizon time.Duration, err error) {
	err = c.call(ctx, "horizon", durationRequest{}, &horizon, nil)
	return horizon, err
}

// SetHorizon changes the horizon. What has already expired does not come back.
func (c Client) SetHorizon(ctx context.Context, horizon time.Duration) error {
	return c.call(ctx, "horizon", durationRequest{&horizon}, nil, nil)
}

func (s *Server) horizon(ctx context.Context, r durationRequest, out reply) error {
	if r.Set == nil {
		if err := s.State.Refresh(ctx); err != nil {
			return err
		}
		return out.answer(s.State.Catalog().Horizon())
	}
	if *r.Set < catalog.MinHorizon {
		return failure.Invalid.Errorf("the horizon must be at least %v, not %v", catalog.MinHorizon, *r.Set)
	}
	return s.State.Update(ctx, func(c *catalog.Catalog) error {
		c.SetHorizon(*r.Set, time.Now())
		return nil
	})
}
