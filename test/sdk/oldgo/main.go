// Command oldgo makes the calls that the tests in the folder above ask for, one a line, with Milvus's
// earlier Go SDK. It is a module, to keep that SDK's requirements out of ours.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-sdk-go/v2/client"
	"github.com/milvus-io/milvus-sdk-go/v2/entity"
)

func main() {
	ctx := context.Background()
	c, err := client.NewClient(ctx, client.Config{Address: os.Getenv("TIDEWATER_GATEWAYS")})
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.SplitN(lines.Text(), " ", 3)
		var result any = "ok"
		switch verb, name, argument := words[0], words[1], words[2]; verb {
		case "search", "query", "iterate":
			result, err = read(ctx, c, verb, name, argument)
		default:
			err = change(ctx, c, verb, name, argument)
		}
		if err != nil {
			result = strconv.Quote(err.Error())
		}
		fmt.Println("result:", result)
	}
}

// read returns the keys of the rows that pass a filter.
func read(ctx context.Context, c client.Client, verb, name, filter string) (keys []int64, err error) {
	strong := client.WithSearchQueryConsistencyLevel(entity.ClStrong)
	add := func(column entity.Column) {
		if ids, ok := column.(*entity.ColumnInt64); ok {
			keys = append(keys, ids.Data()...)
		}
	}
	switch verb {
	case "search":
		params, _ := entity.NewIndexAUTOINDEXSearchParam(1)
		results, err := c.Search(ctx, name, nil, filter, nil, []entity.Vector{entity.FloatVector{1, 1}}, "vector", entity.L2, 10, params, strong)
		for _, result := range results {
			add(result.IDs)
		}
		return keys, err
	case "query":
		rows, err := c.Query(ctx, name, nil, filter, []string{"id"}, strong)
		add(rows.GetColumn("id"))
		return keys, err
	}
	pages, err := c.QueryIterator(ctx, client.NewQueryIteratorOption(name).WithExpr(filter).WithOutputFields("id").WithBatchSize(2))
	for err == nil {
		var page client.ResultSet
		page, err = pages.Next(ctx)
		add(page.GetColumn("id"))
	}
	if errors.Is(err, io.EOF) {
		return keys, nil
	}
	return nil, err
}

func change(ctx context.Context, c client.Client, verb, name, argument string) (err error) {
	n, _ := strconv.ParseInt(argument, 10, 64)
	key, tag := entity.NewColumnInt64("id", []int64{n}), entity.NewColumnInt64("tag", []int64{n})
	vector := entity.NewColumnFloatVector("vector", 2, [][]float32{{1, 1}})
	switch verb {
	case "insert":
		_, err = c.Insert(ctx, name, "", key, tag, vector)
	case "auto":
		_, err = c.Insert(ctx, name, "", tag, vector)
	case "upsert":
		_, err = c.Upsert(ctx, name, "", key, tag, vector)
	case "delete":
		err = c.Delete(ctx, name, "", argument)
	case "delete_key":
		err = c.DeleteByPks(ctx, name, "", entity.NewColumnVarChar("id", []string{argument}))
	case "create":
		err = c.CreateCollection(ctx, entity.NewSchema().WithName(name).
			WithField(entity.NewField().WithName("id").WithDataType(entity.FieldTypeInt64).WithIsPrimaryKey(true)).
			WithField(entity.NewField().WithName("tag").WithDataType(entity.FieldTypeInt64)).
			WithField(entity.NewField().WithName("vector").WithDataType(entity.FieldTypeFloatVector).WithDim(2)),
			2, client.WithConsistencyLevel(entity.ClStrong))
	case "drop":
		err = c.DropCollection(ctx, name)
	case "load":
		err = c.LoadCollection(ctx, name, false)
	case "release":
		err = c.ReleaseCollection(ctx, name)
	case "create_index":
		index, _ := entity.NewIndexAUTOINDEX(entity.L2)
		err = c.CreateIndex(ctx, name, "vector", index, false, client.WithIndexName("vector"))
	case "drop_index":
		err = c.DropIndex(ctx, name, "vector", client.WithIndexName("vector"))
	default:
		err = fmt.Errorf("no such verb: %s", verb)
	}
	return err
}
