package milvus

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// queryStream makes a context that of a gRPC call.
type queryStream struct{ grpc.ServerTransportStream }

func (queryStream) Method() string { return "/Query" }

func TestUnescapedCursor(t *testing.T) {
	_, s, c := withStringKeys(t)
	plain := grpc.NewContextWithServerTransportStream(t.Context(), queryStream{})
	if err := s.checkCursor(plain, c, `id > "a\\b"`, true, true); err != nil {
		t.Errorf("a page from a client that is no stock SDK: %v", err)
	}
	ctx := grpc.NewContextWithServerTransportStream(sdkCall(t, s, sdkretry.Go)(0), queryStream{})
	for source, refused := range map[string]bool{
		`id > "a\b"`:                     true,
		`id > "a\\%"`:                    true,
		`(price > 1) and id > "a\b"`:     true,
		`(title == "a\n") and id > "ab"`: false,
		`id > "a" and (title == "a\n")`:  false,
		`(id > "a\\b")`:                  false,
		`id > "a\%"`:                     false,
		`id > "a\b" and ( price > 1 )`:   true,
		`((price > 1) and id > "a\\b")`:  false,
		`title > "a\b"`:                  false,
	} {
		if err := s.checkCursor(ctx, c, source, true, true); (err != nil) != refused {
			t.Errorf("a page with the filter %s: %v", source, err)
		}
		if err := s.checkCursor(ctx, c, source, false, true); err != nil {
			t.Errorf("a query with the filter %s: %v", source, err)
		}
	}
}

// Bug 750.
func TestALastKeyThatReadsAsAFilterIsRefused(t *testing.T) {
	_, _, c := withStringKeys(t)
	for key, refused := range map[string]bool{
		`b" and id > "y`: true, `b\\" or id > "y`: true,
		``: false, `it's`: false, `12" single`: false, `a\"b`: false, `b' and id > 'y`: false,
	} {
		if err := c.checkLastKey(schema.Key{Str: key}, `"`); (err != nil) != refused {
			t.Errorf("a page that ends with %s: %v", key, err)
		}
	}
}

// withStringKeys returns a stub that also has the collection "named".
func withStringKeys(t *testing.T) (*stub, *server, *collection) {
	g, s := newStub(t)
	_, err := s.createCollection(t.Context(), validCreate("named", func(c *schemapb.CollectionSchema) {
		c.Fields[0].DataType, c.Fields[0].TypeParams = schemapb.DataType_VarChar, pairs("max_length", "20")
	}))
	if err != nil {
		t.Fatal(err)
	}
	c, err := s.collection(t.Context(), "named")
	if err != nil {
		t.Fatal(err)
	}
	return g, s, c
}

// callers returns the headers of SDKs, one of which nobody has heard of, and of clients that use none.
func callers(t *testing.T, api milvuspb.MilvusServiceClient) map[string]context.Context {
	all := map[string]context.Context{
		"plain":                  t.Context(),
		"plain with a send time": metadata.AppendToOutgoingContext(t.Context(), "client-request-unixmsec", strconv.FormatInt(time.Now().UnixMilli(), 10)),
	}
	for _, name := range []string{"Java", "Golang", "Fortran"} {
		connected, err := api.Connect(t.Context(), &milvuspb.ConnectRequest{ClientInfo: &commonpb.ClientInfo{SdkType: name}})
		if err != nil {
			t.Fatal(err)
		}
		all[name] = metadata.AppendToOutgoingContext(t.Context(), "identifier", strconv.FormatInt(connected.Identifier, 10))
	}
	return all
}

// Bug 272. The stub finds a row for any read, so every pasted key is live.
func TestEveryCallersPastedKeysAreChecked(t *testing.T) {
	g, _, _ := withStringKeys(t)
	g.hits = oneHit(`{}`)
	g.catalog.Named("named").FormerKeys = []string{"sku"}
	api := milvuspb.NewMilvusServiceClient(dial(t, g))
	for name, ctx := range callers(t, api) {
		for _, source := range []string{`id in ["a","shop\new"]`, `id in ['shop\\1']`, `sku in ["a"]`} {
			reply, err := api.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: "named", Expr: source})
			if !strings.Contains(reply.GetStatus().GetReason(), "in a template") || g.mutation != nil {
				t.Errorf("%s: a delete by %s gave %v, %v", name, source, reply, err)
			}
		}
		for _, source := range []string{`id in ["shop\new"]`, `id > "shop\new"`, `id > "shop\new" and ( n > 1 )`, `(n > 1) and id > "shop\new"`, `n > 1 and id > "shop\new"`} {
			reply, err := api.Query(ctx, pageOf("named", source))
			if !strings.Contains(reply.GetStatus().GetReason(), "does not escape") {
				t.Errorf("%s: a query by %s gave %v, %v", name, source, reply, err)
			}
		}
	}
}

func TestOnlyAnSDKNeedsAFilterOrALimit(t *testing.T) {
	g, _ := newStub(t)
	api := milvuspb.NewMilvusServiceClient(dial(t, g))
	for name, ctx := range callers(t, api) {
		reply, err := api.Query(ctx, &milvuspb.QueryRequest{CollectionName: "items"})
		if err != nil || (reply.Status.Code == 0) != (strings.HasPrefix(name, "plain") || name == "Golang") { // That SDK writes "id in []".
			t.Errorf("%s: a query for every row gave %v, %v", name, reply, err)
		}
	}
}

// Bug 223.
func TestJoinedIDs(t *testing.T) {
	runs, _ := joinedIDs(`a','b','c','toolong`, `','`, 9)
	if want := []string{`a','b`, `b','c`, `a','b','c`}; !slices.Equal(runs, want) {
		t.Errorf("the runs are %q, want %q", runs, want)
	}
	id := strings.Repeat("x", 30)
	for _, c := range []struct{ ids, maxLength, runs int }{{25_000, 100, 2*25_000 - 3}, {100, 65535, 100 * 99 / 2}} {
		if runs, _ := joinedIDs(strings.Repeat(id+`','`, c.ids-1)+id, `','`, c.maxLength); len(runs) != c.runs {
			t.Errorf("%+v: there are %d runs", c, len(runs))
		}
	}
	if _, bytes := joinedIDs(strings.Repeat(`a','`, 100_000), `','`, 65535); bytes > 2*maxJoinedBytes {
		t.Errorf("the runs of a long list take %d bytes", bytes)
	}
}

// Bugs 655 and 656.
func TestAPastedKeyWithQuotesIsAlwaysLookedUp(t *testing.T) {
	_, _, c := withStringKeys(t)
	for _, key := range []string{`a', 'b`, `x'] or id in ['y`, `a',`, `,'a`, `'`, `','`, `b' && id > 'y`, `b' and id > 'y`, `b' or id == 'a`} {
		for _, ids := range [][]string{{key}, {"p", key, "q"}, {key, key}} {
			if runs, _ := joinedIDs(strings.Join(ids, `','`), `','`, c.key.MaxLength); !slices.Contains(runs, key) {
				t.Errorf("of the ids %q, only %q are looked up", ids, runs)
			}
		}
		for _, form := range []string{`id > 'KEY'`, `id > 'KEY' && (n > 1)`, `(n > 1) and id > 'KEY'`} {
			source := strings.Replace(form, "KEY", key, 1)
			if !slices.ContainsFunc(c.quotedCursors(source), func(v schema.Value) bool { return string(v.Bytes) == key }) {
				t.Errorf("the last key in %s is not looked up", source)
			}
		}
	}
	if keys := c.quotedCursors(`id > 'a' && (title == 'b')`); keys != nil {
		t.Errorf("an ordinary page looks up %v", keys)
	}
}

// silent is a gateway whose query nodes never answer.
type silent struct{ *stub }

func (silent) Read(ctx context.Context, _ catalog.ID, _ gateway.Query) (gateway.Answer, error) {
	<-ctx.Done()
	return gateway.Answer{}, ctx.Err()
}

func TestATakedownOfSeveralStringKeysNeedsNoQueryNode(t *testing.T) {
	g, s, _ := withStringKeys(t)
	g.hits = oneHit(`{}`)
	ctx := grpc.NewContextWithServerTransportStream(t.Context(), queryStream{})
	for _, through := range []Gateway{g, unreadable{g}, silent{g}} {
		s.gateway, g.mutation = through, nil
		_, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: "named", Expr: `id in ["a","b"]`})
		if refused := through == Gateway(g); (err != nil) != refused || (g.mutation == nil) != refused {
			t.Errorf("through %T, it wrote %v and gave %v", through, g.mutation, err)
		}
	}
}
