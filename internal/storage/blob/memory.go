package blob

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Memory is a Store for tests and the simulator. It starts no goroutine, and
// the same calls always give the same results.
type Memory struct {
	mu      sync.RWMutex // guards objects
	objects map[string][]byte
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: map[string][]byte{}} }

// Put implements Store.
func (m *Memory) Put(ctx context.Context, name string, data []byte) error {
	if err := cmp.Or(checkName(name), ctx.Err()); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, taken := m.objects[name]; taken {
		return exists(name)
	}
	m.objects[name] = bytes.Clone(data)
	return nil
}

func (m *Memory) find(ctx context.Context, name string) ([]byte, error) {
	if err := cmp.Or(checkName(name), ctx.Err()); err != nil {
		return nil, err
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	object, ok := m.objects[name]
	if !ok {
		return nil, notFound(name)
	}
	return object, nil
}

// Get implements Store.
func (m *Memory) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := m.find(ctx, name)
	return bytes.Clone(data), err
}

// ReadAt implements Store.
func (m *Memory) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	data, err := m.find(ctx, name)
	if err != nil || len(p) == 0 {
		return err
	}
	if offset < 0 || offset > int64(len(data)-len(p)) {
		return fmt.Errorf("read %d bytes at %d of %s: %w", len(p), offset, name, ErrShort)
	}
	copy(p, data[offset:])
	return nil
}

// List implements Store.
func (m *Memory) List(ctx context.Context, folder string) ([]Object, error) {
	if err := cmp.Or(checkFolder(folder), ctx.Err()); err != nil {
		return nil, err
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	var objects []Object
	for name, object := range m.objects {
		if strings.HasPrefix(name, folder) {
			objects = append(objects, Object{name, int64(len(object))})
		}
	}
	slices.SortFunc(objects, byName)
	return objects, nil
}

// Delete implements Store.
func (m *Memory) Delete(ctx context.Context, name string) error {
	if err := cmp.Or(checkName(name), ctx.Err()); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, name)
	return nil
}
