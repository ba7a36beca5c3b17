package milvus

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func nestedArrays(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func TestRESTRefusesWhatItWouldChange(t *testing.T) {
	for _, c := range []struct{ route, body, words string }{
		{"entities/delete", `{@"filter":"id in {k}","exprParams":{"k":[9007199254740993,2.0]}}`, "rounded"},
		{"entities/delete", `{@"filter":"id in {k}","exprParams":{"k":[0.5,-9223372036854775807]}}`, "rounded"},
		{"entities/delete", `{@"filter":"id == {k}","exprParams":{"k":9007199254740993.0}}`, "rounded"},
		{"entities/delete", `{@"filter":"title == '\ud83d'"}`, "surrogate"},
		{"entities/delete", `{@"filter":"title == {t}","exprParams":{"t":"\ude00\ud83d"}}`, "surrogate"},
		{"entities/insert", `{@"data":[{"id":1,"vector":[1,2],"title":"\ud83d"}]}`, "surrogate"},
		{"entities/insert", `{@"data":[{"id":1,"vector":[1,2],"\uDC00":1}]}`, "surrogate"},
		{"entities/insert", `{@"data":[{"id":1,"vector":[1,2],"title":"\ud83d\ude00","n":"\\ud83d"}]}`, ""},
		{"entities/delete", `{@"filter":"id in {k}","exprParams":{"k":[9007199254740992,2.0,0.1,1e300]}}`, ""},
	} {
		g, s := newStub(t)
		_, reply := post(t, s, c.route, c.body)
		if refused := c.words != ""; (reply.Code != 0) != refused || (g.mutation == nil) != refused || !strings.Contains(reply.Message, c.words) {
			t.Errorf("%s: got %+v, want %q", c.body, reply, c.words)
		}
	}
}

func TestRESTSpellsAFloatAsAFilterWouldFindIt(t *testing.T) {
	for want, v := range map[string]schema.Value{
		"0.1": floatValue(0.1), "1800000128": floatValue(1800000100), "1e+30": floatValue(1e30),
		"1152921504606846976": doubleValue(1 << 60), "20000000.5": doubleValue(20000000.5),
	} {
		if got, err := json.Marshal(speller{}.spell(v, v.Type)); err != nil || string(got) != want {
			t.Errorf("%s is spelled %s: %v", want, got, err)
		}
	}
}

func TestJSONThatClientsCannotReadIsRefused(t *testing.T) {
	for value, words := range map[string]string{
		nestedArrays(schema.MaxJSONDepth - 1): "", nestedArrays(schema.MaxJSONDepth): "nested",
		`"\"` + strings.Repeat("[", 1000) + `"`: "", `["\ud83d"]`: "surrogate",
		strings.Repeat("1", 4301): "digits", "[" + strings.Repeat("1", 4300) + `,1,"` + strings.Repeat("1", 5000) + `"]`: "",
	} {
		g, s := newStub(t)
		_, err := s.insert(t.Context(), validInsert(func(r *milvuspb.InsertRequest) {
			r.FieldsData[3] = scalars("$meta", schemapb.DataType_JSON, schema.Value{}, jsonValue([]byte(`{"x":`+value+`}`)))
		}))
		if (err == nil) != (words == "") || err != nil && (g.mutation != nil || !strings.Contains(err.Error(), words)) {
			t.Errorf("%.40s: got %v, want %q", value, err, words)
		}
	}
}

func TestAFieldCannotBeNamedLikeAKeyword(t *testing.T) {
	_, s := newStub(t)
	for _, name := range []string{"true", "False", "NULL", "not", "Exists"} {
		_, err := s.createCollection(t.Context(), validCreate("other", func(c *schemapb.CollectionSchema) { c.Fields[2].Name = name }))
		if !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "keyword") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The first of these rows is one that only an earlier version accepts.
func TestDynamicFieldsAreReturnedAsTheyAre(t *testing.T) {
	for _, value := range []string{nestedArrays(9999), `"<<<&>>>"`} {
		g, s := newStub(t)
		g.hits = oneHit(` {"other": 1, "\u0078" : ` + value + `}`)
		reply, err := s.query(t.Context(), &milvuspb.QueryRequest{CollectionName: "items", Expr: "id == 0", OutputFields: []string{"x"}})
		if err != nil {
			t.Fatal(err)
		}
		if got := string(reply.FieldsData[0].GetScalars().GetJsonData().Data[0]); got != `{"\u0078":`+value+`}` {
			t.Errorf("gRPC returns %.80s", got)
		}
		recorder, body := httptest.NewRecorder(), `{"collectionName":"items","id":0,"outputFields":["x"]}`
		s.restHandler().ServeHTTP(recorder, httptest.NewRequest("POST", restPrefix+"entities/get", strings.NewReader(body)))
		if got := recorder.Body.String(); got != `{"code":0,"data":[{"id":0,"x":`+value+"}]}\n" {
			t.Errorf("REST returns %.80s", got)
		}
	}
}

func TestNoReplyIsBuiltForACallerThatHasLeft(t *testing.T) {
	g, s := newStub(t)
	g.hits = oneHit(`{"n":1}`)
	left, leave := context.WithCancel(t.Context())
	leave() // The stub answers regardless.
	_, searchErr := s.search(left, validSearch(func(r *milvuspb.SearchRequest) { r.OutputFields = []string{"n"} }))
	_, queryErr := s.query(left, &milvuspb.QueryRequest{CollectionName: "items", Expr: "id == 0"})
	_, restErr := table{rows: 1}.reply(left, nil)
	for i, err := range []error{searchErr, queryErr, restErr} {
		if err == nil || !strings.Contains(err.Error(), "before its reply") {
			t.Errorf("call %d gives %v", i, err)
		}
	}
}
