package sealed

import (
	"os"

	"golang.org/x/sys/unix"
)

// readAhead starts to bring part of a file into the page cache, and does not wait.
// It is only advice: the read that follows reports any error.
func readAhead(f *os.File, offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED)
}

// writeBehind starts to write a file's changed pages to disk, and does not wait for that.
func writeBehind(f *os.File) {
	_ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
