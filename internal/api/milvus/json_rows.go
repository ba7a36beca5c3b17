package milvus

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// jsonRows makes a REST call's rows into columns. That depends on the definition, so it is done each time that the call is decoded.
type jsonRows func(*collection) ([]*schemapb.FieldData, error)

type jsonRowsKey struct{}

func withJSONRows(ctx context.Context, rows jsonRows) context.Context {
	return context.WithValue(ctx, jsonRowsKey{}, rows)
}

func hasJSONRows(ctx context.Context) bool { return ctx.Value(jsonRowsKey{}) != nil }

// columnsFor returns a call's columns for c, given those in its request.
func columnsFor(ctx context.Context, c *collection, sent []*schemapb.FieldData) ([]*schemapb.FieldData, error) {
	if rows, ok := ctx.Value(jsonRowsKey{}).(jsonRows); ok {
		return rows(c)
	}
	return sent, nil
}
