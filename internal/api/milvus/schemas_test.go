package milvus

import (
	"context"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const typedCollection = `{"collectionName": "typed", "schema": {"fields": [
	{"fieldName": "id", "dataType": "Int64", "isPrimary": true}, {"fieldName": "v", "dataType": "Int8Vector", "elementTypeParams": {"dim": 2}},
	{"fieldName": "seller", "dataType": "Int64", "isPartitionKey": true, "defaultValue": 1},
	{"fieldName": "sizes", "dataType": "Array", "elementDataType": "Int8", "nullable": true, "elementTypeParams": {"max_capacity": 2}},
	{"fieldName": "listed", "dataType": "Timestamptz", "nullable": true}, {"fieldName": "place", "dataType": "Geometry", "nullable": true}]}}`

func mustPost(t *testing.T, s *server, route, body string) {
	t.Helper()
	if _, reply := post(t, s, route, body); reply.Code != 0 {
		t.Fatalf("%s %s: %s", route, body, reply.Message)
	}
}

func TestBadValuesAndChangesAreRefusedWhole(t *testing.T) {
	g, s := newStub(t)
	mustPost(t, s, "collections/create", typedCollection)
	typed := func(rest string) string { return `{"collectionName": "typed", ` + rest + `}` }
	row := func(fields string) string {
		return typed(`"data": [{"id": 1, "v": [1, 2]}, {"id": 2, "v": [1, 2], ` + fields + `}]`)
	}
	for _, c := range []struct{ route, body, want string }{
		{"entities/insert", row(`"sizes": [1, 2, 3]`), "max_capacity"},
		{"entities/insert", row(`"sizes": [128]`), "out of range"},
		{"entities/insert", row(`"sizes": [null]`), "element 0"},
		{"entities/insert", row(`"sizes": 1`), "not an array"},
		{"entities/insert", row(`"listed": 1777627800`), "Timestamptz"},
		{"entities/insert", row(`"listed": "yesterday"`), "ISO 8601"},
		{"entities/insert", row(`"place": "51.5, -0.12"`), "WKT"},
		{"entities/insert", typed(`"data": [{"id": 1, "v": [1, 0.5]}]`), "cannot hold"},
		{"entities/insert", typed(`"partitionName": "_default_0", "data": [{"id": 1, "v": [1, 2]}]`), "partition key"},
		{"entities/delete", `{@"partitionName": "_default", "filter": ""}`, "needs a filter"},
		{"entities/query", `{@"partitionNames": ["p"]}`, "partition not found"},
		{"partitions/create", typed(`"partitionName": "p"`), "partition key"},
		{"partitions/create", `{@"partitionName": "a b"}`, "letters"},
		{"partitions/drop", `{@"partitionName": "_default"}`, "cannot be dropped"},
		{"partitions/release", `{@"partitionNames": ["_default", "p"]}`, "partition not found"},
		{"collections/fields/add", `{@"schema": {"fieldName": "n", "dataType": "Int64"}}`, "nullable"},
		{"collections/fields/add", `{@"schema": {"fieldName": "title", "dataType": "Int64", "nullable": true}}`, "duplicate"},
		{"collections/fields/add", `{@"schema": {"fieldName": "$partition", "dataType": "Int64", "nullable": true}}`, "letters"},
		{"collections/fields/add", `{@"schema": {"fieldName": "a", "dataType": "Array", "elementDataType": "JSON", "nullable": true}}`, "element_type"},
		{"collections/fields/add", `{@"schema": {"fieldName": "w", "dataType": "FloatVector", "nullable": true}}`, "dimension 0"},
		{"collections/fields/alter_properties", `{@"fieldName": "id", "fieldParams": {"max_length": 9}}`, "no max_length"},
		{"collections/fields/alter_properties", `{@"fieldName": "title", "fieldParams": {"max_length": 0}}`, "from 1"},
		{"collections/alter_properties", `{@"properties": {"collection.ttl.seconds": 60, "timezone": "Mars"}}`, "IANA"},
		{"collections/alter_properties", `{@"properties": {"collection.ttl.seconds": "1h"}}`, "whole number"},
		{"collections/alter_properties", `{@"properties": {"collection.ttl.secs": 60}}`, "unsupported"},
		{"collections/alter_properties", `{@"properties": {"ttl_field": "title"}}`, "Timestamptz"},
		{"collections/alter_properties", typed(`"properties": {"ttl_field": "listed", "collection.ttl.seconds": 60}`), "not both"},
		{"collections/alter_properties", `{@"properties": {"dynamicfield.enabled": false}}`, "unsupported"},
	} {
		items, other := g.catalog.Named("items"), g.catalog.Named("typed")
		if _, reply := post(t, s, c.route, c.body); reply.Outcome != "refused" || !strings.Contains(reply.Message, c.want) {
			t.Errorf("%s %s: got %q, want a refusal with %q", c.route, c.body, reply.Message, c.want)
		}
		if g.mutation != nil || g.catalog.Named("items") != items || g.catalog.Named("typed") != other {
			t.Fatalf("%s %s left something behind", c.route, c.body)
		}
	}
}

// unleased is a gateway that has not heard of a change, until it is asked for the current definition or the logs refuse its write.
type unleased struct {
	*stub
	old *catalog.Collection
}

func (g *unleased) Collection(ctx context.Context, name string) (*catalog.Collection, error) {
	if g.old != nil {
		return g.old, nil
	}
	return g.stub.Collection(ctx, name)
}

func (g *unleased) Describe(ctx context.Context, name string) (*catalog.Collection, error) {
	g.old = nil
	return g.stub.Describe(ctx, name)
}

func (g *unleased) WriteIf(ctx context.Context, id catalog.ID, m gateway.Mutation, c protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	if g.old != nil {
		g.old = nil
		return 0, nil, gateway.DecodeAgainError(false)
	}
	return g.stub.WriteIf(ctx, id, m, c)
}

func TestAnAddedFieldIsNotConfusedWithADynamicOne(t *testing.T) {
	g, s := newStub(t)
	old := g.catalog.Named("items")
	mustPost(t, s, "collections/fields/add", `{@"schema": {"fieldName": "stock", "dataType": "Int64", "nullable": true}}`)
	s.gateway = &unleased{g, old}
	mustPost(t, s, "entities/insert", `{@"data": [{"id": 1, "vector": [1, 2], "stock": 3}]}`)
	if attrs := g.mutation.Rows.Attrs[0]; schema.Attr(attrs, 2).Int != 3 {
		t.Errorf("the row was written as %q", attrs)
	}
	g.hits = oneHit(`{"stock":"some","n":1}`)
	reply, err := s.query(t.Context(), &milvuspb.QueryRequest{CollectionName: "items", Expr: "id == 0", OutputFields: []string{"*"}})
	if err != nil {
		t.Fatal(err)
	}
	if dynamic := reply.FieldsData[4].GetScalars().GetJsonData().Data[0]; string(dynamic) != `{"n":1}` {
		t.Errorf("the dynamic fields are %s", dynamic)
	}
}

func TestReadsAreStrongWhileAPartitionIsBeingDropped(t *testing.T) {
	g, s := newStub(t) // which never purges
	for _, step := range []struct {
		route    string
		dropping bool
	}{{"partitions/create", false}, {"partitions/drop", true}} {
		mustPost(t, s, step.route, `{@"partitionName": "p"}`)
		mustPost(t, s, "entities/search", `{@"data": [[1, 2]]}`)
		if (g.query.Freshness.Level == shardclient.Strong) != step.dropping || (g.query.Requests[0].Filter != nil) != step.dropping {
			t.Errorf("after %s, a search is %+v", step.route, g.query)
		}
	}
}

func TestSeveralPathsIntoOneFieldCanBeIndexed(t *testing.T) {
	g, s := newStub(t)
	for _, path := range []string{"info['a']", "info['b'][0]", "info", "info['b'][0]"} {
		mustPost(t, s, "indexes/create", `{@"indexParams": [{"fieldName": "info", "params": {"json_cast_type": "double", "json_path": "`+path+`"}}]}`)
	}
	if indexes := g.catalog.Named("items").Indexes; len(indexes) != 3 || indexes["info/b/0"].Field != "info" {
		t.Errorf("the indexes are %v", indexes)
	}
}
