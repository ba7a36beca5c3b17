package blob

import (
	"context"
	"strings"
)

// Within returns the part of a store that lies in a folder, whose name ends in a slash.
func Within(store Store, folder string) Store { return within{store, folder} }

type within struct {
	store  Store
	folder string
}

func (w within) Put(ctx context.Context, name string, data []byte) error {
	return w.store.Put(ctx, w.folder+name, data)
}

func (w within) Get(ctx context.Context, name string) ([]byte, error) {
	return w.store.Get(ctx, w.folder+name)
}

func (w within) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	return w.store.ReadAt(ctx, w.folder+name, p, offset)
}

func (w within) List(ctx context.Context, folder string) ([]Object, error) {
	objects, err := w.store.List(ctx, w.folder+folder)
	for i := range objects {
		objects[i].Name = strings.TrimPrefix(objects[i].Name, w.folder)
	}
	return objects, err
}

func (w within) Delete(ctx context.Context, name string) error {
	return w.store.Delete(ctx, w.folder+name)
}
