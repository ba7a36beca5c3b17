package client

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"reflect"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// scripted is a gateway that answers every delete in one way.
type scripted struct {
	milvuspb.UnimplementedMilvusServiceServer
	status *commonpb.Status // nil: it is paused, and answers nothing
	ids    chan string
}

var (
	applied     = &commonpb.Status{}
	overloaded  = &commonpb.Status{Code: codeOverloaded, ExtraInfo: map[string]string{"outcome": "refused"}}
	invalid     = &commonpb.Status{Code: 1100, ExtraInfo: map[string]string{"outcome": "refused"}}
	inDoubt     = &commonpb.Status{Code: codeInternal, ExtraInfo: map[string]string{"outcome": "unknown"}}
	paused      = (*commonpb.Status)(nil)
	unreachable = &commonpb.Status{Reason: "nothing listens"}
)

func (s *scripted) GetVersion(ctx context.Context, _ *milvuspb.GetVersionRequest) (*milvuspb.GetVersionResponse, error) {
	if s.status == paused {
		<-ctx.Done()
	}
	return &milvuspb.GetVersionResponse{}, ctx.Err()
}

func (s *scripted) Delete(ctx context.Context, _ *milvuspb.DeleteRequest) (*milvuspb.MutationResult, error) {
	s.ids <- append(metadata.ValueFromIncomingContext(ctx, "tidewater-retry-id"), "")[0]
	if s.status == paused {
		<-ctx.Done()
	}
	return &milvuspb.MutationResult{Status: s.status, Timestamp: 42}, ctx.Err()
}

func (s *scripted) DescribeCollection(ctx context.Context, _ *milvuspb.DescribeCollectionRequest) (*milvuspb.DescribeCollectionResponse, error) {
	if s.status == paused {
		<-ctx.Done()
	}
	return &milvuspb.DescribeCollectionResponse{Status: s.status}, ctx.Err()
}

func (s *scripted) Query(_ context.Context, r *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	return &milvuspb.QueryResults{
		SessionTs: r.GuaranteeTimestamp, Status: &commonpb.Status{ExtraInfo: map[string]string{"session_token": "50"}},
	}, nil
}

// through returns a collection behind those gateways, and the retry IDs that they see.
func through(t *testing.T, gateways ...*commonpb.Status) (*Collection[int64], chan string) {
	ids := make(chan string, 1000)
	var addrs []string
	for _, status := range gateways {
		if status == unreachable {
			addrs = append(addrs, "127.0.0.1:1")
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer(grpc.WaitForHandlers(true))
		milvuspb.RegisterMilvusServiceServer(server, &scripted{status: status, ids: ids})
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		addrs = append(addrs, listener.Addr().String())
	}
	c, err := Dial(addrs...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.current.Store(0)
	return &Collection[int64]{client: c, key: &schemapb.FieldSchema{Name: "id"}}, ids
}

func TestOutcomes(t *testing.T) {
	for name, c := range map[string]struct {
		gateways []*commonpb.Status
		byFilter bool
		want     error
	}{
		"fails over from every kind of failure":     {gateways: []*commonpb.Status{unreachable, overloaded, inDoubt, paused, applied}},
		"attempts that never began leave no doubt":  {gateways: []*commonpb.Status{unreachable, overloaded, invalid}, want: ErrRefused},
		"a refusal does not clear an earlier doubt": {gateways: []*commonpb.Status{inDoubt, invalid}, want: ErrUnknown},
		"nor a silence": {gateways: []*commonpb.Status{paused, invalid}, want: ErrUnknown},
		"a filter is tried again if it was refused": {gateways: []*commonpb.Status{overloaded, applied}, byFilter: true},
		"and not if it may have applied":            {gateways: []*commonpb.Status{inDoubt, applied}, byFilter: true, want: ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			collection, ids := through(t, c.gateways...)
			var err error
			if c.byFilter {
				_, err = collection.DeleteWhere(t.Context(), "id > 1")
			} else {
				_, err = collection.Delete(t.Context(), 1)
			}
			if !errors.Is(err, c.want) || errors.Is(err, ErrRefused) && errors.Is(err, ErrUnknown) {
				t.Errorf("got %v, want %v", err, c.want)
			}
			var seen []string
			for len(ids) > 0 {
				seen = append(seen, <-ids)
			}
			if seen = slices.Compact(seen); len(seen) != 1 || (seen[0] == "") != c.byFilter {
				t.Errorf("the attempts bore the IDs %q", seen)
			}
		})
	}
}

func TestSessionTracksWritesAndReads(t *testing.T) {
	collection, _ := through(t, applied)
	if _, err := collection.Delete(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	for _, want := range []Timestamp{42, 50} {
		if got, err := collection.Get(t.Context(), []int64{1}, Options{}); err != nil || got.Snapshot != want {
			t.Errorf("the read asked for %d (%v), want %d", got.Snapshot, err, want)
		}
	}
}

func TestColumnsRoundTrip(t *testing.T) {
	c := &Collection[string]{
		key: &schemapb.FieldSchema{Name: "id", DataType: schemapb.DataType_VarChar}, vector: &schemapb.FieldSchema{Name: "v"}, dynamic: true,
	}
	fields := map[string]any{"Bool": true, "Int8": int32(1), "Int64": int64(1<<63 - 1), "Float": float32(0.1), "Double": 0.1, "VarChar": "é", "JSON": []any{"a"}}
	for name := range fields {
		c.scalars = append(c.scalars, &schemapb.FieldSchema{Name: name, DataType: schemapb.DataType(schemapb.DataType_value[name])})
	}
	fields["undeclared"] = json.Number("9007199254740993")
	rows := []Row[string]{{Key: "empty", Vector: []float32{1, 2}}, {Key: "full", Vector: []float32{3, 4}, Fields: fields}}

	columns, err := c.columns(rows)
	if err != nil {
		t.Fatal(err)
	}
	columns[len(columns)-1].IsDynamic = true // as a gateway marks it
	hits, err := hitsOf(c.key.Name, c.vector.GetName(), []string{"empty", "full"}, columns)
	if want := []Hit[string]{{Row: rows[0]}, {Row: rows[1]}}; err != nil || !reflect.DeepEqual(hits, want) {
		t.Errorf("got %v, %v; want %v", hits, err, want)
	}

	fields["Int64"] = 1.5
	if _, err := c.columns(rows); !errors.Is(err, ErrRefused) {
		t.Errorf("1.5 in an integer field gives %v", err)
	}
}

// The race detector fails this if a call changes anything that its probe reads (bug 350).
func TestOpeningFailsOverFromASilentGateway(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	other, _ := through(t, invalid)
	c, err := Dial(silent.Addr().String(), other.client.gateways[0].Target())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.current.Store(0)
	_, err = Open[int64](t.Context(), c, "listings")
	if failed, ok := errors.AsType[*callError](err); !ok || failed.code != invalid.Code {
		t.Errorf("got %v, want the second gateway's answer", err)
	}
}
