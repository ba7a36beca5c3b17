package milvus

import (
	"strings"
	"testing"
	"time"
)

const (
	textFields = `{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
	{"fieldName": "title", "dataType": "VarChar", "elementTypeParams": {"max_length": 64, "enable_analyzer": true}},
	{"fieldName": "words", "dataType": "SparseFloatVector"}, {"fieldName": "learned", "dataType": "SparseFloatVector", "nullable": true},
	{"fieldName": "hash", "dataType": "BinaryVector", "nullable": true, "elementTypeParams": {"dim": 16}},
	{"fieldName": "meaning", "dataType": "Int8Vector", "nullable": true, "elementTypeParams": {"dim": 2}}`
	bm25Function = `{"name": "bm25", "type": "BM25", "inputFieldNames": ["title"], "outputFieldNames": ["words"]}`
	textSchema   = `"schema": {"fields": [` + textFields + `], "functions": [` + bm25Function + `]}`
)

func TestBadTextAndVectorsAreRefusedWhole(t *testing.T) {
	g, s := newStub(t)
	mustPost(t, s, "collections/create", `{"collectionName": "texts", `+textSchema+`}`)
	type refusal struct{ route, body, want string }
	in := func(route, rest, want string) refusal {
		return refusal{route, `{"collectionName": "texts", ` + rest + `}`, want}
	}
	create := func(old, changed, want string) refusal {
		return refusal{"collections/create", `{"collectionName": "other", ` + strings.Replace(textSchema, old, changed, 1) + `}`, want}
	}
	insert := func(field, want string) refusal {
		return in("entities/insert", `"data": [{"id": 1, "title": "a"}, {"id": 2, "title": "b", `+field+`}]`, want)
	}
	const words = `{"annsField": "words", "data": ["bike"]}`
	decay := func(input, params, want string) refusal {
		return in("entities/hybrid_search", `"search": [`+words+`], "functionScore": {"functions": [{"type": "Rerank", "inputFieldNames": [`+input+
			`], "params": {"reranker": "decay", "function": "exp", `+params+`}}]}`, want)
	}
	for _, c := range []refusal{
		create(`"enable_analyzer"`, `"enable_match"`, "needs enable_analyzer"),
		create(`"enable_analyzer": true`, `"enable_analyzer": false`, "input of BM25"),
		create(`"enable_analyzer": true`, `"enable_analyzer": true, "analyzer_params": {"tokenizer": "icu"}`, "unsupported"),
		create(`["words"]`, `["learned"]`, "output of BM25"),
		create(`["title"]`, `[]`, "one input"),
		create(`"BM25"`, `"TextEmbedding"`, "unsupported"),
		create(bm25Function, bm25Function+","+bm25Function, "of its own"),
		create(`"dim": 16`, `"dim": 12`, "multiple of 8"),
		create(`"fieldName": "hash"`, `"fieldName": "$placement"`, "letters"),
		insert(`"words": {"1": 1}`, "cannot give it"),
		insert(`"learned": {"1": 1, "1": 2}`, "not a sparse vector"),
		insert(`"learned": {"-1": 1}`, "not a sparse vector"),
		insert(`"learned": {"1": null}`, "not a sparse vector"),
		insert(`"learned": {"indices": [1, 2], "values": [1]}`, "not a sparse vector"),
		insert(`"learned": {"indices": [1, 1], "values": [1, 2]}`, "twice"),
		insert(`"learned": {"4294967295": 1}`, "under 4294967295"),
		insert(`"learned": {"1": 1e30}`, "overflow"),
		insert(`"hash": [1]`, "dimension 8, not 16"),
		insert(`"hash": [1, 256]`, "list of bytes"),
		insert(`"meaning": [1, 2, 3, 4]`, "dimension 4, not 2"),
		insert(`"meaning": [1, 0.5]`, "cannot hold"),
		insert(`"$placement": [1, 2, 3, 4]`, "does not exist"),
		in("indexes/create", `"indexParams": [{"fieldName": "words", "metricType": "IP"}]`, "does not suit"),
		in("indexes/create", `"indexParams": [{"fieldName": "words", "params": {"bm25_b": 2}}]`, "bm25_b"),
		in("entities/delete", `"filter": "text_match(title, 'a')"`, "enable_match"),
		in("entities/search", `"data": [[1, 2]]`, "VarChar"),
		in("entities/search", `"data": ["a"], "annsField": "title"`, "not a vector field"),
		in("entities/search", `"data": ["`+strings.Repeat("a ", 40_000)+`"]`, "at most 65535"),
		in("entities/hybrid_search", `"search": [`+words+`, {"annsField": "words", "data": ["a", "b"]}]`, "search 1: it has 2 vectors"),
		in("entities/hybrid_search", `"search": [`+words+`], "cursor": ""`, "refused: unsupported"),
		in("entities/hybrid_search", `"search": [`+words+`], "rerank": {"strategy": "rrf", "params": {"kay": 1}}`, "kay"),
		in("entities/hybrid_search", `"search": [`+words+`], "rerank": {"strategy": "weighted", "params": {"weights": [2]}}`, "from 0 to 1"),
		decay(`"id"`, `"origin": 1`, "scale"),
		decay(`"id"`, `"scale": 1`, "origin"),
		decay(`"title"`, `"origin": 1, "scale": 1`, "needs a number"),
		decay(``, `"origin": 1, "scale": 1`, "as its input"),
		in("common/run_analyzer", `"fieldName": "id", "text": ["a"]`, "enable_analyzer"),
	} {
		before := g.catalog.Named("texts")
		if _, reply := post(t, s, c.route, c.body); reply.Outcome != "refused" || !strings.Contains(reply.Message, c.want) {
			t.Errorf("%s %.400s: got %q, want a refusal with %q", c.route, c.body, reply.Message, c.want)
		}
		if g.mutation != nil || g.catalog.Named("texts") != before || g.catalog.Named("other") != nil {
			t.Fatalf("%s %.400s left something behind", c.route, c.body)
		}
	}
}

func TestBranchesShareOneQueryAtTheStrictestSettings(t *testing.T) {
	g, s := newStub(t)
	mustPost(t, s, "entities/hybrid_search", `{@"consistencyLevel": "Bounded", "search": [
		{"data": [[1, 2]], "params": {"recall": 0.99}}, {"data": [[3, 4]], "params": {"max_staleness_ms": 100}}]}`)
	if q := g.query; len(q.Requests) != 2 || q.Recall != 0.99 || q.Freshness.Bound != 100*time.Millisecond {
		t.Errorf("the query is %+v", q)
	}
}

// See bug 343.
func TestEachBranchIsSizedAsASearchOfItsOwn(t *testing.T) {
	_, s := newStub(t)
	mustPost(t, s, "collections/create", `{"collectionName": "wide", "dimension": 4096}`)
	vector := "[1" + strings.Repeat(",0", 4095) + "]"
	hybrid := func(branches int, vectors string) string {
		branch := `{"limit": 16384, "data": [` + vectors + `]}`
		return `{"collectionName": "wide", "limit": 10, "outputFields": ["vector"], "search": [` + strings.Repeat(branch+",", branches-1) + branch + `]}`
	}
	mustPost(t, s, "entities/hybrid_search", hybrid(3, vector))
	for want, body := range map[string]string{
		"search 0: 2 vectors (nq) with a limit (topk) of 16384 make too large a result": hybrid(3, vector+","+vector),
		"over 5 GiB of rows together": hybrid(30, vector),
	} {
		if _, reply := post(t, s, "entities/hybrid_search", body); !strings.Contains(reply.Message, want) {
			t.Errorf("got %q, want a refusal with %q", reply.Message, want)
		}
	}
}
