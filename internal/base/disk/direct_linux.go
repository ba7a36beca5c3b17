package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const durableFlags = unix.O_DSYNC

// BypassCache asks for direct I/O. A file system that refuses goes on using the page cache, which only costs more.
func BypassCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) }

// useCache undoes BypassCache. The call cannot change durableFlags.
func useCache(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) }

// WriteAt implements io.WriterAt.
func (f DurableFile) WriteAt(p []byte, offset int64) (int, error) {
	return f.transfer((*os.File).WriteAt, p, offset)
}

// ReadAt implements io.ReaderAt.
func (f DurableFile) ReadAt(p []byte, offset int64) (int, error) {
	return f.transfer((*os.File).ReadAt, p, offset)
}

// transfer turns to the page cache for good if the file system refuses the alignment, as one with larger blocks does. Writes stay durable.
func (f DurableFile) transfer(do func(*os.File, []byte, int64) (int, error), p []byte, offset int64) (int, error) {
	n, err := do(f.File, p, offset)
	if errors.Is(err, unix.EINVAL) {
		useCache(f.File)
		return do(f.File, p, offset)
	}
	return n, err
}

// Extend makes a range of the file, which reads as zeros, cheaper to write. It does nothing if the disk is full.
func (f DurableFile) Extend(offset, size int64) { _ = unix.Fallocate(int(f.Fd()), 0, offset, size) }
