package milvus

import (
	"context"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Milvus's DeleteRequest has no write_condition, so a versioned delete gives one as "FIELD:OP:VALUE". That is in its request ID,
// which is the only metadata that pymilvus lets a call set, or in deleteVersionField. REST passes it on as metadata.

// deleteVersionKey names that metadata, and begins that request ID.
//
// A version keeps a delete that arrives out of order from removing a newer row, and an older upsert from bringing the row back.
// A delete has none by default, because a takedown must remove the row whatever its version. Give one when applying
// a stream of events that may be reordered or replayed. See journal/log/versioned-deletes.md.
const deleteVersionKey = "write_condition"

// deleteVersionField is the number of Tidewater's own field in a DeleteRequest. A gateway that does not know it refuses the call.
const deleteVersionField = 1001

// deleteVersionOf returns the version of a delete, or nil if it has none.
func (c *collection) deleteVersionOf(ctx context.Context, r *milvuspb.DeleteRequest) (*ops.DeleteVersion, error) {
	values := sdkretry.Conditions(ctx, deleteVersionKey)
	if len(values) > 0 && sdkretry.Has(ctx, sdkretry.KeepsRequestID) {
		return nil, invalid("this SDK sends its last request ID with every later call, so it cannot give a delete a write_condition; " +
			"use pymilvus 2.5 or later, and connect anew")
	}
	for body := range writeConditionsIn(r) {
		values = append(values, string(body))
	}
	if len(values) == 0 {
		return nil, nil
	}
	parts := strings.Split(values[0], ":")
	if len(values) > 1 || len(parts) != 3 {
		return nil, invalid("the write_condition of a delete must be given once, with a field, an op and a value, and not as %.80q", strings.Join(values, ","))
	}
	f, err := c.versionField(parts[0])
	if err != nil {
		return nil, err
	}
	compare := restCompares[strings.ToLower(parts[1])]
	if compare == schema.AnyVersion {
		return nil, errVersionCompare
	}
	value, err := strconv.ParseInt(parts[2], 10, 64)
	if err != nil {
		return nil, invalid("the value of a delete's write_condition must be a 64-bit integer, and not %.40q", parts[2])
	}
	return &ops.DeleteVersion{Attr: f.attr, Value: value, OrEqual: compare == schema.GreaterOrEqualVersion}, nil
}

// restDeleteVersion is the writeCondition of a REST delete. Its value may be a string, since JavaScript would round a large number.
type restDeleteVersion struct {
	Field, Op string
	Value     json.RawMessage
}

// addTo returns a context in which deleteVersionOf finds the condition, which may be nil.
func (r *restDeleteVersion) addTo(ctx context.Context) context.Context {
	if r == nil {
		return ctx
	}
	headers, _ := metadata.FromIncomingContext(ctx)
	return metadata.NewIncomingContext(ctx, metadata.Join(headers, metadata.Pairs(deleteVersionKey, r.Field+":"+r.Op+":"+textOf(r.Value))))
}

// atVersion serves a versioned delete.
func (d *deletion) atVersion(ctx context.Context, version ops.DeleteVersion) (ops.Deleted, error) {
	keys, _, sufficient := d.which.Keys()
	if !sufficient || d.options.UnchangedSince != 0 {
		return ops.Deleted{}, invalid("a delete with a write_condition needs a filter that only lists keys, and takes neither a partition nor %s", conditionKey)
	}
	done, err := d.server.resolved(d.collection).DeleteVersioned(ctx, keys, version, d.call.Sent)
	return done, d.server.explainDrop(ctx, d.collection, err)
}
