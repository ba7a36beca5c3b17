package client

import (
	"context"

	"google.golang.org/grpc/metadata"
)

// WithReason returns a context whose deletes, truncates and drops have that reason in the cluster's audit log, in place of any other.
// It has up to 1,024 bytes of UTF-8. Put nothing in it that must be erased.
func WithReason(ctx context.Context, reason string) context.Context {
	sent, _ := metadata.FromOutgoingContext(ctx)
	sent = metadata.Join(sent)
	sent.Set("tidewater-reason-bin", reason)
	return metadata.NewOutgoingContext(ctx, sent)
}
