package sealed

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readAhead starts to bring part of a file into the page cache, and does not wait.
// It is only advice: the read that follows reports any error.
func readAhead(f *os.File, offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED)
}

// readCached fills buf from the page cache, and reports false if that cannot be done without
// waiting, or at all. The call never blocks, so the scheduler need not be told of it.
func readCached(f *os.File, buf []byte, offset int64) bool {
	vec := unix.Iovec{Base: unsafe.SliceData(buf)}
	vec.SetLen(len(buf))
	low, high := uintptr(offset), uintptr(offset>>32) // A 64-bit kernel ignores the high half.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, f.Fd(), uintptr(unsafe.Pointer(&vec)), 1, low, high, unix.RWF_NOWAIT)
	return errno == 0 && int(n) == len(buf)
}
