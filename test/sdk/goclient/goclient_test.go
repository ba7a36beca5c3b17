// Package goclient drives the gateways in TIDEWATER_GATEWAYS with Milvus's own Go
// SDK. It is a module, to keep that SDK's requirements out of ours. ../sdk_test.go runs it.
package goclient

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/entity"
	"github.com/milvus-io/milvus/client/v2/index"
	milvus "github.com/milvus-io/milvus/client/v2/milvusclient"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func expect(t *testing.T, got any, want string) {
	t.Helper()
	if fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func refused(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "refused") || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want a refusal with %q", err, words)
	}
}

// connect returns clients of two gateways.
func connect(t *testing.T) (writer, reader *milvus.Client) {
	gateways := strings.Split(os.Getenv("TIDEWATER_GATEWAYS"), ",")
	return must(milvus.New(t.Context(), &milvus.ClientConfig{Address: gateways[0]})),
		must(milvus.New(t.Context(), &milvus.ClientConfig{Address: gateways[len(gateways)-1]}))
}

func values(c column.Column) (list []any) {
	for i := range c.Len() {
		if must(c.IsNull(i)) {
			list = append(list, nil)
		} else {
			list = append(list, must(c.Get(i)))
		}
	}
	return list
}

func near(name string, limit int, vector ...float32) milvus.SearchOption {
	return milvus.NewSearchOption(name, limit, []entity.Vector{entity.FloatVector(vector)}).WithConsistencyLevel(entity.ClStrong)
}

func TestQuickSetup(t *testing.T) {
	const name = "go_quick"
	ctx := t.Context()
	writer, reader := connect(t)
	check(writer.CreateCollection(ctx, milvus.SimpleCreateCollectionOptions(name, 2)))
	expect(t, must(reader.HasCollection(ctx, milvus.NewHasCollectionOption(name))), "true")
	inserted := must(writer.Insert(ctx, milvus.NewColumnBasedInsertOption(name).
		WithFloatVectorColumn("vector", 2, [][]float32{{1, 0}, {0, 1}}).WithVarcharColumn("colour", []string{"red", "blue"})))
	expect(t, values(must(reader.Search(ctx, near(name, 2, 2, 1)))[0].IDs), fmt.Sprint(values(inserted.IDs)))

	blue := must(reader.Query(ctx, milvus.NewQueryOption(name).WithFilter(`colour == "blue"`).WithOutputFields("colour").WithConsistencyLevel(entity.ClSession)))
	expect(t, must(blue.GetColumn("colour").GetAsString(0)), "blue")

	check(writer.ReleaseCollection(ctx, milvus.NewReleaseCollectionOption(name)))
	_, err := reader.Search(ctx, near(name, 1, 1, 0))
	refused(t, err, "not loaded")
	loading := must(writer.LoadCollection(ctx, milvus.NewLoadCollectionOption(name)))
	check(loading.Await(ctx))
	refused(t, writer.CreateResourceGroup(ctx, milvus.NewCreateResourceGroupOption("group")), "not supported")
	check(writer.DropCollection(ctx, milvus.NewDropCollectionOption(name)))
	expect(t, must(reader.HasCollection(ctx, milvus.NewHasCollectionOption(name))), "false")
}

type listing struct {
	ID     int64     `milvus:"name:id"`
	Vector []float32 `milvus:"name:vector"`
	Seller string    `milvus:"name:seller"`
	Price  float64   `milvus:"name:price"`
}

func TestListings(t *testing.T) {
	const name, last = "go_listings", math.MaxInt64
	ctx := t.Context()
	writer, reader := connect(t)
	schema := entity.NewSchema().
		WithField(entity.NewField().WithName("id").WithDataType(entity.FieldTypeInt64).WithIsPrimaryKey(true)).
		WithField(entity.NewField().WithName("vector").WithDataType(entity.FieldTypeFloatVector).WithDim(2)).
		WithField(entity.NewField().WithName("seller").WithDataType(entity.FieldTypeVarChar).WithMaxLength(8)).
		WithField(entity.NewField().WithName("price").WithDataType(entity.FieldTypeDouble).WithNullable(true))
	check(writer.CreateCollection(ctx, milvus.NewCreateCollectionOption(name, schema).WithIndexOptions(
		milvus.NewCreateIndexOption(name, "vector", index.NewHNSWIndex(entity.L2, 16, 100)),
		milvus.NewCreateIndexOption(name, "seller", index.NewInvertedIndex()))))
	expect(t, must(reader.ListIndexes(ctx, milvus.NewListIndexOption(name))), "[seller vector]")
	expect(t, len(must(reader.DescribeCollection(ctx, milvus.NewDescribeCollectionOption(name))).Schema.Fields), "4")

	must(writer.Insert(ctx, milvus.NewRowBasedInsertOption(name,
		&listing{1, []float32{1, 0}, "ann", 5}, &listing{2, []float32{2, 0}, "bob", 6}, &listing{3, []float32{3, 0}, "bob", 7})))
	must(writer.Upsert(ctx, milvus.NewColumnBasedInsertOption(name).WithInt64Column("id", []int64{last}).
		WithFloatVectorColumn("vector", 2, [][]float32{{4, 0}}).WithVarcharColumn("seller", []string{"cy"}).
		WithColumns(must(column.NewNullableColumnDouble("price", nil, []bool{false})))))
	check(must(writer.Flush(ctx, milvus.NewFlushOption(name))).Await(ctx))
	expect(t, must(reader.GetCollectionStats(ctx, milvus.NewGetCollectionStatsOption(name))), "map[row_count:4]")

	hits := must(reader.Search(ctx, milvus.NewSearchOption(name, 3, []entity.Vector{entity.FloatVector{0, 0}, entity.FloatVector{5, 0}}).
		WithFilter("id > {id}").WithTemplateParam("id", 1).WithOutputFields("*").
		WithAnnParam(index.NewHNSWAnnParam(64)).WithSearchParam("exact", "true").WithConsistencyLevel(entity.ClStrong)))
	expect(t, values(hits[0].IDs), "[2 3 9223372036854775807]")
	expect(t, hits[0].Scores, "[4 9 16]")
	expect(t, values(hits[0].GetColumn("price")), "[6 7 <nil>]")
	expect(t, values(hits[1].GetColumn("price")), "[<nil> 7 6]")

	got := must(reader.Get(ctx, milvus.NewQueryOption(name).WithIDs(column.NewColumnInt64("id", []int64{last, 9})).WithOutputFields("vector")))
	expect(t, values(got.GetColumn("vector")), "[[4 0]]")
	var iterated []any
	for pages := must(reader.QueryIterator(ctx, milvus.NewQueryIteratorOption(name).WithBatchSize(3))); ; {
		page, err := pages.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		check(err)
		iterated = append(iterated, values(page.GetColumn("id"))...)
	}
	expect(t, iterated, "[1 2 3 9223372036854775807]")
	var nearest []any
	for pages := must(reader.SearchIterator(ctx, milvus.NewSearchIteratorOption(name, entity.FloatVector{2.5, 0}).WithBatchSize(1))); ; {
		page, err := pages.Next(ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		check(err)
		nearest = append(nearest, values(page.IDs)...)
	}
	expect(t, nearest, "[2 3 1 9223372036854775807]")
	grouped := must(reader.Search(ctx, milvus.NewSearchOption(name, 3, []entity.Vector{entity.FloatVector{0, 0}}).WithGroupByField("seller")))
	expect(t, values(grouped[0].GroupByValue), "[ann bob cy]")

	must(writer.Delete(ctx, milvus.NewDeleteOption(name).WithInt64IDs("id", []int64{last})))
	expect(t, must(writer.Delete(ctx, milvus.NewDeleteOption(name).WithExpr(`seller == "bob"`))).DeleteCount, "2")
	expect(t, values(must(reader.Search(ctx, milvus.NewSearchOption(name, 9, []entity.Vector{entity.FloatVector{9, 0}})))[0].IDs), "[1]")
	counted := must(reader.Query(ctx, milvus.NewQueryOption(name).WithOutputFields("count(*)")))
	expect(t, values(counted.GetColumn("count(*)")), "[1]")
	must(writer.Compact(ctx, milvus.NewCompactOption(name)))
}
