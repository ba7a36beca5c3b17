package milvus

import (
	"context"
	"errors"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/compat"
)

var errNotStamping = errors.New("the collection's rows do not hold their times of writing yet")

// alterTTL makes a change of properties that names a TTL. Before a collection's first, it has every gateway stamp
// the rows that it writes. So a row without a stamp is older than the time from which that TTL counts.
func (s *server) alterTTL(ctx context.Context, r *milvuspb.AlterCollectionRequest, attempt removal) error {
	for {
		c, err := s.collection(ctx, r.CollectionName)
		if err != nil {
			return err
		}
		newest, err := s.gateway.Now(ctx, c.ID)
		if err != nil {
			return err
		}
		now := s.gateway.FreshExpiryTime()
		err = s.alter(ctx, r.CollectionName, func(c *collection) error {
			stamping := c.StampsRows()
			err := c.alterProperties(r, now, newest.Time(), attempt.record)
			if err == nil && !stamping && c.StampsRows() && s.gateway.Allows(compat.Fenced) {
				return errNotStamping
			}
			return err
		})
		if !errors.Is(err, errNotStamping) {
			return err
		}
		if err := s.alter(ctx, r.CollectionName, func(c *collection) error { c.BeginStamping(now); return nil }); err != nil {
			return err
		}
	}
}
