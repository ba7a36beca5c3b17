package milvus

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func incoming(t *testing.T, pairs ...string) context.Context {
	return metadata.NewIncomingContext(t.Context(), metadata.Pairs(pairs...))
}

// identifierOf connects as an SDK of some name.
func identifierOf(t *testing.T, s *server, sdkType string) string {
	reply, err := s.connect(t.Context(), &milvuspb.ConnectRequest{ClientInfo: &commonpb.ClientInfo{SdkType: sdkType}})
	if err != nil {
		t.Fatal(err)
	}
	return strconv.FormatInt(reply.Identifier, 10)
}

func newRetryID() string {
	now := time.Now()
	return fmt.Sprintf("tidewater-retry:%032x:%d:%d", now.UnixNano(), now.Add(time.Minute).UnixMilli(), now.UnixMilli())
}

func TestAnUnknownCallerThatConflictsIsAskedForARetryID(t *testing.T) {
	remove := func(filter string) func(context.Context, *server) error {
		return func(ctx context.Context, s *server) error {
			_, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: "items", Expr: filter})
			return err
		}
	}
	verbs := map[string]func(context.Context, *server) error{
		"insert": func(ctx context.Context, s *server) error {
			_, err := s.insert(ctx, validInsert(nil))
			return err
		},
		"delete by key":    remove("id in [1]"),
		"delete by filter": remove("title == 'a'"),
		"drop": func(ctx context.Context, s *server) error {
			_, err := s.dropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: "items"})
			return err
		},
	}
	for verb, call := range verbs {
		for _, caller := range []string{"a new SDK", "a stub's retry policy"} {
			t.Run(verb+" by "+caller, func(t *testing.T) {
				g, s := newStub(t)
				g.hits = oneHit("{}")
				sent := []string{"grpc-previous-rpc-attempts", "1"}
				if caller == "a new SDK" {
					sent = []string{"identifier", identifierOf(t, s, "Fortran")}
				}
				if err := call(incoming(t, sent...), s); err != nil {
					t.Fatalf("with no conflict: %v", err)
				}

				g.catalog.Drops = []catalog.Drop{{Name: "items"}}
				g.onWrite = func(m gateway.Mutation) error {
					if !m.Retry.AnyAge {
						return nil
					}
					return conflicting(m)
				}
				err := call(incoming(t, sent...), s)
				if !errors.Is(err, failure.Unknown) || resendStatus(err) != nil || !strings.Contains(err.Error(), "retry ID") {
					t.Errorf("with a conflict: %v, want a final error that names the retry ID", err)
				}
				if err := call(incoming(t, append(sent, "client-request-id", newRetryID())...), s); err != nil {
					t.Errorf("with a retry ID: %v", err)
				}
			})
		}
	}
}
