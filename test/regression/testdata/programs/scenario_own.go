//go:build ignore

package main

import (
	"context"
	"encoding/json"

	"github.com/parcelbright/tidewater/client"
)

var (
	dialled  *client.Client
	sessions = map[string]*client.Collection[int64]{}
)

func connect(address string) { dialled = must(client.Dial(address)) }

func rowsOf(found client.Result[int64], scored bool) []record {
	rows := []record{}
	for _, hit := range found.Hits {
		row := record{"id": hit.Key, "vector": hit.Vector}
		for field, v := range hit.Fields {
			row[field] = notNull(v)
		}
		if scored {
			row["score"] = hit.Score
		}
		rows = append(rows, row)
	}
	return rows
}

func call(ctx context.Context, a ask) any {
	if sessions[a.Name] == nil {
		sessions[a.Name] = must(client.Open[int64](ctx, dialled, a.Name))
	}
	levels := map[string]client.Level{"Strong": client.Strong, "Session": client.Session, "Bounded": client.Bounded, "Eventually": client.Eventually}
	c, o := sessions[a.Name], client.Options{Level: levels[a.Level], Filter: a.Where, Fields: []string{"*"}}
	rows := make([]client.Row[int64], len(a.Rows))
	for i, given := range a.Rows {
		rows[i].Fields = record{}
		for field, value := range given {
			switch field {
			case "id":
				must(0, json.Unmarshal(value, &rows[i].Key))
			case "vector":
				must(0, json.Unmarshal(value, &rows[i].Vector))
			case "info", "longs", "tags": // As raw JSON, a null would be JSON's own, and an array would meet bug 664.
				var object any
				must(0, json.Unmarshal(value, &object))
				rows[i].Fields[field] = object
			default:
				rows[i].Fields[field] = value
			}
		}
	}
	switch a.Op {
	case "insert", "upsert":
		return must(c.Insert(ctx, rows...))
	case "auto":
		keys, _, err := c.InsertNew(ctx, rows...)
		return must(keys, err)
	case "edit":
		return must(c.Edit(ctx, client.EditOptions{}, rows...))
	case "append":
		return must(c.Edit(ctx, client.EditOptions{Append: []string{"longs"}}, rows...))
	case "delete":
		return must(c.Delete(ctx, a.Keys...))
	case "delete_where":
		return must(c.DeleteWhere(ctx, a.Where))
	case "get":
		return rowsOf(must(c.Get(ctx, a.Keys, o)), false)
	case "query":
		return rowsOf(must(c.Query(ctx, 0, o)), false)
	case "count":
		return must(c.Count(ctx, o)).Count
	case "search":
		return rowsOf(must(c.Search(ctx, origin, 100, o)), true)
	case "scan_near":
		found := []record{}
		for page, err := range c.SearchPages(ctx, origin, 2, o) {
			found = append(found, rowsOf(must(page, err), true)...)
		}
		return found
	}
	panic("no such op")
}
