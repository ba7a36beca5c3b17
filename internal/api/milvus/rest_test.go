package milvus

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// post calls a route. In body, a leading "{@" opens an object that names the stub's collection.
func post(t testing.TB, s *server, route, body string, headers ...string) (status int, reply restReply) {
	return postTo(t, s.restHandler(), route, body, headers...)
}

func postTo(t testing.TB, handler http.Handler, route, body string, headers ...string) (status int, reply restReply) {
	body = strings.Replace(body, "{@", `{"collectionName":"items",`, 1)
	request := httptest.NewRequest("POST", restPrefix+route, strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	if err := json.Unmarshal(recorder.Body.Bytes(), &reply); err != nil && recorder.Code != http.StatusForbidden {
		t.Fatalf("%v in %s", err, recorder.Body)
	}
	return recorder.Code, reply
}

var restRefusals = []struct{ route, body, words string }{
	{"roles/list", `{}`, "not supported"},
	{"entities/hybrid_search", `{@"search":[]}`, "0 searches"},
	{"entities/hybrid_search", `{@"search":[{"data":[[1,2]],"fliter":"id > 1"}]}`, "fliter"},
	{"entities/search?limit=1", `{@"data":[[1,2]]}`, "URL"},
	{"entities/search", `{@"data":[[1,2]],"highlighter":{"a":1}}`, `"highlighter" is not supported`},
	{"entities/search", `{@"data":[[1,2]],"searchParams":{"params":{"exakt":true}}}`, "exakt"},
	{"entities/search", `{@"data":[[1,2]],"searchParams":{"metricType":"IP"}}`, "metric type not match"},
	{"entities/search", `{@"data":[[1,2]],"consistencyLevel":"strong"}`, "no consistency level"},
	{"entities/search", `{@"data":[[1,2]],"dbName":"other"}`, "database"},
	{"entities/search", `{@"data":[[1,2]],"partitionNames":["p"]}`, "partition"},
	{"entities/search", `{@"data":[[1,2]],"limit":0}`, "limit"},
	{"entities/search", `{@"data":[[1,2]],"limit":"a"}`, ": Limit cannot be the JSON string"},
	{"entities/search", `{@"data":[[1,null]]}`, "not a vector"},
	{"entities/search", `{@"data":[[1,1e39]]}`, "not a vector"},
	{"entities/search", `{@"data":[[1]]}`, "dimension"},
	{"entities/search", `{@"data":[]} {}`, "more after"},
	{"entities/query", `{@"filter":"id in {x}","exprParams":{"x":[1,"2"]}}`, "exprParams"},
	{"entities/query", `{@"filter":"id == {x}","exprParams":{"x":null}}`, "exprParams"},
	{"entities/get", `{@"id":[1.5]}`, "Int64"},
	{"entities/get", `{@"outputFields":["id"]}`, "needs an id"},
	{"entities/delete", `{@"filter":""}`, "needs a filter"},
	{"entities/delete", `{@"filter":"id > 0","limit":1}`, `"limit" is not supported`},
	{"entities/delete", "{@\"filter\":\"title == '\xff'\"}", "UTF-8"},
	{"entities/upsert", `{@"data":[{"id":1,"vector":[1,2]}],"fieldOps":[{"fieldName":"vector","op":"PATH_REPLACE"}]}`, "PATH_REPLACE"},
	{"entities/insert", `{@"data":[]}`, "0 rows"},
	{"entities/insert", `{@"data":[7]}`, "not a JSON object"},
	{"entities/insert", `{@"data":[{"id":9223372036854775808,"vector":[1,2]}]}`, "Int64"},
	{"entities/insert", `{@"data":[{"id":1,"vector":[1,2]},{"vector":[1,2]}]}`, "row 1"},
	{"entities/insert", `{@"data":[{"id":1,"vector":[1,2]},{"id":2}]}`, "missing"},
	{"entities/insert", `{@"data":[{"id":1,"vector":[1]},{"id":2,"vector":[1,2,3]}]}`, "dimension"},
	{"entities/insert", `{@"data":[{"id":1,"vector":[1,2],"title":"longer"}]}`, "max_length"},
	{"entities/insert", `{@"data":[{"id":1,"vector":[1,2],"$meta":{}}]}`, "dynamic"},
	{"entities/insert", `{@"data":[` + strings.Repeat("0,", maxBatch) + `0]}`, "entries"},
	{"collections/has", `{"collectionName":"` + strings.Repeat("x", 4*maxDefinition) + `"}`, "too large"},
	{"collections/create", `{"collectionName":"c"}`, "dimension"},
	{"collections/create", `{"collectionName":"c","dimension":2,"metricType":"HAMMING"}`, "HAMMING"},
	{"collections/create", `{"collectionName":"c","dimension":2,"params":{"ttlMinutes":5}}`, "ttlMinutes"},
	{"collections/create", `{"collectionName":"c","metricType":"IP","schema":{}}`, "either"},
	{"collections/create", `{"collectionName":"c","schema":{"fields":[{"fieldName":"n","dataType":"Int32","defaultValue":4294967296}]}}`, "Int32"},
	{"indexes/create", `{@"indexParams":[{"fieldName":"vector","metricType":"IP"},{"fieldName":"vector","indexName":"again"}]}`, "different index"},
}

func TestRESTRefusalsChangeNothing(t *testing.T) {
	for _, c := range restRefusals {
		g, s := newStub(t)
		before := slices.Clone(g.catalog.Collections)
		_, reply := post(t, s, c.route, c.body)
		if reply.Code == 0 || reply.Outcome != "refused" || !strings.Contains(reply.Message, c.words) {
			t.Errorf("%s %.100s: got %+v, want a refusal with %q", c.route, c.body, reply, c.words)
		}
		if g.mutation != nil || !slices.Equal(before, g.catalog.Collections) || charged(s) != 0 {
			t.Errorf("%s %.100s left something behind", c.route, c.body)
		}
	}
}

func TestRESTWritesWhatGRPCDoes(t *testing.T) {
	g, s := newStub(t)
	if _, err := s.insert(t.Context(), validInsert(nil)); err != nil {
		t.Fatal(err)
	}
	want := g.mutation
	_, reply := post(t, s, "entities/insert", `{@"data":[{"id":1,"vector":[1,2],"title":"a"},{"id":"2","vector":[3,4],"title":"b","n":1}]}`)
	if reply.Code != 0 || !reflect.DeepEqual(g.mutation, want) {
		t.Errorf("%+v: wrote %+v, want %+v", reply, g.mutation, want)
	}
}

func TestRESTReadsAtTheLevelAsked(t *testing.T) {
	g, s := newStub(t)
	for name, want := range map[string]shardclient.Level{
		"": shardclient.Bounded, "Strong": shardclient.Strong, "Session": shardclient.Strong, "Bounded": shardclient.Bounded, "Eventually": shardclient.Eventually,
	} {
		for route, options := range map[string]string{"search": `"data":[[1,2]]`, "query": `"limit":1`, "get": `"id":1`} {
			_, reply := post(t, s, "entities/"+route, `{@`+options+`,"consistencyLevel":"`+name+`"}`)
			if got := g.query.Freshness.Level; reply.Code != 0 || got != want {
				t.Errorf("%s at %q: %+v at %v", route, name, reply, got)
			}
		}
	}
}

func TestRESTCountTakesALimitOfZero(t *testing.T) {
	_, s := newStub(t)
	if _, reply := post(t, s, "entities/query", `{@"filter":" ","limit":0,"outputFields":["count(*)"]}`); reply.Code != 0 {
		t.Errorf("a count: %+v", reply)
	}
	if _, reply := post(t, s, "entities/query", `{@"limit":0}`); reply.Code == 0 {
		t.Error("a query for no rows was answered")
	}
}

func TestRESTSharesLanesAndOutcomes(t *testing.T) {
	g, s := newStub(t)
	fill(&s.budgets.Inserts, 1)
	if _, reply := post(t, s, "entities/insert", `{@"data":{"id":1,"vector":[1,2]}}`); reply.Code != 8 {
		t.Errorf("an insert into a full lane: %+v", reply)
	}
	g.hits = oneHit(`{"n":"` + strings.Repeat("x", 2*admission.CallBytes) + `"}`)
	fill(&s.budgets.Results, 500).Release() // room for the hit as a search guesses it, but not for its text
	if _, reply := post(t, s, "entities/search", `{@"data":[[1,2]],"limit":1,"outputFields":["n"]}`); reply.Code != 8 {
		t.Errorf("a reply with no room: %+v", reply)
	}
	g.onWrite = func(m gateway.Mutation) error {
		if m.Retry.ID[0] != 0xab {
			t.Errorf("the retry ID is %x", m.Retry.ID)
		}
		return failure.Unknown
	}
	_, reply := post(t, s, "entities/delete", `{@"filter":"id in [1]"}`, "Tidewater-Retry-Id", strings.Repeat("ab", 16), "Tidewater-Retry-Expiry", "1")
	if reply.Outcome != "unknown" || reply.Data != nil {
		t.Errorf("a delete that was lost: %+v", reply)
	}
}

func TestRESTRefusesOtherSitesPages(t *testing.T) {
	g, s := newStub(t)
	if status, _ := post(t, s, "entities/delete", `{@"filter":"id in [1]"}`, "Sec-Fetch-Site", "cross-site"); status != http.StatusForbidden || g.mutation != nil {
		t.Errorf("status %d, having written %v", status, g.mutation)
	}
}

func secured(t testing.TB) (dir string, guard *auth.Guard) {
	dir = t.TempDir()
	err := auth.Create(dir, nil)
	if err == nil {
		guard, err = auth.Open(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir, guard
}

func TestRESTGoesByTheToken(t *testing.T) {
	_, s := newStub(t)
	var dir string
	dir, s.layer.Guard = secured(t)
	for route := range s.routes() {
		need := auth.Read
		switch _, verb, _ := strings.Cut(route, "/"); verb {
		case "insert", "upsert", "delete", "load", "flush":
			need = auth.Write
		case "create", "drop", "release", "lift", "alter", "rename", "truncate", "alter_properties", "drop_properties", "fields/add", "fields/alter_properties":
			need = auth.Admin
		}
		if strings.HasPrefix(route, "jobs/import/") || strings.HasPrefix(route, "users/") || strings.HasPrefix(route, "roles/") {
			need = auth.Admin
		}
		if strings.HasPrefix(route, "bans/") && route != "bans/lift" || route == "changes/list" {
			need = auth.Write
		}
		for level := range auth.Admin + 1 {
			caller, _ := auth.CallerIn(dir, level) // at 0 it has no token
			want := http.StatusOK
			if level == 0 {
				want = http.StatusUnauthorized
			} else if level < need {
				want = http.StatusForbidden
			}
			if status, reply := post(t, s, route, "", "Authorization", "Bearer "+caller.Token); status != want {
				t.Errorf("%s at level %d: status %d, want %d: %+v", route, level, status, want, reply)
			}
		}
	}
}

func FuzzREST(f *testing.F) {
	_, s := newStub(f)
	routes := slices.Sorted(maps.Keys(s.routes()))
	add := func(route, body string) {
		if i := slices.Index(routes, route); i >= 0 && len(body) < 1000 {
			f.Add(uint8(i), body)
		}
	}
	for _, c := range restRefusals {
		add(c.route, c.body)
	}
	add("entities/upsert", `{@"data":[{"id":1,"vector":[1,2],"title":null,"n":{"a":[1]}}]}`)
	add("entities/search", `{@"data":[[1,2]],"outputFields":["*"],"filter":"n > {n}","exprParams":{"n":1.5},"offset":0}`)
	add("entities/query", `{@"outputFields":["count(*)"]}`)
	add("collections/create", `{"collectionName":"c","schema":{"fields":[{"fieldName":"k","dataType":"Int64","isPrimary":true},
		{"fieldName":"v","dataType":"FloatVector","elementTypeParams":{"dim":2}},{"fieldName":"j","dataType":"JSON","defaultValue":{}}]}}`)
	f.Fuzz(func(t *testing.T, route uint8, body string) {
		g, s := newStub(t)
		g.hits = oneHit(`{"n":1}`)
		before := slices.Clone(g.catalog.Collections)
		_, reply := post(t, s, routes[int(route)%len(routes)], body)
		if reply.Code != 0 && (reply.Outcome != "refused" || g.mutation != nil || !slices.Equal(before, g.catalog.Collections)) {
			t.Fatalf("%+v, having written %v", reply, g.mutation)
		}
		g.requireWholeRows(t)
		for _, def := range g.catalog.Collections {
			if _, reply := post(t, s, "collections/describe", `{"collectionName":"`+def.Name+`"}`); reply.Code != 0 {
				t.Fatalf("the catalog holds %+v: %+v", def, reply)
			}
		}
	})
}
