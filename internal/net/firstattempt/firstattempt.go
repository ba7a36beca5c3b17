// Package firstattempt lets a gRPC client say that a call is no retry. Without that mark or a retry ID,
// a gateway stops a call that repeats an earlier one to the byte and would undo a later change.
package firstattempt

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// Header is the metadata key. Its value is "true".
const Header = "tidewater-first-attempt"

// Mark is for an attempt before which no attempt at the same call can have applied.
func Mark(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, Header, "true")
}

// DialOption is for a client that never resends a write. It marks every call but searches and queries, which need no mark.
func DialOption() grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if !strings.HasSuffix(method, "/Search") && !strings.HasSuffix(method, "/Query") {
			ctx = Mark(ctx)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})
}
