package milvus

import (
	"context"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

func TestUnstampedRowsThatLackAColumnAreRestartedOnce(t *testing.T) {
	g, first := newStub(t)
	_, second := newStub(t)
	second.gateway = g
	g.catalog.RecordDrop("items", 0)
	start := time.Now()
	client := func(version string) func(ms int64) context.Context {
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}})
		identifier := strconv.FormatInt(first.callers.Connect(ctx, "GoMilvusClient", version, ""), 10)
		return func(ms int64) context.Context {
			sent := strconv.FormatInt(start.UnixMilli()+ms, 10)
			return metadata.NewIncomingContext(ctx, metadata.Pairs("identifier", identifier, "client-request-unixmsec", sent))
		}
	}
	current, old := client("2.6.2"), client("2.5.0")
	for _, step := range []struct {
		what    string
		gateway *server
		ctx     context.Context
		x       float32
		told    bool
	}{
		{"the first call", first, current(0), 1, true},
		{"the application's repeat, after a lost reply", first, current(1), 1, true},
		{"the description", second, current(2), 0, false},
		{"its restart, at another gateway", second, current(2), 1, false},
		{"another restart, at the first gateway", first, current(2), 1, false},
		{"a call that was sent before the restart", second, current(1), 2, true},
		{"a later call", second, current(3), 3, false},
		{"a call by an SDK that may not restart", second, old(4), 4, false},
	} {
		if step.x == 0 {
			if _, err := step.gateway.describeCollection(step.ctx, &milvuspb.DescribeCollectionRequest{CollectionName: "items"}); err != nil {
				t.Fatal(err)
			}
			continue
		}
		_, err := step.gateway.insert(step.ctx, validInsert(func(r *milvuspb.InsertRequest) {
			r.FieldsData[1] = vectors(2, step.x, 2, 3, 4)
			r.FieldsData = slices.Delete(r.FieldsData, 2, 3)
		}))
		if step.told != (err != nil) || step.told && statusOf(err, false).Code != schemaMismatch.code {
			t.Errorf("%s ended with %v; want a mismatch: %v", step.what, err, step.told)
		}
	}
}

func TestRowsWithNoDenseVectorAreKnownByTheirRequiredFields(t *testing.T) {
	c := &collection{fields: []field{{}, {}, {}}}
	c.key = &c.fields[0]
	c.fields[0].Name, c.fields[1].Name, c.fields[2].Name, c.fields[2].Nullable = "id", "title", "added", true
	column := func(name, text string) *schemapb.FieldData {
		data := &schemapb.ScalarField{Data: &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: []string{text}}}}
		return &schemapb.FieldData{FieldName: name, Field: &schemapb.FieldData_Scalars{Scalars: data}}
	}
	hash := func(columns ...*schemapb.FieldData) uint64 { return c.hashKeysAndVectors(columns) }
	first := hash(column("title", "bike"))
	if hash(column("added", "red"), column("title", "bike")) != first || hash(column("title", "bag")) == first {
		t.Error("a restart must have the hash of its first attempt, and other rows another")
	}
}
