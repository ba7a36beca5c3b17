package client

import (
	"context"

	"google.golang.org/grpc/metadata"
)

// WithReason returns a context whose deletes and drops have that reason in the cluster's audit log.
// It has up to 256 bytes. Put nothing in it that must be erased.
func WithReason(ctx context.Context, reason string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "tidewater-reason-bin", reason)
}
