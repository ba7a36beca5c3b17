package milvus

import (
	"testing"

	"google.golang.org/grpc"
)

// queryStream makes a context that of a gRPC call.
type queryStream struct{ grpc.ServerTransportStream }

func (queryStream) Method() string { return "/Query" }

func TestUnescapedCursor(t *testing.T) {
	c := &collection{key: &field{}}
	c.key.Name = "id"
	_, s := newStub(t)
	plain := grpc.NewContextWithServerTransportStream(t.Context(), queryStream{})
	if err := c.checkCursor(plain, `id > "a\\b"`, true); err != nil {
		t.Errorf("a page from a client that is no stock SDK: %v", err)
	}
	ctx := grpc.NewContextWithServerTransportStream(sdkCall(t, s, goSDK)(0), queryStream{})
	for source, refused := range map[string]bool{
		`id > "a\b"`:                     true,
		`id > "a\\%"`:                    true,
		`(price > 1) and id > "a\b"`:     true,
		`(title == "a\n") and id > "ab"`: false,
		`id > "a" and (title == "a\n")`:  false,
		`(id > "a\\b")`:                  false,
		`id > "a\%"`:                     false,
		`title > "a\b"`:                  false,
	} {
		if err := c.checkCursor(ctx, source, true); (err != nil) != refused {
			t.Errorf("a page with the filter %s: %v", source, err)
		}
		if err := c.checkCursor(ctx, source, false); err != nil {
			t.Errorf("a query with the filter %s: %v", source, err)
		}
	}
}
