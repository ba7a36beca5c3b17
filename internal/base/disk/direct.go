package disk

import (
	"os"
	"sync"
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
