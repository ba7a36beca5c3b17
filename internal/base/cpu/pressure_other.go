//go:build !linux

package cpu

// machineTime is unknown here, so only the process's own use counts.
func machineTime() machineTimes { return machineTimes{} }
