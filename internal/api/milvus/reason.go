package milvus

import (
	"context"
	"encoding/base64"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// reasonHeader gives the reason for a takedown. gRPC carries text beyond ASCII only as binary metadata.
const reasonHeader, binaryReasonHeader = "tidewater-reason", "tidewater-reason-bin"

// withReason gives the audit log every reason that is in a call's metadata.
func withReason(ctx context.Context) (context.Context, error) {
	inRequestID, err := sdkretry.Reason(ctx)
	if err != nil {
		return nil, err
	}
	reasons := append(metadata.ValueFromIncomingContext(ctx, reasonHeader), inRequestID)
	for _, encoded := range metadata.ValueFromIncomingContext(ctx, binaryReasonHeader) {
		reason, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
		if err != nil {
			return nil, invalid("%s is not base64", binaryReasonHeader)
		}
		reasons = append(reasons, string(reason))
	}
	return audit.WithReason(ctx, reasons...)
}
