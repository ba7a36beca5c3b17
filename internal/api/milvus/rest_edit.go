package milvus

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

type restUpsertRequest struct {
	restPut
	PartialUpdate  bool
	FieldOps       []struct{ FieldName, Op string }
	WriteCondition *struct{ Field, Op, OnMissing string }
}

var (
	restCompares = map[string]schema.VersionCompare{"gt": schema.GreaterVersion, "gte": schema.GreaterOrEqualVersion}
	restPolicies = map[string]schema.OnMissing{
		"": schema.InsertMissing, "insert": schema.InsertMissing, "skip": schema.SkipMissing, "error": schema.FailMissing,
	}
)

// translate returns the request without its rows, and its condition or nil.
func (r *restUpsertRequest) translate() (*milvuspb.UpsertRequest, *writeCondition, error) {
	request := &milvuspb.UpsertRequest{CollectionName: r.CollectionName, PartitionName: r.PartitionName, PartialUpdate: r.PartialUpdate}
	for _, op := range r.FieldOps {
		kind, known := schemapb.FieldPartialUpdateOp_OpType_value[strings.ToUpper(op.Op)]
		if !known && op.Op != "" {
			return nil, nil, unsupported("the field op %.40q", op.Op)
		}
		request.FieldOps = append(request.FieldOps, &schemapb.FieldPartialUpdateOp{FieldName: op.FieldName, Op: schemapb.FieldPartialUpdateOp_OpType(kind)})
	}
	if r.WriteCondition == nil {
		return request, nil, nil
	}
	onMissing, known := restPolicies[strings.ToLower(r.WriteCondition.OnMissing)]
	if !known {
		return nil, nil, errOnMissing
	}
	return request, &writeCondition{r.WriteCondition.Field, restCompares[strings.ToLower(r.WriteCondition.Op)], onMissing}, nil
}

func (s *server) restUpsert(ctx context.Context, r restUpsertRequest) (restReply, error) {
	request, condition, err := r.translate()
	if err != nil {
		return restReply{}, err
	}
	if !isEdit(request, condition) {
		return s.restWrite(ctx, r.restPut, "upsert")
	}
	request.NumRows = uint32(len(r.Data.list))
	ctx = withJSONRows(ctx, func(c *collection) ([]*schemapb.FieldData, error) { return c.givenColumns(r.Data.list) })
	result, err := s.edit(r.addTo(ctx), request, condition)
	data := record{"upsertCount": result.GetUpsertCnt(), "upsertIds": spellerOf(ctx).keys(result.GetIDs())}
	if condition != nil {
		data["succIndex"] = result.GetSuccIndex()
	}
	return restReply{Data: data}, err
}

// givenColumns is columnsOf for a partial update, in which a field that is left out differs from a null.
func (c *collection) givenColumns(rows []json.RawMessage) ([]*schemapb.FieldData, error) {
	columns, err := c.columnsOf(rows)
	if err != nil {
		return nil, err
	}
	var first object
	for i, text := range rows {
		var row object
		_ = row.UnmarshalJSON(text) // columnsOf has checked it.
		if i == 0 {
			first = row
		}
		for _, f := range c.fields {
			if (row[f.Name] == nil) != (first[f.Name] == nil) {
				return nil, invalid("the rows of a partial update must all have the same fields, but only one of rows 0 and %d has %q", i, f.Name)
			}
		}
	}
	return slices.DeleteFunc(columns, func(column *schemapb.FieldData) bool {
		return first[column.FieldName] == nil && column.FieldName != schema.DynamicField
	}), nil
}
