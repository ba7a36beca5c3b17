package milvus

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/role/gateway/filterdelete"
)

// deleteMatching completes a request for the rows of c, and runs it.
func (s *server) deleteMatching(ctx context.Context, c *collection, r filterdelete.Request) (*milvuspb.MutationResult, error) {
	// Its scans may take minutes, and must not use up the memory of deletes by key.
	if err := callOf(ctx).moveTo(&s.budgets.FilterDeletes); err != nil {
		return nil, err
	}
	r.Reserve = callOf(ctx).reserveScratch
	r.Redefined = func(ctx context.Context) error { return s.checkNotBanning(ctx, c) }
	result, err := filterdelete.Run(ctx, s.gateway, r)
	if err == nil && len(result.Changed) > 0 {
		return nil, &changedError{keys: result.Changed, applied: int(result.Deleted), at: result.At, resent: usesSDK(ctx)}
	}
	return &milvuspb.MutationResult{Status: success, Acknowledged: true, DeleteCnt: result.Deleted, Timestamp: uint64(result.At)}, err
}

// checkNotBanning stops a plain delete in a collection whose deletes have become bans. Once a row is gone, no filter can ban its key.
func (s *server) checkNotBanning(ctx context.Context, c *collection) error {
	banning, err := s.startedBanning(ctx, c)
	if banning {
		return errRedefined
	}
	return err
}
