package segment

import (
	"context"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// BaseKeys passes the key of each row in a base file to visit, which must not keep it.
func BaseKeys(ctx context.Context, store blob.Store, name string, visit func(schema.Key)) error {
	f, err := open(ctx, store, name, baseFile)
	if err != nil {
		return err
	}
	return f.visitKeys(ctx, slices.DeleteFunc(f.parts[1:], func(p part) bool { return p.label == entriesLabel }), visit)
}

// DeltaKeys is BaseKeys for the rows that a delta or a checkpoint adds to any region.
func DeltaKeys(ctx context.Context, store blob.Store, name string, visit func(schema.Key)) error {
	f, err := openSections(ctx, store, name)
	if err != nil {
		return err
	}
	return f.visitKeys(ctx, f.parts, visit)
}

// openSections opens a delta or a checkpoint, and keeps only the parts that hold rows. Each is labelled with its region.
func openSections(ctx context.Context, store blob.Store, name string) (*file, error) {
	k := deltaFile
	if strings.HasSuffix(name, view.CheckpointSuffix) {
		k = checkpointFile
	}
	f, err := open(ctx, store, name, k)
	if err != nil {
		return nil, err
	}
	if k == checkpointFile {
		f.parts = slices.Clone(f.parts[:len(f.parts)/partsPerRun])
	}
	f.parts = slices.DeleteFunc(f.parts, func(p part) bool { return p.label == changedLabel })
	return f, nil
}

func (f *file) visitKeys(ctx context.Context, blocks []part, visit func(schema.Key)) error {
	return f.stream(ctx, blocks, func(_ part, r *codec.Reader) error {
		for _, key := range decodeBlock(r).Keys {
			visit(key)
		}
		return f.finish(r)
	})
}
