package blob

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/minio/minio-go/v7"
)

// failingReads fails every ReadAt, and gives the cluster's ID unless getErr is set.
type failingReads struct {
	Store
	readErr, getErr error
}

func (s failingReads) ReadAt(context.Context, string, []byte, int64) error { return s.readErr }
func (s failingReads) Get(context.Context, string) ([]byte, error)         { return []byte("id"), s.getErr }

func TestAnObjectIsUnreadableOnlyWhileTheStoreWorks(t *testing.T) {
	for store, want := range map[*failingReads]bool{
		{readErr: syscall.EIO}:                           true,
		{readErr: syscall.EIO, getErr: syscall.EIO}:      false,
		{readErr: minio.ErrorResponse{Code: "SlowDown"}}: false,
	} {
		err := Bind(store, "id").ReadAt(t.Context(), "file", make([]byte, 1), 0)
		if err == nil || errors.Is(err, ErrUnreadable) != want {
			t.Errorf("%+v gave %v; want unreadable: %v", *store, err, want)
		}
	}
}
