package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

const durableFlags = unix.O_DSYNC

// BypassCache asks for direct I/O. A file system that refuses goes on using the page cache, which only costs more.
func BypassCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// useCache undoes BypassCache. The call cannot change durableFlags.
func useCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) }

// Extend makes a range of the file, which reads as zeros, cheaper to write. It does nothing if the disk is full.
func (f DurableFile) Extend(offset, size int64) { _ = unix.Fallocate(int(f.Fd()), 0, offset, size) }
