package milvus

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

func TestIndexesAreDescribedAsMilvusClientsExpect(t *testing.T) {
	_, s := newStub(t)
	mustPost(t, s, "indexes/create", `{@"indexParams": [{"fieldName": "size", "params": {"json_path": "size['eu']", "json_cast_type": "double"}}]}`)
	for _, name := range []string{"size", "$meta/size/eu"} {
		reply, err := s.describeIndex(t.Context(), &milvuspb.DescribeIndexRequest{CollectionName: "items", IndexName: name})
		if err != nil {
			t.Fatal(name, err)
		}
		x := reply.IndexDescriptions[0]
		if nested, _ := propertyIn(x.Params, "params"); x.IndexName != name || nested != `{"json_cast_type":"double","json_path":"size['eu']"}` {
			t.Errorf("%s is described as %v", name, x)
		}
	}
}

func TestAQuickSetupTakesOlderNamesAndItsIndexCanBeDropped(t *testing.T) {
	g, s := newStub(t)
	mustPost(t, s, "collections/create", `{"collectionName": "quick", "dimension": 2, "primaryField": "sku", "vectorField": "photo"}`)
	mustPost(t, s, "indexes/drop", `{"collectionName": "quick", "indexName": "photo"}`)
	if def := g.catalog.Named("quick"); def.Schema.Key.Name != "sku" || def.Schema.Vector != "photo" || len(def.Indexes) > 0 {
		t.Errorf("the collection is %+v", def)
	}
}

func TestAnIndexsOwnNameComesBeforeAnothersSecondName(t *testing.T) {
	g, s := newStub(t)
	mustPost(t, s, "collections/create", `{"collectionName": "paths", "schema": {"fields": [{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
		{"fieldName": "v", "dataType": "FloatVector", "elementTypeParams": {"dim": 2}}, {"fieldName": "info", "dataType": "JSON"}]}}`)
	for _, path := range []string{"info['size']", "info"} {
		mustPost(t, s, "indexes/create", `{"collectionName": "paths",
			"indexParams": [{"fieldName": "info", "params": {"json_cast_type": "double", "json_path": "`+path+`"}}]}`)
	}
	mustPost(t, s, "indexes/drop", `{"collectionName": "paths", "indexName": "info"}`)
	if left := g.catalog.Named("paths").Indexes; len(left) != 1 || left["info/"].Params["json_path"] != "info" {
		t.Errorf("the indexes left are %v", left)
	}
}
