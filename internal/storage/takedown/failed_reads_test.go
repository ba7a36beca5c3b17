package takedown

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// failingRead fails one Get: that which brings left to zero.
type failingRead struct {
	blob.Store
	left atomic.Int64
	err  error
}

func (s *failingRead) Get(ctx context.Context, name string) ([]byte, error) {
	if s.left.Add(-1) == 0 {
		return nil, s.err
	}
	return s.Store.Get(ctx, name)
}

// Bug 2060.
func TestNoFailedReadIsAGap(t *testing.T) {
	const files = 5
	store, start := &failingRead{Store: blob.NewMemory()}, hlc.At(time.Now())
	r, all, ignore := NewRecord(store, 1), Interval{start, start + files}, func([]Entry) error { return nil }
	for at := start; at < all.Through; at++ {
		check(t, r.AddSealed(t.Context(), 0, Interval{at, at + 1}, []Entry{{Time: at + 1}}))
	}
	for name, scan := range map[string]func() ([]Interval, error){
		"Scan":       func() ([]Interval, error) { return r.Scan(t.Context(), all, 1, ignore) },
		"ScanWithin": func() ([]Interval, error) { return r.ScanWithin(t.Context(), all, 1, ignore) },
		"ScanShard":  func() ([]Interval, error) { return r.ScanShard(t.Context(), 0, all, ignore) },
	} {
		for _, store.err = range []error{syscall.ECONNRESET, blob.ErrUnreadable, blob.ErrWrongStore, context.DeadlineExceeded} {
			for n := range int64(files) {
				store.left.Store(n + 1)
				if gaps, err := scan(); !errors.Is(err, store.err) {
					t.Errorf("when read %d gave %q, %s gave the gaps %v and the error %v", n, store.err, name, gaps, err)
				}
			}
		}
	}
}
