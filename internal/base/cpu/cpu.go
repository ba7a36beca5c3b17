// Package cpu gives the work of a process priorities, which Go's scheduler lacks.
//
// Go preempts a goroutine only after 10 ms, and while all its processors are busy it polls the
// network only that often. A strong query takes about six hops, so a few long computations would
// use up its latency budget. There are three levels, from highest to lowest:
//
//  1. Ordinary goroutines run briefly and then block: the log, barriers, replication streams, links, and the
//     gateway's part of each call.
//  2. A query node's workers could scan without a break, so they use a [TimeSlice] to let
//     level 1 go first between searches.
//  3. Long jobs go through [Run], which hands them to the kernel's scheduler at a lower priority.
//
// No level can starve a lower one completely. journal/cluster/priorities.md has the measurements.
//
// Invariant: a job that has lost priority never reduces the processors that other goroutines have.
package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var (
	// cores is zero until SetCores is called.
	cores atomic.Int32

	mu    sync.Mutex // guards the rest, and orders the changes to GOMAXPROCS
	extra int        // processors that jobs need, beyond one for each core
	keep  bool       // see KeepProcessors
	kept  int        // extra processors that stay when their jobs end
)

// SetCores says how many cores the process may keep busy. Zero means all that it has.
func SetCores(n int) {
	mu.Lock()
	defer mu.Unlock()
	if n == 0 {
		n = Cores()
	}
	cores.Store(int32(n))
	keep, kept = false, 0
	runtime.GOMAXPROCS(n + extra)
}

// KeepProcessors makes the extra processor of a long job stay for the next, up to as many again as there are cores.
// Changing their number stops the world until every running thread has stopped, so on a busy host one thread that has lost
// its core holds up all the others. It is for a process with cores to spare: under saturation, spare processors cost
// a twentieth more time. It lasts until SetCores is called again. journal/performance/periodic-stalls.md has the figures.
func KeepProcessors() {
	mu.Lock()
	defer mu.Unlock()
	keep = true
}

// Cores returns how many cores the process may keep busy. Size pools by this and not by
// GOMAXPROCS, which varies with the low-priority jobs.
func Cores() int {
	if n := cores.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// addProcessors changes the number of Go processors, but not Cores. A change briefly stops the world.
func addProcessors(n int) {
	mu.Lock()
	defer mu.Unlock()
	extra += n
	usual := int(cores.Load())
	if keep {
		kept = min(max(kept, extra), usual)
	}
	if usual > 0 {
		runtime.GOMAXPROCS(usual + max(extra, kept))
	}
}
