package sim

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

var errStore = errors.New("the object store failed")

// store is an object store whose puts and reads may fail. Index jobs use it from
// several goroutines, so a failure depends on the name and the time alone.
type store struct {
	*blob.Memory
	w       *world
	failing uint64 // calls in a hundred
}

func newStore(w *world) *store {
	return &store{Memory: blob.NewMemory(), w: w}
}

func (s *store) fault(call, name string) error {
	if s.failing > 0 && xxhash.Sum64String(fmt.Sprint(call, name, s.w.now))%100 < s.failing {
		return errStore
	}
	return nil
}

// Put may fail before it stores the object, or after.
func (s *store) Put(ctx context.Context, name string, data []byte) error {
	if err := s.fault("put", name); err != nil {
		return err
	}
	if err := s.Memory.Put(ctx, name, data); err != nil {
		return err
	}
	return s.fault("reply", name)
}

// Get may fail.
func (s *store) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.fault("get", name); err != nil {
		return nil, err
	}
	return s.Memory.Get(ctx, name)
}
