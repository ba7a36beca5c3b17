package milvus

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/role/gateway/filterdelete"
)

// This file orders takedowns with the copies that a change of model makes. See docs/guide/aliases.md.

// checkUnconditionalCopy refuses a plain upsert to a successor that is being filled, if the caller's SDK may have dropped its write_condition.
func (s *server) checkUnconditionalCopy(ctx context.Context, c *collection) error {
	if !sdkretry.DropsWriteCondition(ctx) {
		return nil
	}
	original := s.gateway.CachedCatalog().CopiedFrom(c.Collection, c.fullName)
	if original == nil {
		return nil
	}
	return invalid("collection %q is being filled from %q, and pymilvus before %s leaves out write_condition, so this upsert could bring back "+
		"a deleted row; upgrade pymilvus, or use insert to write a row unconditionally", c.Name, localName(original.Name), sdkretry.WriteConditionSince)
}

// justReplaced returns nil unless copies may still be on their way to c.
func (s *server) justReplaced(ctx context.Context, c *collection, r *milvuspb.DeleteRequest) *filterdelete.Rows {
	if !c.hasPredecessors() {
		return nil
	}
	def := s.gateway.CachedCatalog().JustReplaced(c.Collection, failpoint.Wall())
	if def == nil {
		return nil
	}
	old, err := s.collections.get(def, newCollection)
	if err == nil && r.PartitionName != "" {
		old, err = old.writing(r.PartitionName)
	}
	if err != nil {
		return &filterdelete.Rows{}
	}
	which, err := old.filter(ctx, r.Expr, r.ExprTemplateValues)
	if err != nil {
		return &filterdelete.Rows{}
	}
	return &filterdelete.Rows{Collection: old.Collection, Filter: old.inTarget(which)}
}
