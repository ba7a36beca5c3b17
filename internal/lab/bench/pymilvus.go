package bench

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// pymilvusBackoff is its sleep before a call's first retry. Each later one is three times the last.
const pymilvusBackoff = 10 * time.Millisecond

// clientOptions returns the options that tell the server what kind of client it has.
func (t Target) clientOptions() []grpc.DialOption {
	if t.AsPymilvus {
		return []grpc.DialOption{grpc.WithUserAgent("grpc-python"), grpc.WithChainUnaryInterceptor(callAsPymilvus)}
	}
	return []grpc.DialOption{firstattempt.DialOption()}
}

// callAsPymilvus dates each attempt at a call, and backs off when the server sends one back, as pymilvus does.
// Unlike pymilvus it resends nothing that may have applied, so that such a failure still counts.
func callAsPymilvus(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	for backoff := pymilvusBackoff; ; backoff *= 3 {
		dated := metadata.AppendToOutgoingContext(ctx, "client-request-unixmsec", strconv.FormatInt(time.Now().UnixMilli(), 10))
		err := invoke(dated, method, request, reply, conn, options...)
		if status.Code(err) != codes.Aborted || wait.Sleep(ctx, backoff) != nil {
			return err
		}
	}
}
