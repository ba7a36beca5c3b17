package cpu

import "syscall"

// lowerThreadPriority affects only the calling thread. If it fails, the work merely competes on equal terms.
func lowerThreadPriority() { _ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), niceness) }
