//go:build !linux

package cpu

// lowerThreadPriority does nothing, since other systems would lower the whole process.
func lowerThreadPriority() {}
