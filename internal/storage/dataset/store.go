package dataset

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
)

// StoreFolder is the only part of a cluster's object store that a bulk import may read.
const StoreFolder = "imports/"

// LeftOutFolder returns where a job lists the keys that it left out, which is all that the cluster writes in StoreFolder.
// Those keys are in the job's files too, and like them are their owner's to erase. An import of a folder passes over this one.
func LeftOutFolder(job int64) string { return fmt.Sprintf("%s_left-out/%d/", StoreFolder, job) }

// maxStorePath is S3's limit on an object's name.
const maxStorePath = 1024

// CheckStorePath refuses all but a Parquet file, or a folder that ends in a slash, within StoreFolder.
func CheckStorePath(name string) error {
	plain := fs.ValidPath(strings.TrimSuffix(name, "/")) && !strings.Contains(name, `\`) && !strings.ContainsFunc(name, unicode.IsControl)
	if !strings.HasPrefix(name, StoreFolder) || !plain || len(name) > maxStorePath {
		return failure.Invalid.Errorf("%.200q is not a plain path under %q in the cluster's object store", name, StoreFolder)
	}
	if !strings.HasSuffix(name, "/") && formatOf(name) != formatParquet {
		return failure.Invalid.Errorf("%q is neither a .parquet file nor a folder that ends in a slash; 'tidewater import' reads other formats", name)
	}
	return nil
}

// FindStored returns the files at some paths of a store, in order. It reads folders by the same rules as Open,
// but refuses those that stand for columns. A fault of the input matches failure.Invalid.
func FindStored(ctx context.Context, store blob.Store, paths []string) (files []blob.Object, err error) {
	listings := map[string][]blob.Object{}
	for _, name := range paths {
		if err := CheckStorePath(name); err != nil {
			return nil, err
		}
		folder, base := path.Split(name)
		if listings[folder] == nil {
			listings[folder], err = store.List(ctx, folder)
			if err != nil {
				return nil, err
			}
		}
		var found []blob.Object
		if base == "" {
			found, err = storedParts(folder, listings[folder])
		} else if i := slices.IndexFunc(listings[folder], func(o blob.Object) bool { return o.Name == name }); i >= 0 {
			found = listings[folder][i : i+1]
		}
		if err != nil {
			return nil, err
		}
		if len(found) == 0 {
			return nil, failure.Invalid.Errorf("the object store has no data file at %q", name)
		}
		files = append(files, found...)
	}
	return files, nil
}

func storedParts(folder string, objects []blob.Object) (parts []blob.Object, _ error) {
	for _, object := range objects {
		names := strings.Split(strings.TrimPrefix(object.Name, folder), "/")
		for _, name := range names {
			if err := refuseTableLog(folder, name); err != nil {
				return nil, failure.Invalid.Errorf("%w", err)
			}
		}
		if slices.ContainsFunc(names, passedOver) {
			continue
		}
		if slices.ContainsFunc(names[:len(names)-1], func(name string) bool { return strings.Contains(name, "=") }) {
			return nil, failure.Invalid.Errorf("%s is in a folder that stands for a column, which only 'tidewater import' reads", object.Name)
		}
		if err := CheckStorePath(object.Name); err != nil {
			return nil, err
		}
		parts = append(parts, object)
	}
	sortParts(parts, folder, func(o blob.Object) string { return o.Name })
	return parts, nil
}

// WithStored opens a Parquet file in a store. If a read of the store has failed, it returns that error.
// Otherwise it takes any error for a fault of the file, which matches failure.Invalid.
func WithStored(ctx context.Context, store blob.Store, object blob.Object, use func(*parquetio.File) error) error {
	if err := CheckStorePath(object.Name); err != nil {
		return err
	}
	r := &objectReader{ctx: ctx, store: store, object: object}
	file, err := parquetio.Open(r, object.Size)
	if err == nil {
		err = use(file)
	}
	switch {
	case errors.Is(r.err, blob.ErrNotFound) || errors.Is(r.err, blob.ErrShort):
		return failure.Invalid.Errorf("%s was removed or replaced during the import", object.Name)
	case r.err != nil:
		return r.err
	case err != nil:
		return failure.Invalid.Errorf("%s: %w", object.Name, err)
	}
	return nil
}

// Parquet is read a few kilobytes at a time, from one place for each column.
const readBlockBytes, readBlocks = 1 << 20, 64

// objectReader reads an object through a cache of its most recently used blocks. It is not safe for concurrent use.
type objectReader struct {
	ctx    context.Context
	store  blob.Store
	object blob.Object
	blocks []readBlock // most recently used last
	err    error       // the store's first
}

type readBlock struct {
	start int64
	data  []byte
}

func (r *objectReader) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= r.object.Size {
			return n, io.EOF
		}
		data := r.block(at - at%readBlockBytes)
		if r.err != nil {
			return n, r.err
		}
		n += copy(p[n:], data[at%readBlockBytes:])
	}
	return n, nil
}

func (r *objectReader) block(start int64) []byte {
	for i, b := range slices.Backward(r.blocks) {
		if b.start == start {
			r.blocks = append(slices.Delete(r.blocks, i, i+1), b)
			return b.data
		}
	}
	if r.err != nil {
		return nil
	}
	var data []byte
	if len(r.blocks) == readBlocks {
		data, r.blocks = r.blocks[0].data[:0], r.blocks[1:]
	}
	size := int(min(readBlockBytes, r.object.Size-start))
	data = slices.Grow(data, size)[:size]
	r.err = r.store.ReadAt(r.ctx, r.object.Name, data, start)
	r.blocks = append(r.blocks, readBlock{start, data})
	return data
}
