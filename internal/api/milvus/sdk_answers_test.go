package milvus

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// asRelease returns the context of a call by one release of an SDK.
func asRelease(t *testing.T, s *server, sdkType, version string) context.Context {
	sent := []string{"identifier", strconv.FormatInt(s.callers.Connect(t.Context(), sdkType, version, ""), 10)}
	if sdkType != "Golang" { // which is 2.4's name
		sent = append(sent, "client-request-unixmsec", strconv.FormatInt(time.Now().UnixMilli(), 10))
	}
	return incoming(t, sent...)
}

// stubWith returns a stub whose collection "more" has a further nullable field, and one row with a value for that.
func stubWith(t *testing.T, f *schemapb.FieldSchema, v schema.Value) (*stub, *server) {
	g, s := newStub(t)
	f.Nullable = true
	if _, err := s.createCollection(t.Context(), validCreate("more", func(c *schemapb.CollectionSchema) { c.Fields = append(c.Fields, f) })); err != nil {
		t.Fatal(err)
	}
	g.hits = []read.Hit{{Row: schema.Row{Vector: []float32{1, 2}, Attrs: schema.AppendAttrs(nil, []schema.Value{{}, v, jsonValue([]byte("{}"))})}}}
	return g, s
}

func searchOfMore(fields ...string) *milvuspb.SearchRequest {
	return validSearch(func(r *milvuspb.SearchRequest) { r.CollectionName, r.OutputFields = "more", fields }, "anns_field", "vector")
}

func requireRefusal(t *testing.T, what string, err error, words string) {
	t.Helper()
	if (err != nil) != (words != "") || !strings.Contains(fmt.Sprint(err), words) {
		t.Errorf("%s gave %v, want %q", what, err, words)
	}
}

// Bug 2087.
func TestANullVectorIsRefusedToAnSDKThatWouldShiftItsColumn(t *testing.T) {
	for _, c := range []struct{ sdk, version, refusal string }{
		{"Python", "2.4.15", "photo"}, {"Python", "2.5.18", "photo"}, {"Python", "2.6.2", "photo"}, {"Golang", "2.4.2", "photo"},
		{"GoMilvusClient", "2.6.2", "photo"}, {"Python", "3.0.5", ""}, {"Java", "2.6.22", ""}, {"nodejs", "3.0.6", ""},
	} {
		for _, v := range []schema.Value{{}, {Type: schema.Binary, Bytes: []byte{1}}} {
			_, s := stubWith(t, &schemapb.FieldSchema{Name: "photo", DataType: schemapb.DataType_BinaryVector, TypeParams: pairs("dim", "8")}, v)
			ctx, want := asRelease(t, s, c.sdk, c.version), c.refusal
			if !v.Null() {
				want = ""
			}
			_, err := s.search(ctx, searchOfMore("photo"))
			requireRefusal(t, "a search by "+c.sdk+c.version, err, want)
			_, err = s.query(ctx, &milvuspb.QueryRequest{CollectionName: "more", Expr: "id > 0", OutputFields: []string{"photo"}})
			requireRefusal(t, "a query by "+c.sdk+c.version, err, want)
		}
	}
}

func hybridOf(search *milvuspb.SearchRequest, params ...string) *milvuspb.HybridSearchRequest {
	return &milvuspb.HybridSearchRequest{
		CollectionName: search.CollectionName, Requests: []*milvuspb.SearchRequest{search}, OutputFields: search.OutputFields,
		RankParams: pairs(append(params, "limit", "10")...), ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
	}
}

// Bug 2088.
func TestHybridSearchesOfTheOlderGoSDKAreStrong(t *testing.T) {
	g, s := newStub(t)
	for sdk, want := range map[string]shardclient.Level{"Golang": shardclient.Strong, "GoMilvusClient": shardclient.Bounded} {
		if _, err := s.hybridSearch(asRelease(t, s, sdk, ""), hybridOf(validSearch(nil))); err != nil || g.query.Freshness.Level != want {
			t.Errorf("%s was served at level %v: %v", sdk, g.query.Freshness.Level, err)
		}
	}
}

// Bug 2089.
func TestAHybridSearchHasTheTimezoneOfItsSearches(t *testing.T) {
	_, s := stubWith(t, &schemapb.FieldSchema{Name: "ends", DataType: schemapb.DataType_Timestamptz}, intValue(int64(0)))
	search := searchOfMore("ends")
	search.SearchParams = append(search.SearchParams, pairs("timezone", "Asia/Tokyo")...)
	for want, r := range map[string]*milvuspb.HybridSearchRequest{"T09:00:00+09:00": hybridOf(search), "T00:00:00Z": hybridOf(search, "timezone", "UTC")} {
		if reply, err := s.hybridSearch(t.Context(), r); err != nil || !strings.Contains(reply.String(), want) {
			t.Errorf("got %v and %v, want %s", reply, err, want)
		}
	}
}

// Bug 2090.
func TestASearchWithNoLimitOfItsOwnCoversAHybridSearchsOffset(t *testing.T) {
	g, s := newStub(t)
	check := func(what string, want int) {
		t.Helper()
		if got := g.query.Requests[0].Limit; got != want {
			t.Errorf("the search of %s asked for %d rows, want %d", what, got, want)
		}
	}
	for sdk, want := range map[string]int{"nodejs": 110, "Python": 10} {
		if _, err := s.hybridSearch(asRelease(t, s, sdk, ""), hybridOf(validSearch(nil, "offset", "100"), "offset", "100")); err != nil {
			t.Fatal(err)
		}
		check(sdk, want)
	}
	mustPost(t, s, "entities/hybrid_search", `{"collectionName": "items", "search": [{"data": [[1, 2]]}], "limit": 20, "offset": 100}`)
	check("REST", 120)
}

// Bug 2091.
func TestTheOlderSearchIteratorCannotRoundItsScores(t *testing.T) {
	_, s := newStub(t)
	for decimals, refusal := range map[string]string{"1": "round_decimal", "-1": ""} {
		ctx := incoming(t, "user-agent", "grpc-python/1.60")
		_, err := s.search(ctx, validSearch(nil, "iterator", "true", "round_decimal", decimals))
		requireRefusal(t, "round_decimal "+decimals, err, refusal)
	}
}

// Bug 2092.
func TestNodeCannotSearchForAFieldCalledScore(t *testing.T) {
	_, s := stubWith(t, &schemapb.FieldSchema{Name: "score", DataType: schemapb.DataType_Int64}, intValue(int64(3)))
	node := asRelease(t, s, "nodejs", "")
	for fields, refusal := range map[string]string{"*": `"score"`, "score": `"score"`, "title": ""} {
		_, err := s.search(node, searchOfMore(fields))
		requireRefusal(t, "Node's search for "+fields, err, refusal)
	}
	_, err := s.search(node, validSearch(func(r *milvuspb.SearchRequest) { r.OutputFields = []string{"score"} }))
	requireRefusal(t, "Node's search for a dynamic field", err, `"score"`)
	_, err = s.search(asRelease(t, s, "Python", "3.0.5"), searchOfMore("*"))
	requireRefusal(t, "pymilvus's search", err, "")
}

// Bug 2094.
func TestAFixedPropertyOfAFieldCannotBeDropped(t *testing.T) {
	_, s := newStub(t)
	for key, refusal := range map[string]string{"dim": `"dim"`, "mmap.enabled": ""} {
		_, err := s.alterCollectionField(t.Context(), &milvuspb.AlterCollectionFieldRequest{CollectionName: "items", FieldName: "vector", DeleteKeys: []string{key}})
		requireRefusal(t, "dropping "+key, err, refusal)
	}
}
