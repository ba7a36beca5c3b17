package milvus

import (
	"context"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// BenchmarkOverTheWire includes gRPC at both ends. With -cpu 1, its time is processor time.
func BenchmarkOverTheWire(b *testing.B) {
	g, s := newStub(b)
	create := validCreate("wide", func(s *schemapb.CollectionSchema) {
		s.Fields, s.Fields[1].TypeParams = s.Fields[:2], pairs("dim", "128")
	})
	if _, err := s.createCollection(b.Context(), create); err != nil {
		b.Fatal(err)
	}
	g.hits, g.onWrite = make([]read.Hit, 10), func(gateway.Mutation) error { return nil }
	insert := func(rows int) *milvuspb.InsertRequest {
		return &milvuspb.InsertRequest{CollectionName: "wide", NumRows: uint32(rows), FieldsData: []*schemapb.FieldData{
			scalars("id", schemapb.DataType_Int64, make([]schema.Value, rows)...), vectors(128, make([]float32, 128*rows)...),
		}}
	}
	search := validSearch(func(r *milvuspb.SearchRequest) {
		r.CollectionName, r.SearchInput = "wide", placeholders(make([]float32, 128))
	})
	conn := dial(b, g)
	run := func(name, method string, request, reply any) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			ctx, cancel := context.WithTimeout(b.Context(), 5*time.Minute)
			defer cancel()
			for b.Loop() {
				if err := conn.Invoke(ctx, "/"+serviceName+"/"+method, request, reply); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	run("Search", "Search", search, &milvuspb.SearchResults{})
	run("Insert10", "Insert", insert(10), &milvuspb.MutationResult{})
	run("Insert10000", "Insert", insert(10_000), &milvuspb.MutationResult{})
}
