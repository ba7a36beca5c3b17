// Package cpu keeps long computations from delaying the rest of a process.
//
// Go has no priorities. It preempts a goroutine only after 10 ms, and while all its processors
// are busy it polls the network only that often. A strong query takes six hops, so a few
// compactions would use up its latency budget. The kernel does have priorities, and so
// background work is handed to it: each piece gets a low-priority thread, and a Go processor
// in addition to the usual ones.
//
// Invariant: background work never reduces the processors that other goroutines have.
package cpu

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/panics"
)

// niceness gives a background thread a quarter of a core that another thread wants too, so
// compaction still progresses on a saturated machine.
const niceness = 5

var (
	// cores is zero until SetCores is called.
	cores atomic.Int32

	mu         sync.Mutex // guards background, and orders the changes to GOMAXPROCS
	background int        // calls of Background that are running
)

// SetCores says how many cores the process may keep busy. Zero means all that it has.
func SetCores(n int) {
	mu.Lock()
	defer mu.Unlock()
	if n == 0 {
		n = Cores()
	}
	cores.Store(int32(n))
	runtime.GOMAXPROCS(n + background)
}

// Cores returns how many cores the process may keep busy. Size pools by this and not by
// GOMAXPROCS, which varies with the background work.
func Cores() int {
	if n := cores.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// Background calls f at low priority, and waits for it. Goroutines that f starts have the
// usual priority. A call briefly stops the world twice, so it is for work of 10 ms or more,
// and the caller must bound how many run at once.
func Background(f func()) {
	addProcessors(1)
	defer addProcessors(-1)
	var group panics.Group
	group.Go(func() error {
		// Only root may raise a priority again. The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		lowerThreadPriority()
		f()
		return nil
	})
	_ = group.Wait()
}

func addProcessors(n int) {
	mu.Lock()
	defer mu.Unlock()
	background += n
	if usual := cores.Load(); usual > 0 {
		runtime.GOMAXPROCS(int(usual) + background)
	}
}
