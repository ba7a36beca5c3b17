package node

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A search touches a little of many pages, and in a virtual machine each miss of the
// TLB costs several of the cache. Most systems give huge pages only on request, and Go
// makes none. Marking the heap for them would refill what Go has given back, so
// a node instead has the kernel gather what is resident anyway. That takes Linux 6.1;
// every failure here leaves the node as it was.
//
// The program's code is left alone: gathering it would lock pages that the machine's other nodes are
// running. See journal/performance/replica-at-full-size.md.
const (
	hugePage = 2 << 20
	// A stretch is gathered if no more than one of its pages in absentShare is missing.
	absentShare = 8
	// gatherStep is the most that one system call gathers. Each call interrupts every core.
	gatherStep = 8 * hugePage
)

// gatherHeap puts the well-used parts of the Go heap in huge pages. It yields the time that each step took.
func gatherHeap(yield func(time.Duration) bool) {
	resident := make([]byte, hugePage/os.Getpagesize())
	start, end := mappingAt(reflect.ValueOf(resident).Pointer()) // which makes it escape to the heap
	wellUsed := func(at uintptr) bool {
		_, _, failed := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0])))
		return failed == 0 && bytes.Count(resident, []byte{0})*absentShare <= len(resident)
	}
	for start < end {
		stop := start
		for stop < min(end, start+gatherStep) && wellUsed(stop) {
			stop += hugePage
		}
		if stop == start {
			start += hugePage
			continue
		}
		began := time.Now()
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, stop-start, unix.MADV_COLLAPSE)
		if !yield(time.Since(began)) {
			return
		}
		start = stop
	}
}

// dropPages gives back the memory of a large slice, which then reads as zeros.
func dropPages(b []byte) { _ = unix.Madvise(b, unix.MADV_DONTNEED) }

// mappingAt returns the whole huge pages of the mapping that holds an address.
func mappingAt(address uintptr) (start, end uintptr) {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= address && address < end {
			return (start + hugePage - 1) &^ (hugePage - 1), end &^ (hugePage - 1)
		}
	}
	return 0, 0
}
