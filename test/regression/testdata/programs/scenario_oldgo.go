//go:build ignore

package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	sdk "github.com/milvus-io/milvus-sdk-go/v2/client"
	"github.com/milvus-io/milvus-sdk-go/v2/entity"
)

var c sdk.Client

func connect(address string) {
	c = must(sdk.NewClient(context.Background(), sdk.Config{Address: address}))
}

func plain[T any, C entity.Column](a ask, field string, create func(string, []T) C) entity.Column {
	values, _ := valuesOf[T](a, field)
	return create(field, values)
}

func columnOf(a ask, field string) entity.Column {
	switch field {
	case "vector":
		vectors, _ := valuesOf[[]float32](a, field)
		return entity.NewColumnFloatVector(field, 4, vectors)
	case "flag":
		return plain(a, field, entity.NewColumnBool)
	case "i8":
		return plain(a, field, entity.NewColumnInt8)
	case "i16":
		return plain(a, field, entity.NewColumnInt16)
	case "i32":
		return plain(a, field, entity.NewColumnInt32)
	case "f32":
		return plain(a, field, entity.NewColumnFloat)
	case "f64":
		return plain(a, field, entity.NewColumnDouble)
	case "title", "extra":
		return plain(a, field, entity.NewColumnVarChar)
	case "longs":
		return plain(a, field, entity.NewColumnInt64Array)
	case "tags":
		lists, _ := valuesOf[[]string](a, field)
		return entity.NewColumnVarCharArray(field, each(lists, func(l []string) [][]byte { return each(l, func(s string) []byte { return []byte(s) }) }))
	case "info":
		texts, _ := valuesOf[json.RawMessage](a, field)
		return entity.NewColumnJSONBytes(field, each(texts, func(t json.RawMessage) []byte { return t }))
	}
	return plain(a, field, entity.NewColumnInt64)
}

func rowsOf(columns sdk.ResultSet) []record {
	rows := []record{}
	for i := range columns.Len() {
		row := record{}
		for _, values := range columns {
			switch v := must(values.Get(i)).(type) {
			case []byte:
				if values.Name() == "$meta" {
					must(0, json.Unmarshal(v, &row))
				} else if len(v) > 0 {
					row[values.Name()] = json.RawMessage(v)
				}
			case [][]byte:
				row[values.Name()] = each(v, func(b []byte) string { return string(b) })
			default:
				row[values.Name()] = notNull(v)
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func call(ctx context.Context, a ask) any {
	levels := map[string]entity.ConsistencyLevel{"Strong": entity.ClStrong, "Session": entity.ClSession, "Bounded": entity.ClBounded, "Eventually": entity.ClEventually}
	level, all, keys := sdk.WithSearchQueryConsistencyLevel(levels[a.Level]), []string{"*"}, entity.NewColumnInt64("id", a.Keys)
	var columns []entity.Column
	if len(a.Rows) > 0 {
		for field := range a.Rows[0] {
			columns = append(columns, columnOf(a, field))
		}
	}
	switch a.Op {
	case "insert", "auto":
		return must(c.Insert(ctx, a.Name, "", columns...)).(*entity.ColumnInt64).Data()
	case "upsert":
		return must(c.Upsert(ctx, a.Name, "", columns...)).Len()
	case "delete":
		return must(true, c.DeleteByPks(ctx, a.Name, "", keys))
	case "delete_where":
		return must(true, c.Delete(ctx, a.Name, "", a.Where))
	case "get":
		return rowsOf(must(c.QueryByPks(ctx, a.Name, nil, keys, all, level)))
	case "query":
		return rowsOf(must(c.Query(ctx, a.Name, nil, a.Where, all, level)))
	case "count":
		return must(must(c.Query(ctx, a.Name, nil, a.Where, []string{"count(*)"}, level))[0].Get(0))
	case "search":
		params := must(entity.NewIndexAUTOINDEXSearchParam(1))
		found := must(c.Search(ctx, a.Name, nil, a.Where, all, []entity.Vector{entity.FloatVector(far), entity.FloatVector(origin)}, "vector", entity.L2, 100, params, level))[1]
		rows := rowsOf(must(found.Fields, found.Err))
		for i, row := range rows {
			row["id"], row["score"] = must(found.IDs.Get(i)), found.Scores[i]
		}
		return rows
	case "scan":
		pages := must(c.QueryIterator(ctx, sdk.NewQueryIteratorOption(a.Name).WithExpr(a.Where).WithOutputFields("*").WithBatchSize(2)))
		for rows := []record{}; ; {
			page, err := pages.Next(ctx)
			if errors.Is(err, io.EOF) {
				return rows
			}
			rows = append(rows, rowsOf(must(page, err))...)
		}
	}
	panic("no such op")
}
