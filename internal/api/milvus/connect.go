package milvus

import (
	"context"
	"errors"
	"runtime"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	// version is that of the protocol, since clients choose features by it.
	version = "v2.6.18-tidewater"
)

func (s *server) connect(ctx context.Context, r *milvuspb.ConnectRequest) (*milvuspb.ConnectResponse, error) {
	identifier := s.callers.Connect(ctx, r.GetClientInfo().GetSdkType(), r.GetClientInfo().GetSdkVersion(), r.GetClientInfo().GetLocalTime())
	return &milvuspb.ConnectResponse{
		Status: success, Identifier: identifier,
		ServerInfo: &commonpb.ServerInfo{BuildTags: version, GoVersion: runtime.Version(), DeployMode: "DISTRIBUTED"},
	}, nil
}

func getVersion(context.Context, *milvuspb.GetVersionRequest) (*milvuspb.GetVersionResponse, error) {
	return &milvuspb.GetVersionResponse{Status: success, Version: version}, nil
}

// allocTimestamp gives this gateway's clock. Only a shard's log orders writes.
func allocTimestamp(context.Context, *milvuspb.AllocTimestampRequest) (*milvuspb.AllocTimestampResponse, error) {
	return &milvuspb.AllocTimestampResponse{Status: success, Timestamp: uint64(hlc.At(failpoint.Wall()))}, nil
}

// checkHealth reports whether every shard has a majority. A collection that is
// dropped while it asks has no shards to be unhealthy.
func (s *server) checkHealth(ctx context.Context, _ *milvuspb.CheckHealthRequest) (*milvuspb.CheckHealthResponse, error) {
	for _, c := range s.gateway.Catalog(ctx).Collections {
		if _, err := s.gateway.Now(ctx, c.ID); err != nil && !errors.Is(err, failure.NotFound) {
			if !s.layer.Allows(ops.From(ctx), c) {
				err = failure.Unavailable.Errorf("a shard of another collection does not answer")
			}
			return &milvuspb.CheckHealthResponse{Status: success, Reasons: []string{statusOf(err, false).Reason}}, nil
		}
	}
	return &milvuspb.CheckHealthResponse{Status: success, IsHealthy: true}, nil
}
