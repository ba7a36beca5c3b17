package milvus

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

type badRequest struct {
	method  string
	request proto.Message
	want    string
}

func badRequests() []badRequest {
	nan := float32(math.NaN())
	insert := func(want string, edit func(*milvuspb.InsertRequest)) badRequest {
		return badRequest{"Insert", validInsert(edit), want}
	}
	column := func(want string, i int, data *schemapb.FieldData) badRequest {
		return insert(want, func(r *milvuspb.InsertRequest) { r.FieldsData[i] = data })
	}
	meta := func(want, text string) badRequest {
		return column(want, 3, scalars("$meta", schemapb.DataType_JSON, schema.Value{}, jsonValue([]byte(text))))
	}
	search := func(want string, edit func(*milvuspb.SearchRequest), params ...string) badRequest {
		return badRequest{"Search", validSearch(edit, params...), want}
	}
	searchFor := func(want string, vectors ...[]float32) badRequest {
		return search(want, func(r *milvuspb.SearchRequest) { r.SearchInput = placeholders(vectors...) }, "topk", "16384")
	}
	create := func(want string, edit func(*schemapb.CollectionSchema)) badRequest {
		return badRequest{"CreateCollection", validCreate("other", edit), want}
	}
	index := func(want, field string, params ...string) badRequest {
		return badRequest{"CreateIndex", &milvuspb.CreateIndexRequest{CollectionName: "items", FieldName: field, ExtraParams: pairs(params...)}, want}
	}
	return []badRequest{
		insert("collection not found", func(r *milvuspb.InsertRequest) { r.CollectionName = "absent" }),
		insert("database", func(r *milvuspb.InsertRequest) { r.DbName = "db" }),
		insert("partition", func(r *milvuspb.InsertRequest) { r.PartitionName = "p" }),
		insert("num_rows", func(r *milvuspb.InsertRequest) { r.NumRows = 3 }),
		insert("batch", func(r *milvuspb.InsertRequest) { r.NumRows = math.MaxUint32 }),
		insert("entries", func(r *milvuspb.InsertRequest) { r.FieldsData = slices.Repeat([]*schemapb.FieldData{{}}, maxFields) }),
		insert("schema mismatch", func(r *milvuspb.InsertRequest) { r.SchemaTimestamp, r.FieldsData[1] = 1, vectors(1, 1, 2) }),
		insert(`"id" is missing`, func(r *milvuspb.InsertRequest) { r.FieldsData = r.FieldsData[1:] }),
		insert(`"vector" is missing`, func(r *milvuspb.InsertRequest) { r.FieldsData = r.FieldsData[:1] }),
		insert("null", func(r *milvuspb.InsertRequest) { r.FieldsData[0].ValidData = []bool{true, false} }),
		insert("validity", func(r *milvuspb.InsertRequest) { r.FieldsData[2].ValidData = []bool{true} }),
		insert("0 values", func(r *milvuspb.InsertRequest) { r.FieldsData[0].Field = nil }),
		insert("field number 99", func(r *milvuspb.InsertRequest) { r.ProtoReflect().SetUnknown([]byte{0x98, 0x06, 1}) }),
		column("dimension", 1, vectors(1, 1, 2)),
		column("3 floats", 1, vectors(2, 1, 2, 3)),
		column("row 1: element 1", 1, vectors(2, 1, 2, 3, nan)),
		column("overflow", 1, vectors(2, 1, 2, 3, 1e30)),
		column("twice", 2, vectors(2, 1, 2, 3, 4)),
		column(`"colour" does not exist`, 2, scalars("colour", schemapb.DataType_Bool)),
		column("has type VarChar", 2, scalars("title", schemapb.DataType_Bool)),
		column("max_length", 2, scalars("title", schemapb.DataType_VarChar, stringValue(""), stringValue("abcde"))),
		meta("valid JSON", `{"a":`), meta("JSON object", `[1]`), meta(`name of field "id"`, `{"id":1}`),
		{"Upsert", &milvuspb.UpsertRequest{CollectionName: "items", FieldOps: []*schemapb.FieldPartialUpdateOp{{FieldName: "vector", Op: 3}}}, "field op"},
		{"Delete", &milvuspb.DeleteRequest{CollectionName: "items"}, "empty"},
		{"Delete", &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [1,"}, "filter"},
		{"Delete", &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id == {x}", ExprTemplateValues: map[string]*schemapb.TemplateValue{"x": {}}}, "{x}"},

		search("topk", nil, "topk", "0"), search("topk", nil, "topk", "-1"), search("topk", nil, "topk", "99999999999999999999"),
		search("offset", nil, "offset", "16380"), search("JSON", nil, "params", "{"), search("exact", nil, "params", `{"exact":"yes"}`),
		search("recall", nil, "recall", "NaN"), search("max_staleness_ms", nil, "max_staleness_ms", "-1"), search("exactly", nil, "exactly", "true"),
		search("ignore_growing", nil, "ignore_growing", "True"), search("anns_field", nil, "anns_field", "title"), search("iterator", nil, "iterator", "True", "offset", "1"),
		search("placeholder", func(r *milvuspb.SearchRequest) { r.SearchInput = nil }),
		search("nq", func(r *milvuspb.SearchRequest) { r.Nq = 2 }),
		search("level", func(r *milvuspb.SearchRequest) { r.ConsistencyLevel = 9 }),
		search("travel", func(r *milvuspb.SearchRequest) { r.TravelTimestamp = 9 }),
		search("sum(n)", func(r *milvuspb.SearchRequest) { r.OutputFields = []string{"sum(n)"} }),
		searchFor("nq"), searchFor("dimension", []float32{1}), searchFor("NaN", []float32{1, nan}),
		searchFor("too large", slices.Repeat([][]float32{{1, 2}}, 1000)...),
		{"Query", &milvuspb.QueryRequest{CollectionName: "items", OutputFields: []string{"count(*)", "id"}}, "count(*)"},
		{"Query", &milvuspb.QueryRequest{CollectionName: "items", QueryParams: pairs("order_by_fields", "n:sideways")}, "order_by"},

		{"CreateCollection", validCreate("a/b", nil), "name"},
		{"CreateCollection", validCreate("items", func(s *schemapb.CollectionSchema) { s.Fields = s.Fields[:2] }), "different"},
		{"CreateCollection", &milvuspb.CreateCollectionRequest{CollectionName: "other", Schema: []byte{0xff}}, "malformed"},
		create("FloatVector", func(s *schemapb.CollectionSchema) { s.Fields = nil }),
		create("primary key", func(s *schemapb.CollectionSchema) { s.Fields = s.Fields[1:] }),
		create("primary key", func(s *schemapb.CollectionSchema) { s.Fields[2].IsPrimaryKey = true }),
		create("dimension", func(s *schemapb.CollectionSchema) { s.Fields[1].TypeParams = pairs("dim", "4097") }),
		create(`"title" has dimension 0`, func(s *schemapb.CollectionSchema) { s.Fields[2].DataType = schemapb.DataType_FloatVector }),
		create("cannot have a dimension", func(s *schemapb.CollectionSchema) { s.Fields[1].DataType = schemapb.DataType_SparseFloatVector }),
		create("partition", func(s *schemapb.CollectionSchema) { s.Fields[2].IsPartitionKey = true }),
		create("default", func(s *schemapb.CollectionSchema) {
			s.Fields[2].DefaultValue = &schemapb.ValueField{Data: &schemapb.ValueField_IntData{}}
		}),
		index("HAMMING", "vector", "metric_type", "HAMMING"), index("BIN_FLAT", "vector", "params", `{"index_type":"BIN_FLAT"}`), index("exist", "absent"),
		{"GetCompactionState", &milvuspb.GetCompactionStateRequest{CompactionID: -1}, "compaction"},
		{"GetFlushState", &milvuspb.GetFlushStateRequest{}, "segment IDs"},
	}
}

func TestBadInputIsRefusedAndNamed(t *testing.T) {
	g, s := newStub(t)
	items := g.catalog.Collections[0]
	for _, c := range badRequests() {
		_, err := invoke(t.Context(), s, c.method, s.handlers()[c.method], marshal(c.request))
		if err == nil {
			t.Fatalf("%s that should fail with %q succeeded", c.method, c.want)
		}
		if status := statusOf(err, true); !strings.HasPrefix(status.Reason, "refused: ") || !strings.Contains(status.Reason, c.want) || status.Retriable {
			t.Errorf("%s: got %q, want a final refusal with %q", c.method, status.Reason, c.want)
		}
		if g.mutation != nil || g.query.Requests != nil || len(g.catalog.Collections) != 1 || g.catalog.Collections[0] != items {
			t.Fatalf("%s that failed with %q reached the gateway", c.method, c.want)
		}
	}
}

func TestClientsRetryOnlyOverload(t *testing.T) {
	for code := failure.Internal; code <= failure.Unknown+1; code++ {
		status := statusOf(code.Errorf("connection refused"), true)
		retried := status.Code == 8 || status.ErrorCode == commonpb.ErrorCode_RateLimit
		inDoubt := code == failure.Internal || code >= failure.Unknown
		if status.Code == 0 || status.ErrorCode == 0 || retried != (code == failure.Overloaded) || inDoubt && status.Retriable ||
			inDoubt != strings.HasPrefix(status.Reason, "outcome unknown: ") || inDoubt == strings.Contains(status.Reason, "refused") {
			t.Errorf("%v is reported as %v", code, status)
		}
	}
	if status := statusOf(context.Canceled, true); status.ExtraInfo["outcome"] != "unknown" {
		t.Errorf("a cancelled write is reported as %v", status)
	}
}

// FuzzHandlers requires every call to be answered or refused, and whatever
// reaches the gateway to be valid.
func FuzzHandlers(f *testing.F) {
	_, s := newStub(f)
	methods := slices.Sorted(maps.Keys(s.handlers()))
	for _, c := range append(badRequests(), badRequest{"Insert", validInsert(nil), ""},
		badRequest{"Search", validSearch(func(r *milvuspb.SearchRequest) { r.OutputFields = []string{"title", "n"} }), ""}) {
		if body := marshal(c.request); len(body) < 1000 { // large seeds slow the fuzzer down
			f.Add(uint8(slices.Index(methods, c.method)), body)
		}
	}
	f.Fuzz(func(t *testing.T, method uint8, body []byte) {
		g, s := newStub(t)
		g.hits = oneHit(`{"n":1}`)
		name := methods[int(method)%len(methods)]
		reply, err := invoke(t.Context(), s, name, s.handlers()[name], body)
		if err != nil {
			if reply = statusOf(err, true); g.mutation != nil || failure.CodeOf(err) == failure.Internal {
				t.Fatalf("%v, having written %v", err, g.mutation)
			}
		}
		marshal(reply)
		g.requireWholeRows(t)
		for _, def := range g.catalog.Collections {
			if _, err := newCollection(def); errors.Join(err, def.Schema.Check()) != nil {
				t.Fatalf("the catalog holds %+v", def)
			}
		}
	})
}
