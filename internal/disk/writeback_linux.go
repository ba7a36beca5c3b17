package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// writeBackStep bounds what a log's sync can find ahead of it in the disk's queue: two steps for
// each file being written. journal/log-stalls.md compares it with other sizes.
const writeBackStep = 1 << 20

// WriteBack sends the changed pages between two offsets of a file to the disk, a step at a time.
// It does not wait for the last step, and makes nothing durable. A caller that goes on to sync
// the file must not ignore the error, because the kernel reports a failed write only once.
func WriteBack(f *os.File, from, to int64) error {
	const wait = unix.SYNC_FILE_RANGE_WAIT_BEFORE
	for offset := from; offset < to; offset += writeBackStep {
		err := unix.SyncFileRange(int(f.Fd()), offset, min(writeBackStep, to-offset), unix.SYNC_FILE_RANGE_WRITE)
		if err != nil && offset == from {
			// The call may be unsupported or forbidden here. Nothing has been waited
			// for yet, so a sync will still report any write that failed.
			return nil
		}
		if offset > from {
			err = errors.Join(err, unix.SyncFileRange(int(f.Fd()), offset-writeBackStep, writeBackStep, wait))
		}
		if err != nil {
			return &os.PathError{Op: "write back", Path: f.Name(), Err: err}
		}
	}
	return nil
}
