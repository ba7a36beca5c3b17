package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// timerSlack is how late the kernel may end a node's sleeps. Go's monitor thread
	// naps for 20 µs at a time in any process that often goes idle, and with the usual
	// slack of 50 µs those naps took a tenth of a cluster's CPU. Go's own timers
	// already round up to a millisecond. See journal/performance/steady-state.md.
	timerSlack = 500 * time.Microsecond
	// restarted is in the environment of a process that has been through init once.
	restarted = "TIDEWATER_RESTARTED"
)

// init starts a node's program again, in the same process, with timerSlack. A thread
// can set only its own, and the monitor is running by now, but exec passes it on to
// all. Only init is sure to be on the main thread, which holds the signal that ends a
// local cluster's nodes with their parent. If a step fails, the node is merely slower.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "node" || os.Getenv(restarted) != "" {
		return
	}
	program, err := os.Executable()
	if err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
		_ = unix.Exec(program, os.Args, append(os.Environ(), restarted+"=1"))
	}
}
