package milvus

import (
	"context"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// upsert replaces whole rows, or edits them.
func (s *server) upsert(ctx context.Context, r *milvuspb.UpsertRequest) (*milvuspb.MutationResult, error) {
	condition, err := writeConditionOf(r)
	if err != nil {
		return nil, err
	}
	if isEdit(r, condition) {
		return s.edit(ctx, r, condition)
	}
	result, err := s.put(ctx, r, true)
	if err == nil {
		result.UpsertCnt = result.InsertCnt
	}
	return result, err
}

func isEdit(r *milvuspb.UpsertRequest, condition *writeCondition) bool {
	return r.PartialUpdate || condition != nil || slices.ContainsFunc(r.FieldOps, func(op *schemapb.FieldPartialUpdateOp) bool {
		return op.Op != schemapb.FieldPartialUpdateOp_REPLACE
	})
}

// edit serves a partial update. Its reply lists only the rows that were written.
func (s *server) edit(ctx context.Context, r *milvuspb.UpsertRequest, condition *writeCondition) (*milvuspb.MutationResult, error) {
	sent := &sentRows{
		kind: func(*collection) sdkretry.WriteKind { return sdkretry.Keyed },
		hash: func(c *collection) (uint64, error) {
			edit, err := c.decodeEdit(ctx, r, condition)
			return hashEdit(c, &edit), err
		},
	}
	to := writeTarget{r.CollectionName, r.GetNamespace(), r.PartitionName, sent}
	return s.writeTo(ctx, to, func(ctx context.Context, c *collection, call writeCall) (*milvuspb.MutationResult, error) {
		return s.unlessDelayed(ctx, c, r, func() (*milvuspb.MutationResult, error) { return s.editIn(ctx, c, call, r, condition, sent) })
	})
}

// decodeEdit is editOf for a call whose rows may be in JSON.
func (c *collection) decodeEdit(ctx context.Context, r *milvuspb.UpsertRequest, condition *writeCondition) (edit schema.Edit, err error) {
	data, err := columnsFor(ctx, c, r.FieldsData)
	if err == nil {
		edit, err = c.editOf(ctx, &milvuspb.UpsertRequest{FieldsData: data, FieldOps: r.FieldOps, NumRows: r.NumRows, PartialUpdate: r.PartialUpdate}, condition)
	}
	return edit, markUnfit(err)
}

func (s *server) editIn(ctx context.Context, c *collection, call writeCall, r *milvuspb.UpsertRequest, condition *writeCondition, sent *sentRows) (*milvuspb.MutationResult, error) {
	if since, err := conditionOf(ctx); since != 0 || err != nil {
		return nil, unsupported("%s with a partial update, which can use write_condition instead,", conditionKey)
	}
	if r.NumRows > gateway.MaxEditRows {
		return nil, invalid("a partial update may have up to %d rows, and this one has %d", gateway.MaxEditRows, r.NumRows)
	}
	if err := c.reserveRows(ctx, int(r.NumRows)); err != nil {
		return nil, err
	}
	mismatch := s.checkSchemaTime(ctx, c, &call, r)
	edit, err := c.decodeEdit(ctx, r, condition)
	var applied bool
	if mismatch != nil && err != nil {
		var stop error
		applied, stop = s.mayBeReencoded(ctx, c, &call, sent)
		if stop != nil {
			return nil, stop
		}
	}
	switch {
	case applied:
		edit, err = s.neutral(c).decodeEdit(ctx, r, condition)
	case err == nil:
		err = checkSameFields(ctx, r)
		if !mayHaveDroppedFields(ctx, r) {
			mismatch = nil
		}
	case mismatch == nil:
	case call.SDK == sdkretry.Node && (len(r.FieldOps) == 0 || !call.MayRestart()):
		// Only its keys are needed to judge the call.
		keys := slices.DeleteFunc(slices.Clone(r.FieldsData), func(d *schemapb.FieldData) bool { return d.FieldName != c.key.Name })
		edit.Patches, err = c.decodeRows(ctx, keys, int(r.NumRows), true, true)
	case !call.MayRestart():
		err = mismatch // The SDK then makes a new call, which would hide the age of one that was late or resent.
	}
	if err != nil {
		return nil, err
	}
	if c.hasPredecessors() {
		ctx = s.rehashing(ctx, c, call.Age, sdkretry.Keyed, sent.hash)
	}
	call.Identify(sdkretry.Keyed, s.hashAsSent(ctx, c, hashEdit(c, &edit), mismatch != nil, sent.hash))
	if mismatch != nil {
		return nil, s.askToRestart(ctx, c, &call, edit.Patches.Keys, !edit.Idempotent(), mismatch)
	}
	done := s.dateRestart(c, &call, edit.Patches.Keys)
	defer func() { done(err) }()

	var result *milvuspb.MutationResult
	paced := false
	err = call.submit(ctx, func(retry shardclient.Retry) error {
		if !paced {
			if err := call.pace(ctx, c, &edit.Patches, &retry); err != nil {
				return err
			}
			paced = true
		}
		at, skipped, err := s.resolved(c).Edit(ctx, edit, !r.PartialUpdate, retry)
		call.askAfterBan(ctx, c, edit.Patches.Len(), retry, err)
		if err == nil {
			result = c.editResult(&edit, skipped)
			result.Timestamp = uint64(at)
		}
		return s.explainDrop(ctx, c, err)
	})
	return result, err
}

// checkSameFields refuses a partial update in which a null may stand for a field that its row did not name.
func checkSameFields(ctx context.Context, r *milvuspb.UpsertRequest) error {
	if !r.PartialUpdate || !sdkretry.Has(ctx, sdkretry.PadsEditsWithNulls) {
		return nil
	}
	for _, d := range r.FieldsData {
		null, given := slices.Index(d.ValidData, false), slices.Index(d.ValidData, true)
		if null >= 0 && given >= 0 {
			return invalid("row %d of this partial update gives field %.80q a value and row %d does not, and the SDK sends a missing field as a null; "+
				"send rows that name different fields, and rows that set a field to null, in calls of their own", given, d.FieldName, null)
		}
	}
	return nil
}

func (c *collection) editResult(edit *schema.Edit, skipped []schema.Key) *milvuspb.MutationResult {
	applied := edit.Applied(skipped)
	return &milvuspb.MutationResult{
		Status: success, Acknowledged: true, InsertCnt: int64(len(applied)), UpsertCnt: int64(len(applied)),
		IDs:       idsOf(c.key.Type, applied, func(i int) schema.Key { return edit.Patches.Keys[i] }),
		SuccIndex: convert(applied, func(i int) uint32 { return uint32(i) }),
	}
}

// editOf checks a partial update, and decodes it.
func (c *collection) editOf(ctx context.Context, r *milvuspb.UpsertRequest, condition *writeCondition) (edit schema.Edit, err error) {
	given := make([]*schemapb.FieldData, len(c.fields))
	if err := c.sortColumns(given, r.FieldsData); err != nil {
		return edit, err
	}
	edit.Ops, err = c.fieldOps(given, r.FieldOps)
	if err != nil {
		return edit, err
	}
	if partition := c.Schema.Attr(schema.PartitionField); partition >= 0 && c.target != nil {
		edit.Ops = append(edit.Ops, c.Schema.Op(partition, schema.Require))
	}
	if condition != nil {
		edit.OnMissing = condition.onMissing
	}
	// With auto IDs, no row may be created under a key that a client chose.
	if edit.OnMissing == schema.InsertMissing && (c.Schema.AutoID || !c.makeWholeRows(given)) {
		edit.OnMissing = schema.FailMissing
	}
	edit.Patches, err = c.decodeRows(ctx, r.FieldsData, int(r.NumRows), true, edit.OnMissing != schema.InsertMissing)
	if err == nil && condition != nil {
		edit.Version, err = condition.versionTest(c, &edit)
	}
	return edit, err
}

// makeWholeRows reports whether some sorted columns have every field that an insert needs.
func (c *collection) makeWholeRows(given []*schemapb.FieldData) bool {
	for i, f := range c.fields {
		if given[i] == nil && !f.Nullable && f.fallback.Null() {
			return false
		}
	}
	return true
}

var opKinds = map[schemapb.FieldPartialUpdateOp_OpType]schema.OpKind{
	schemapb.FieldPartialUpdateOp_REPLACE:      schema.Set,
	schemapb.FieldPartialUpdateOp_ARRAY_APPEND: schema.AppendElements,
	schemapb.FieldPartialUpdateOp_ARRAY_REMOVE: schema.RemoveElements,
}

// fieldOps returns an op for each attribute among some sorted columns.
func (c *collection) fieldOps(given []*schemapb.FieldData, requested []*schemapb.FieldPartialUpdateOp) (ops []schema.FieldOp, _ error) {
	kinds := make(map[string]schema.OpKind, len(requested))
	for _, op := range requested {
		i := slices.IndexFunc(c.fields, func(f field) bool { return f.Name == op.FieldName })
		kind, known := opKinds[op.Op]
		_, repeated := kinds[op.FieldName]
		switch {
		case !known || checkKnown(op) != nil:
			return nil, unsupported("a field op with a path, or any but REPLACE, ARRAY_APPEND and ARRAY_REMOVE,")
		case i < 0:
			return nil, invalid("field_ops names field %.80q, which does not exist in collection %q", op.FieldName, c.Name)
		case &c.fields[i] == c.key:
			return nil, invalid("field_ops names the primary key %q, which cannot change", op.FieldName)
		case given[i] == nil:
			return nil, invalid("field_ops names field %q, which the rows do not have", op.FieldName)
		case repeated:
			return nil, invalid("field_ops names field %q twice", op.FieldName)
		case kind != schema.Set && c.fields[i].Type != schema.Array:
			return nil, invalid("%v needs an Array field, and %q has type %v", op.Op, op.FieldName, c.fields[i].dataType)
		}
		kinds[op.FieldName] = kind
	}
	kinds[schema.DynamicField] = schema.MergeJSON
	for i, f := range c.fields {
		if given[i] != nil && f.attr >= 0 {
			ops = append(ops, c.Schema.Op(f.attr, kinds[f.Name]))
		}
	}
	return ops, nil
}
