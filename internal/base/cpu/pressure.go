package cpu

import (
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Pressure rises from 0 to 1 as the share of the processors that are busy goes from easyUse to fullUse.
	// journal/cluster/waiting-under-pressure.md has the trials.
	easyUse, fullUse = 0.6, 0.8
	// A process that uses less than idleCores has nothing to save, and does not look at the machine.
	idleCores = 0.02
	// Each sample moves the estimate this far towards itself. It rises faster than it falls, since
	// batching too late builds a queue, and batching too long costs only a few milliseconds.
	riseWeight, fallWeight = 0.5, 0.25
	// Each sample keeps so much of the earlier stolen time, which is therefore about the last second's. A host's busy spells last 10 to 60 s.
	stealMemory = 0.75
	// leastWanted, in seconds, is ten of the kernel's ticks. The stolen share of fewer is noise.
	leastWanted = 0.1
)

// PressureGauge says how scarce processor time is, from 0 to 1. Delays that gather work into batches
// are scaled by it, since they buy processor time with latency.
//
// It goes by the busier of the process's own cores and the machine's, which other nodes may share. Work of
// low priority in other processes does not count. The zero value is ready for use by one goroutine.
type PressureGauge struct {
	last usage
	use  float64 // the smoothed share of processors that are busy

	stolen, wanted float64 // fading sums of the machine's times
	stolenPercent  atomic.Int32
}

// usage is the processor time that had been used at some moment.
type usage struct {
	at      time.Time
	process time.Duration
	machineTimes
}

// machineTimes are summed over the cores on which the process may run, in seconds. They are zero if unknown.
type machineTimes struct {
	busy, total float64
	// wanted is the time for which the cores had work of any priority, and stolen the part of that in which the host ran something else.
	wanted, stolen float64
}

// Stolen returns the percentage of the processor time that this virtual machine has lately wanted, and its host
// has withheld. That depends on the host, and hardly on the machine's own load. It is safe for concurrent use.
func (g *PressureGauge) Stolen() int { return int(g.stolenPercent.Load()) }

// Sample returns the pressure. It is meant to be called a few times a second.
func (g *PressureGauge) Sample() float64 {
	now := usage{at: time.Now(), process: processTime()}
	if now.coresSince(g.last) >= idleCores {
		now.machineTimes = machineTime()
	}
	return g.update(now, Cores())
}

func (g *PressureGauge) update(now usage, cores int) float64 {
	use := now.coresSince(g.last) / float64(cores)
	g.stolen, g.wanted = g.stolen*stealMemory, g.wanted*stealMemory
	if g.last.total > 0 && now.total > g.last.total {
		use = max(use, (now.busy-g.last.busy)/(now.total-g.last.total))
		g.stolen, g.wanted = g.stolen+now.stolen-g.last.stolen, g.wanted+now.wanted-g.last.wanted
	}
	g.stolenPercent.Store(int32(min(max(100*g.stolen/max(g.wanted, leastWanted), 0), 100)))
	weight := fallWeight
	if use > g.use {
		weight = riseWeight
	}
	g.last, g.use = now, g.use+weight*(min(use, 1)-g.use)
	return min(max((g.use-easyUse)/(fullUse-easyUse), 0), 1)
}

// coresSince returns how many cores the process has kept busy since an earlier moment.
func (u usage) coresSince(earlier usage) float64 {
	return float64(u.process-earlier.process) / float64(max(u.at.Sub(earlier.at), time.Millisecond))
}

func processTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for a bad argument.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
