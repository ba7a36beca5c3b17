package milvus

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// batchingStub answers a batched search as stub does any read, once step says that it is done.
type batchingStub struct {
	*stub
	step         func(context.Context, *task.Task) (task.Status, error)
	begun, ended atomic.Int64
}

var _ batchingGateway = (*batchingStub)(nil)

func (g *batchingStub) KnownCollection(name string) *catalog.Collection { return g.catalog.Named(name) }

func (g *batchingStub) KnownExpiryTime(def *catalog.Collection) (time.Time, bool) {
	return g.ExpiryTime(def), true
}

func (g *batchingStub) BeginSearch(ctx context.Context, _ catalog.ID, q gateway.Query) gateway.Search {
	g.begun.Add(1)
	return &stubSearch{gateway: g, ctx: ctx, query: q}
}

type stubSearch struct {
	gateway *batchingStub
	ctx     context.Context
	query   gateway.Query
	err     error
}

func (s *stubSearch) Step(t *task.Task) (status task.Status) {
	status, s.err = s.gateway.step(s.ctx, t)
	return status
}

func (s *stubSearch) End() (gateway.Answer, error) {
	s.gateway.ended.Add(1)
	answer, _ := s.gateway.Read(s.ctx, 0, s.query)
	return answer, s.err
}

// searchInBatch repeats a search until it is batched. It is not if its headers happen to arrive before its body.
func searchInBatch(ctx context.Context, g *batchingStub, client milvuspb.MilvusServiceClient) (reply *milvuspb.SearchResults, err error) {
	for g.begun.Load() == 0 && err == nil {
		reply, err = client.Search(ctx, validSearch(nil))
	}
	return reply, err
}

func TestABatchedSearchEndsAsAHandlerWould(t *testing.T) {
	for name, c := range map[string]struct {
		outcome func() error
		reason  string
	}{
		"answered":  {func() error { return nil }, ""},
		"redefined": {func() error { return ops.ErrRedefined }, ""},
		"dropped":   {func() error { return gateway.ErrDropped }, ""},
		"refused":   {func() error { return admission.ErrTooManySearches }, "more searches waiting"},
	} {
		t.Run(name, func(t *testing.T) {
			plain, _ := newStub(t)
			plain.hits = oneHit(`{}`)
			g := &batchingStub{stub: plain, step: func(context.Context, *task.Task) (task.Status, error) { return task.Done, c.outcome() }}
			got, err := searchInBatch(t.Context(), g, milvuspb.NewMilvusServiceClient(dial(t, g)))
			want, _ := milvuspb.NewMilvusServiceClient(dial(t, plain)).Search(t.Context(), validSearch(nil))
			if err != nil || g.ended.Load() != 1 || proto.Equal(got, want) != (c.reason == "") || !strings.Contains(got.Status.Reason, c.reason) {
				t.Errorf("got %v, %v; a handler gives %v", got, err, want)
			}
		})
	}
}

func TestABatchedSearchEndsWhenItsCallerLeaves(t *testing.T) {
	plain, _ := newStub(t)
	caller, leave := context.WithCancel(t.Context())
	defer leave()
	noticed := make(chan struct{})
	g := &batchingStub{stub: plain, step: func(ctx context.Context, _ *task.Task) (task.Status, error) {
		if ctx.Err() == nil {
			leave()
			return task.Waiting, nil
		}
		close(noticed)
		return task.Done, ctx.Err()
	}}
	if _, err := searchInBatch(caller, g, milvuspb.NewMilvusServiceClient(dial(t, g))); err == nil {
		t.Error("the call succeeded")
	}
	<-noticed
}

// uncheckedClock is a gateway whose clock needs a vote.
type uncheckedClock struct{ *batchingStub }

func (uncheckedClock) KnownExpiryTime(*catalog.Collection) (time.Time, bool) {
	return time.Time{}, false
}

func TestACollectionWithATTLIsBatchedUnlessTheTimeIsUnknown(t *testing.T) {
	plain, _ := newStub(t)
	if err := plain.catalog.Named("items").SetTTL(catalog.TTL{Seconds: 60}, time.Now(), time.Now()); err != nil {
		t.Fatal(err)
	}
	g := &batchingStub{stub: plain, step: func(context.Context, *task.Task) (task.Status, error) { return task.Done, nil }}
	waiting := milvuspb.NewMilvusServiceClient(dial(t, uncheckedClock{g}))
	for range 20 {
		reply, err := waiting.Search(t.Context(), validSearch(nil))
		if err != nil || reply.Status.Code != 0 || g.begun.Load() > 0 || plain.query.Requests[0].Filter == nil {
			t.Fatalf("with no time, %d searches were batched, and one gave %v, %v for %v", g.begun.Load(), reply, err, plain.query.Requests)
		}
	}
	_, err := searchInBatch(t.Context(), g, milvuspb.NewMilvusServiceClient(dial(t, g)))
	if err != nil || plain.query.Requests[0].Filter == nil {
		t.Errorf("a batched search gave %v, or would show expired rows", err)
	}
}

func TestOnlyAShortPlainSearchIsDecodedByAWorker(t *testing.T) {
	for name, c := range map[string]struct {
		edit  func(*milvuspb.SearchRequest)
		plain bool
	}{
		"a long vector": {func(r *milvuspb.SearchRequest) { r.SearchInput = placeholders(make([]float32, 4096)) }, true},
		"every plain field": {func(r *milvuspb.SearchRequest) {
			r.DbName, r.PartitionNames, r.Dsl, r.DslType, r.OutputFields = "db", []string{"p"}, "id > 1", 1, []string{"id"}
			r.GuaranteeTimestamp, r.Nq, r.ConsistencyLevel, r.UseDefaultConsistency = 1, 1, 2, true
		}, true},
		"a long filter": {func(r *milvuspb.SearchRequest) { r.Dsl = string(make([]byte, uncheckedBytes)) }, false},
		"a sub-request": {func(r *milvuspb.SearchRequest) { r.SubReqs = []*milvuspb.SubSearchRequest{{}} }, false},
	} {
		body := marshal(validSearch(c.edit))
		if got := hasOnlyPlainFields(body); got != c.plain {
			t.Errorf("a search with %s is plain: %v", name, got)
		}
		if hasOnlyPlainFields(body[:len(body)-1]) {
			t.Errorf("a truncated search with %s is plain", name)
		}
	}
}
