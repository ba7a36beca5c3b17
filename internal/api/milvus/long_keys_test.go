package milvus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func stubWithLongKeys(t *testing.T) (*stub, *server, *catalog.Collection) {
	g, s := newStub(t)
	def := g.catalog.Collections[0]
	def.Schema.Key.Type, def.Schema.Key.MaxLength = schema.String, schema.MaxString
	return g, s, def
}

// Bug 114: a key of 60 MB went into the log as one entry.
func TestKeysThatNoRowCanHaveReachNoShard(t *testing.T) {
	g, s, def := stubWithLongKeys(t)
	longest := strings.Repeat("k", schema.MaxString)
	expr := fmt.Sprintf(`%s in ["%s", "%sk"]`, def.Schema.Key.Name, longest, longest)
	result, err := s.delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: def.Name, Expr: expr})
	if err != nil || result.DeleteCnt != 2 || !slices.Equal(g.mutation.Deletes, []schema.Key{{Str: longest}}) {
		t.Fatalf("the result is %v, the error %v, and %d keys were written", result, err, len(g.mutation.Deletes))
	}
}

// pagedRows is a gateway whose scans return the lowest keys that have not been deleted.
type pagedRows struct {
	*stub
	left     []schema.Key
	maxBytes int64
}

func (g *pagedRows) Read(_ context.Context, _ catalog.ID, q gateway.Query) (gateway.Answer, error) {
	var result read.Result
	for _, key := range g.left[:min(len(g.left), q.Requests[0].Limit)] {
		result.Hits = append(result.Hits, read.Hit{Row: schema.Row{Key: key}})
	}
	if result.Size() > g.maxBytes {
		return gateway.Answer{}, read.ErrTooLarge
	}
	return gateway.Answer{Results: []read.Result{result}, Snapshot: snapshotTime}, q.Reserve(result.Size())
}

// Bug 114: pages were sized by rows alone, and each was deleted in one write.
func TestADeleteByFilterSizesItsPagesAndWritesInBytes(t *testing.T) {
	stub, s, def := stubWithLongKeys(t)
	keys := slices.Concat(slices.Repeat([]schema.Key{{Str: "a"}}, 1000), slices.Repeat([]schema.Key{{Str: strings.Repeat("k", 60_000)}}, 2000))
	g := &pagedRows{stub: stub, left: keys, maxBytes: 32 << 20} // twice the text of a page
	s.gateway = g
	stub.onWrite = func(m gateway.Mutation) error {
		if size := (&schema.Write{Deletes: m.Deletes}).Size(); size > 2<<20 {
			t.Errorf("one write has %d bytes", size)
		}
		g.left = g.left[len(m.Deletes):]
		return nil
	}
	result, err := s.delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: def.Name, Expr: def.Schema.Key.Name + ` > ""`})
	if err != nil || result.DeleteCnt != int64(len(keys)) || len(g.left) > 0 {
		t.Fatalf("the result is %v and the error %v, and %d rows are left", result, err, len(g.left))
	}
}

func TestADeleteByFilterIsChargedForItsPages(t *testing.T) {
	stub, s, def := stubWithLongKeys(t)
	s.gateway = &pagedRows{stub: stub, left: slices.Repeat([]schema.Key{{Str: strings.Repeat("k", 60_000)}}, 100), maxBytes: read.MaxBytes}
	var others [4]admission.Hold
	for i := range others {
		others[i].Use(&s.budgets.FilterDeletes)
		if err := others[i].Grow(admission.MaxRequestBytes); err != nil {
			t.Fatal(err)
		}
	}
	_, err := s.delete(newCall(t.Context(), s, "Delete"), &milvuspb.DeleteRequest{CollectionName: def.Name, Expr: def.Schema.Key.Name + ` > ""`})
	if failure.CodeOf(err) != failure.Overloaded {
		t.Fatalf("with its budget full, a delete with a page of 6 MB gave %v", err)
	}
}
