//go:build ignore

package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/entity"
	sdk "github.com/milvus-io/milvus/client/v2/milvusclient"
)

var c *sdk.Client

func connect(address string) {
	c = must(sdk.New(context.Background(), &sdk.ClientConfig{Address: address}))
}

func plain[T any, C column.Column](a ask, field string, create func(string, []T) C) column.Column {
	into := create(field, nil)
	values, valid := valuesOf[T](a, field)
	into.SetNullable(len(values) < len(valid))
	for _, has := range valid {
		if !has {
			must(0, into.AppendNull())
			continue
		}
		must(0, into.AppendValue(values[0]))
		values = values[1:]
	}
	return into
}

func columnOf(a ask, field string) column.Column {
	switch field {
	case "vector":
		vectors, _ := valuesOf[[]float32](a, field)
		return column.NewColumnFloatVector(field, 4, vectors)
	case "flag":
		return plain(a, field, column.NewColumnBool)
	case "i8":
		return plain(a, field, column.NewColumnInt8)
	case "i16":
		return plain(a, field, column.NewColumnInt16)
	case "i32":
		return plain(a, field, column.NewColumnInt32)
	case "f32":
		return plain(a, field, column.NewColumnFloat)
	case "f64":
		return plain(a, field, column.NewColumnDouble)
	case "title", "extra":
		return plain(a, field, column.NewColumnVarChar)
	case "longs":
		return plain(a, field, column.NewColumnInt64Array)
	case "tags":
		return plain(a, field, column.NewColumnVarCharArray)
	case "info":
		texts, valid := valuesOf[json.RawMessage](a, field)
		return must(column.NewNullableColumnJSONBytes(field, each(texts, func(t json.RawMessage) []byte { return t }), valid))
	}
	return plain(a, field, column.NewColumnInt64)
}

func rowsOf(found sdk.ResultSet) []record {
	must(0, found.Err)
	rows := []record{}
	for i := range found.ResultCount {
		row := record{}
		for _, values := range found.Fields {
			if must(values.IsNull(i)) {
				continue
			}
			switch v := must(values.Get(i)); {
			case values.Name() == "$meta":
				must(0, json.Unmarshal(v.([]byte), &row))
			case values.Type() == entity.FieldTypeJSON:
				row[values.Name()] = json.RawMessage(v.([]byte))
			case values.Name() == "ends":
				row["ends"] = time.UnixMicro(v.(int64)).UTC()
			default:
				row[values.Name()] = notNull(v)
			}
		}
		if found.Scores != nil {
			row["id"], row["score"] = must(found.IDs.Get(i)), found.Scores[i]
		}
		rows = append(rows, row)
	}
	return rows
}

func drain(ctx context.Context, next func(context.Context) (sdk.ResultSet, error)) []record {
	for rows := []record{}; ; {
		page, err := next(ctx)
		if errors.Is(err, io.EOF) {
			return rows
		}
		rows = append(rows, rowsOf(must(page, err))...)
	}
}

func call(ctx context.Context, a ask) any {
	level := map[string]entity.ConsistencyLevel{"Strong": entity.ClStrong, "Session": entity.ClSession, "Bounded": entity.ClBounded, "Eventually": entity.ClEventually}[a.Level]
	rows, query := sdk.NewColumnBasedInsertOption(a.Name), sdk.NewQueryOption(a.Name).WithConsistencyLevel(level).WithOutputFields("*")
	if len(a.Rows) > 0 {
		for field := range a.Rows[0] {
			rows.WithColumns(columnOf(a, field))
		}
	}
	near := entity.FloatVector(origin)
	switch a.Op {
	case "insert", "auto":
		return must(c.Insert(ctx, rows)).IDs.(*column.ColumnInt64).Data()
	case "upsert", "edit":
		return must(c.Upsert(ctx, rows.WithPartialUpdate(a.Op == "edit"))).UpsertCount
	case "delete":
		return must(c.Delete(ctx, sdk.NewDeleteOption(a.Name).WithInt64IDs("id", a.Keys)))
	case "delete_where":
		return must(c.Delete(ctx, sdk.NewDeleteOption(a.Name).WithExpr(a.Where)))
	case "get":
		return rowsOf(must(c.Get(ctx, query.WithIDs(column.NewColumnInt64("id", a.Keys)))))
	case "query":
		return rowsOf(must(c.Query(ctx, query.WithFilter(a.Where))))
	case "count":
		return must(must(c.Query(ctx, query.WithFilter(a.Where).WithOutputFields("count(*)"))).Fields[0].Get(0))
	case "search":
		return rowsOf(must(c.Search(ctx, sdk.NewSearchOption(a.Name, 100, []entity.Vector{entity.FloatVector(far), near}).WithFilter(a.Where).WithOutputFields("*").WithConsistencyLevel(level)))[1])
	case "scan":
		return drain(ctx, must(c.QueryIterator(ctx, sdk.NewQueryIteratorOption(a.Name).WithBatchSize(2).WithFilter(a.Where).WithOutputFields("*").WithConsistencyLevel(level))).Next)
	case "scan_near":
		return drain(ctx, must(c.SearchIterator(ctx, sdk.NewSearchIteratorOption(a.Name, near).WithBatchSize(2).WithFilter(a.Where).WithOutputFields("*").WithConsistencyLevel(level))).Next)
	}
	panic("no such op")
}
