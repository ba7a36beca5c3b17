package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCache asks the kernel to forget its copy of a file that has been synced, so that the next read comes from the disk.
func DropCache(f *os.File) {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice, and some file systems refuse it.
}
