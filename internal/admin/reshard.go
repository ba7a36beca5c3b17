package admin

import (
	"context"
	"time"
)

// ReshardWait is how long one call of Reshard waits. A reshard usually takes a few seconds, and an
// asker must be able to tell a longer one from a gateway that has stalled.
const ReshardWait = 5 * time.Second

type reshardRequest struct {
	Name   string
	Shards int
}

// Reshard gives a collection that many shards. It fails with failure.Unknown if the reshard has not
// finished in ReshardWait. The reshard then carries on, and calling again goes on waiting for it.
func (c Client) Reshard(ctx context.Context, name string, shards int) error {
	return c.call(ctx, "reshard", reshardRequest{name, shards}, nil, nil)
}

func (s *Server) reshard(ctx context.Context, r reshardRequest, _ reply) error {
	ctx, cancel := context.WithTimeout(ctx, ReshardWait)
	defer cancel()
	return s.Gateway.Reshard(ctx, r.Name, r.Shards)
}
