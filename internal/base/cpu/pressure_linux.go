package cpu

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func machineTime() (t machineTimes) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return t
	}
	stat, err := proc.Stat()
	if err != nil {
		return t
	}
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			used := core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
			t.busy, t.total = t.busy+used, t.total+used+core.Nice+core.Idle+core.Iowait
			t.wanted, t.stolen = t.wanted+used+core.Nice, t.stolen+core.Steal
		}
	}
	return t
}
