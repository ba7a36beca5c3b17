package cpu

import (
	"time"

	"golang.org/x/sys/unix"
)

func currentThread() thread {
	t := thread{id: unix.Gettid()}
	t.began = t.processorTime()
	return t
}

// processorTime returns zero if the kernel will not say, and the job then keeps its priority.
func (t thread) processorTime() time.Duration {
	// This is how the kernel numbers a thread's clock; see pthread_getcpuclockid(3).
	const perThread, schedulerClock = 4, 2
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^t.id<<3|perThread|schedulerClock), &used)
	return time.Duration(used.Nano())
}

// setNiceness affects only this thread. If it fails, the job merely competes on equal terms.
func (t thread) setNiceness(n int) { _ = unix.Setpriority(unix.PRIO_PROCESS, t.id, n) }
