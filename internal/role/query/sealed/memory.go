package sealed

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pageSize is the least that is worth mapping.
const pageSize = 4096

// allocate returns n zeros outside the Go heap, where they neither are scanned nor
// count toward the headroom that the collector allows itself, which would double
// them. A page costs nothing until it is written.
func allocate[T byte | ~uint32 | uint64](n int) []T {
	size := n * int(unsafe.Sizeof(T(0)))
	if size < pageSize {
		return make([]T, n)
	}
	p, err := unix.MmapPtr(-1, 0, nil, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("sealed: out of memory: mapping %d bytes: %v", size, err))
	}
	return unsafe.Slice((*T)(p), n)
}

// release frees what allocate returned. Any later use of it is fatal.
func release[T byte | ~uint32 | uint64](s []T) {
	if size := len(s) * int(unsafe.Sizeof(T(0))); size >= pageSize {
		if err := unix.MunmapPtr(unsafe.Pointer(&s[0]), uintptr(size)); err != nil {
			panic(fmt.Sprintf("sealed: unmapping %d bytes: %v", size, err))
		}
	}
}
