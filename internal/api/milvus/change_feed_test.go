package milvus

import (
	"context"

	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func (*stub) ClusterID() string { return "cluster" }

// The feed is tested on clusters, in test/operations.
func (*stub) ReadChanges(context.Context, *catalog.Collection, archive.Reader, *archive.Position) (archive.Page, *view.View, error) {
	return archive.Page{Next: archive.After(0)}, &view.View{}, nil
}
