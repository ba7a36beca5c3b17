package milvus

import (
	"context"
	"encoding/base64"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
)

// reasonHeader gives the reason for a takedown. gRPC carries text beyond ASCII only as binary metadata.
const reasonHeader, binaryReasonHeader = "tidewater-reason", "tidewater-reason-bin"

// reasonsOf returns every reason that is in a call's metadata.
func reasonsOf(ctx context.Context) ([]string, error) {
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
	return reasons, nil
}
