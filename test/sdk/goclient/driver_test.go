package goclient

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus/client/v2/entity"
	"github.com/milvus-io/milvus/client/v2/index"
	milvus "github.com/milvus-io/milvus/client/v2/milvusclient"
)

// -drive lets another test make calls through the real Go SDK. It is off because the drivers cannot run alone.
// ../retry_test.go and test/promises turn it on, so do not give it by hand. See journal/api/what-clients-send.md.
var drive = flag.Bool("drive", false, "run TestRetryDriver")

// TestRetryDriver makes the writes that ../retry_test.go asks for, one a line.
func TestRetryDriver(t *testing.T) {
	if !*drive {
		t.Skip("it takes its orders from another test")
	}
	ctx := t.Context()
	client, _ := connect(t)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.SplitN(lines.Text(), " ", 3)
		verb, name, argument := words[0], words[1], words[2]
		key, _ := strconv.ParseInt(argument, 10, 64)
		row := milvus.NewColumnBasedInsertOption(name).WithFloatVectorColumn("vector", 2, [][]float32{{1, 1}}).WithInt64Column("tag", []int64{key})
		var err error
		switch verb {
		case "delete":
			_, err = client.Delete(ctx, milvus.NewDeleteOption(name).WithExpr(argument))
		case "auto":
			_, err = client.Insert(ctx, row)
		case "insert":
			_, err = client.Insert(ctx, row.WithInt64Column("id", []int64{key}))
		case "upsert":
			_, err = client.Upsert(ctx, row.WithInt64Column("id", []int64{key}))
		case "delete_key":
			_, err = client.Delete(ctx, milvus.NewDeleteOption(name).WithStringIDs("id", []string{argument}))
		default:
			err = define(ctx, client, verb, name)
		}
		if err == nil {
			fmt.Println("result: ok")
		} else {
			fmt.Printf("result: %q\n", err)
		}
	}
}

// define changes a collection's definition.
func define(ctx context.Context, client *milvus.Client, verb, name string) (err error) {
	switch verb {
	case "create":
		err = client.CreateCollection(ctx, milvus.NewCreateCollectionOption(name, entity.NewSchema().
			WithField(entity.NewField().WithName("id").WithDataType(entity.FieldTypeInt64).WithIsPrimaryKey(true)).
			WithField(entity.NewField().WithName("tag").WithDataType(entity.FieldTypeInt64)).
			WithField(entity.NewField().WithName("vector").WithDataType(entity.FieldTypeFloatVector).WithDim(2))))
	case "drop":
		err = client.DropCollection(ctx, milvus.NewDropCollectionOption(name))
	case "load":
		_, err = client.LoadCollection(ctx, milvus.NewLoadCollectionOption(name))
	case "release":
		err = client.ReleaseCollection(ctx, milvus.NewReleaseCollectionOption(name))
	case "create_index":
		_, err = client.CreateIndex(ctx, milvus.NewCreateIndexOption(name, "vector", index.NewAutoIndex(entity.L2)).WithIndexName("vector"))
	case "drop_index":
		err = client.DropIndex(ctx, milvus.NewDropIndexOption(name, "vector"))
	default:
		err = fmt.Errorf("no such verb: %s", verb)
	}
	return err
}
