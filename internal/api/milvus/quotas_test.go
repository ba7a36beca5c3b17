package milvus

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestAQuotaRefusesEverythingButTakedowns(t *testing.T) {
	tiny := catalog.Quota{SearchedVectors: 0.01, Queries: 0.01, InsertedBytes: 0.01}
	for _, whose := range []string{"user ann", "the collection"} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newUserStub(t)
			if whose == "user ann" {
				g.base.Access.Users[0].Quota = tiny
			} else {
				g.base.Collections[0].Properties.Quota = tiny
			}
			g.grant("CollectionAdmin", inDefault)
			insert := validInsert(nil)
			for _, c := range []struct {
				method  string
				request proto.Message
				passes  int // of three
			}{
				{"Search", validSearch(nil), 1},
				{"Query", &milvuspb.QueryRequest{CollectionName: "items", Expr: "id == 1"}, 1},
				{"Insert", insert, 1},
				{"Upsert", &milvuspb.UpsertRequest{CollectionName: "items", NumRows: insert.NumRows, FieldsData: insert.FieldsData}, 0},
				{"Upsert", &milvuspb.UpsertRequest{CollectionName: "items", NumRows: insert.NumRows, FieldsData: insert.FieldsData, PartialUpdate: true}, 0},
				{"Delete", &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [1, 2]"}, 3},
				{"Delete", &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id > 5"}, 3},
				{"Ban", wrapperspb.Bytes([]byte(`{"collectionName":"items","id":[1],"reason":"a fake"}`)), 3},
			} {
				for i := range 3 {
					_, err := asAnn(t.Context(), s, c.method, c.request)
					refused := errors.Is(err, failure.Overloaded) && strings.Contains(err.Error(), whose+" has a quota of 0.01")
					if i < c.passes && err != nil || i >= c.passes && !refused {
						t.Errorf("with a quota for %s, %s number %d gave %v", whose, c.method, i+1, err)
					}
				}
			}
			if _, err := asAnn(t.Context(), s, "Query", &milvuspb.QueryRequest{CollectionName: "other", Expr: "id == 1"}); (err != nil) != (whose == "user ann") {
				t.Errorf("with a quota for %s, a query of another collection gave %v", whose, err)
			}
			time.Sleep(time.Minute) // for the last renewal
		})
	}
}

func TestQuotasAreMilvusProperties(t *testing.T) {
	got, err := quotaIn(pairs("collection.searchRate.max.vps", "250", "collection.insertRate.max.mb", "0.5", "collection.queryRate.max.qps", "-1"), collectionPrefix)
	if err != nil || got != (catalog.Quota{SearchedVectors: 250, InsertedBytes: 1 << 19}) {
		t.Errorf("the quota is %+v, %v", got, err)
	}
	for _, value := range []string{"0", "-2", "NaN", "Inf", "fast"} {
		if _, err := quotaIn(pairs("collection.searchRate.max.vps", value), collectionPrefix); !errors.Is(err, failure.Invalid) {
			t.Errorf("a rate of %s gave %v", value, err)
		}
	}
	if err := checkProperties(pairs("collection.deleteRate.max.mb", "1")); !errors.Is(err, failure.Unsupported) {
		t.Errorf("a quota of deletes gave %v", err)
	}
}

func TestUsageHasBoundedSeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newStub(t)
		registry := prometheus.NewRegistry()
		registry.MustRegister(s.layer.Meter)
		used := func() (series int, total float64) {
			families, err := registry.Gather()
			if err != nil {
				t.Fatal(err)
			}
			for _, family := range families {
				for _, m := range family.Metric {
					series, total = series+1, total+m.Counter.GetValue()
				}
			}
			return series, total
		}
		for i := range 1000 {
			c := newCall(t.Context(), s, "Search")
			c.Principal.Name = fmt.Sprint("user ", i)
			for range 2 { // A call that is decoded again is not charged again.
				if err := s.layer.Charge(c, g.catalog.Collections[0], catalog.SearchedVectors, 3); err != nil {
					t.Fatal(err)
				}
			}
		}
		if series, total := used(); series != 2*257 || total != 3000 {
			t.Errorf("%d series count %v vectors", series, total)
		}
		time.Sleep(time.Hour)
		if series, _ := used(); series != 0 {
			t.Errorf("%d idle series are kept", series)
		}
	})
}

// BenchmarkChecks is all that the layer does for a search by a user who has a quota, of a collection that has one.
func BenchmarkChecks(b *testing.B) {
	g, s := newUserStub(b)
	def := g.base.Collections[0]
	g.base.Access.Users[0].Quota.SearchedVectors, def.Properties.Quota.SearchedVectors = maxRate, maxRate
	g.grant("Search", onItems)
	b.ReportAllocs()
	for b.Loop() {
		c := newCall(b.Context(), s, "Search")
		if err := errors.Join(s.layer.Admit(&c.Call, "ann:password"), s.layer.Permit(&c.Call, "items", def), s.layer.Charge(c, def, catalog.SearchedVectors, 1)); err != nil {
			b.Fatal(err)
		}
	}
}
