package disk

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Block is the alignment that direct I/O needs of offsets, lengths and memory.
const Block = 4096

// RoundUp returns the size of the whole blocks that hold n bytes.
func RoundUp(n int) int { return (n + Block - 1) &^ (Block - 1) }

// DurableFile is a file whose writes bypass the page cache, and are on the disk when they return.
// It must be read and written in whole blocks, with the memory of a Buffer.
type DurableFile struct{ *os.File }

// OpenDurable opens a file, and creates it if need be.
func OpenDurable(path string, perm os.FileMode) (DurableFile, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|durableFlags, perm)
	if err == nil {
		BypassCache(f)
	}
	return DurableFile{f}, err
}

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
	if errors.Is(err, syscall.EINVAL) {
		useCache(f.File)
		return do(f.File, p, offset)
	}
	return n, err
}

// Buffer is memory for direct I/O.
type Buffer struct{ Bytes []byte }

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// GetBuffer returns whole blocks for at least n bytes, which are not zeroed.
func GetBuffer(n int) *Buffer {
	b, n := buffers.Get().(*Buffer), RoundUp(n)
	if cap(b.Bytes) < n {
		b.Bytes = make([]byte, n+n/2+Block)
		b.Bytes = b.Bytes[-uintptr(unsafe.Pointer(&b.Bytes[0]))%Block:]
	}
	b.Bytes = b.Bytes[:n]
	return b
}

// Release lets the buffer be used again.
func (b *Buffer) Release() { buffers.Put(b) }
