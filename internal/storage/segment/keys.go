package segment

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// BaseKeys passes the key of each row in a base file to visit, which must not keep it.
func BaseKeys(ctx context.Context, store blob.Store, name string, visit func(schema.Key)) error {
	f, err := open(ctx, store, name, baseFile)
	if err != nil {
		return err
	}
	return f.visitKeys(ctx, f.parts[1:], visit)
}

// DeltaKeys is BaseKeys for the rows that a delta file adds to any region.
func DeltaKeys(ctx context.Context, store blob.Store, name string, visit func(schema.Key)) error {
	f, err := open(ctx, store, name, deltaFile)
	if err != nil {
		return err
	}
	return f.visitKeys(ctx, slices.DeleteFunc(f.parts, func(p part) bool { return p.label == changedLabel }), visit)
}

func (f *file) visitKeys(ctx context.Context, blocks []part, visit func(schema.Key)) error {
	return f.stream(ctx, blocks, func(_ part, r *codec.Reader) error {
		for _, key := range decodeBlock(r).Keys {
			visit(key)
		}
		return f.finish(r)
	})
}
