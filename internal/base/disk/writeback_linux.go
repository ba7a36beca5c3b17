package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// writeBackStep bounds what a log's sync can find ahead of it in the disk's queue: two steps for
// each file being written. journal/log/log-stalls.md compares it with other sizes.
const writeBackStep = 1 << 20

// WriteBack sends the changed pages between two offsets of a file to the disk, a step at a time.
// It does not wait for the last step, and makes nothing durable. A caller that goes on to sync
// the file must not ignore the error, because the kernel reports a failed write only once.
func WriteBack(f *os.File, from, to int64) error {
	err := writeBack(from, to, func(offset, length int64, flags int) error {
		return unix.SyncFileRange(int(f.Fd()), offset, length, flags)
	})
	if err != nil {
		return &os.PathError{Op: "write back", Path: f.Name(), Err: err}
	}
	return nil
}

func writeBack(from, to int64, syncRange func(offset, length int64, flags int) error) error {
	for offset := from; offset < to; offset += writeBackStep {
		err := syncRange(offset, min(writeBackStep, to-offset), unix.SYNC_FILE_RANGE_WRITE)
		if err == nil && offset > from {
			err = syncRange(offset-writeBackStep, writeBackStep, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
		}
		if isRefusal(err) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isRefusal reports whether the call is unsupported or forbidden here, which says nothing about the
// file. Any step can be the first to meet that: gVisor accepts a request to write, but not one to wait.
func isRefusal(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ESPIPE)
}
