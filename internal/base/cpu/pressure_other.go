//go:build !linux

package cpu

// machineTime is unknown here, so only the process's own use counts.
func machineTime() (busy, total float64) { return 0, 0 }
