package milvus

import (
	"cmp"
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// SDKs build rows from a cached schema. Told of a mismatch, they describe the collection and restart
// the call, which then shows neither its age nor its earlier attempts.

// askToRestart returns mismatch once an identified call has passed the guard that its restart would escape.
// onlyOnce says that a repeat would do harm even if the keys have not changed, as that of an append would.
func (s *server) askToRestart(ctx context.Context, c *collection, call *writeCall, keys []schema.Key, onlyOnce bool, mismatch error) error {
	err := call.submit(ctx, func(retry shardclient.Retry) error {
		err := s.gateway.CheckInsert(ctx, c.ID, keys, retry)
		if err == nil && onlyOnce {
			retry.Unkeyed = true
			err = s.gateway.CheckInsert(ctx, c.ID, keys, retry)
		}
		return s.explainDrop(ctx, c, err)
	})
	if err == nil && !call.Unkeyed && call.SDK == sdkretry.Node {
		s.restarts.Expect(&call.Age, hashKeys(c, keys))
	}
	return cmp.Or(err, mismatch)
}

// dateRestart makes a Node call as old as the one that it restarts, if any. The call must end with a call of done.
func (s *server) dateRestart(c *collection, call *writeCall, keys []schema.Key) (done func(error)) {
	if call.Unkeyed || call.SDK != sdkretry.Node {
		return func(error) {}
	}
	hash := hashKeys(c, keys)
	s.restarts.Date(&call.Age, hash)
	return func(err error) {
		if !errors.Is(err, errResend) {
			s.restarts.Forget(&call.Age, hash)
		}
	}
}
