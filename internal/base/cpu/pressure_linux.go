package cpu

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// machineTime returns the fields of usage that have the same names.
func machineTime() (busy, total float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			used := core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
			busy, total = busy+used, total+used+core.Nice+core.Idle+core.Iowait
		}
	}
	return busy, total
}
