package blob

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// ErrUnreadable means that the store fails to read one object while it reads another, as with a bad sector or a checksum of its own.
var ErrUnreadable = errors.New("the object store works, but cannot read the object")

// unavailableGrace is how long an object may be refused with 503, which says that the fault will pass, before it is blamed.
// One that hangs gets as long.
const unavailableGrace = hungRounds * hungPause

// read runs a read of an object from an offset, and gives ErrUnreadable if that object alone fails or hangs.
func (b *Bound) read(ctx context.Context, name string, offset int64, read func(context.Context) error) error {
	return b.watch(ctx, name, offset, func(ctx context.Context) error {
		err := read(ctx)
		if isReadFailure(ctx, err) {
			return b.readAgain(ctx, err, read)
		}
		return err
	})
}

// readAgain follows a failed read, and tells an unreadable object from an outage. It blames the
// object only if the read fails once more, and the store gives its ID both before and after that.
func (b *Bound) readAgain(ctx context.Context, failed error, read func(context.Context) error) error {
	if b.Check(ctx) != nil {
		return failed
	}
	grace := unavailableGrace
	if deadline, limited := ctx.Deadline(); limited {
		grace = min(grace, time.Until(deadline)/2) // The caller needs time for another copy.
	}
	for began := time.Now(); ; {
		err := read(ctx)
		if !isReadFailure(ctx, err) || b.Check(ctx) != nil {
			return err
		}
		reply, _ := errors.AsType[minio.ErrorResponse](err)
		if reply.StatusCode != http.StatusServiceUnavailable || time.Since(began)+hungPause >= grace {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		if wait.Sleep(ctx, hungPause) != nil {
			return err
		}
	}
}

// isReadFailure reports whether a read failed without saying anything about its object, and is still wanted.
// A request to slow down does not count, since mending would only add to the load. The exception is
// SlowDownRead, which MinIO also says of an object that has lost too many of its disks.
func isReadFailure(ctx context.Context, err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	busy := isThrottled(err) && reply.Code != "SlowDownRead"
	return err != nil && ctx.Err() == nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrShort) && !busy
}
