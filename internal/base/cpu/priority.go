package cpu

import (
	"runtime"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
)

// Priority says how far a job falls behind other work, and how soon.
type Priority struct {
	niceness int
	// after is the processor time that a job may use at normal priority. Lowering a priority
	// costs a thread and stops the world twice, which short jobs are not worth.
	after time.Duration
}

// On a core that one other thread wants too, niceness 5 gets a quarter, and 10 gets a tenth.
// At 19, a job could keep the garbage collector waiting for over 70 ms.
var (
	// Handoff is for the steps that move rows from the logs to the sealed side. They must keep
	// up even under overload, because every search gets dearer while they are late. They keep the
	// priority of the inserts that feed them, or other programs would slow them more than those.
	Handoff = Priority{niceness: 0, after: 4 * time.Millisecond}
	// LongRead is for scans and exact searches.
	LongRead = Priority{niceness: 5, after: 50 * time.Millisecond}
	// Compaction is for work that can be late by minutes.
	Compaction = Priority{niceness: 10, after: 4 * time.Millisecond}
)

// Run calls job on a thread of its own, and waits for it. Once the job has used some processor
// time, the thread drops to priority p, and gets a Go processor in addition to the usual ones.
// Time spent waiting for a disk or the network does not count. Goroutines that the job starts have
// normal priority, and a panic reaches the caller. The caller must bound how many jobs run at once.
func Run(p Priority, job func() error) error {
	var (
		group   panics.Group
		started = make(chan thread)
		ended   = make(chan struct{})
		lowered = make(chan bool, 1)
	)
	group.Go(func() error {
		runtime.LockOSThread()
		started <- currentThread()
		defer func() {
			close(ended)
			// Only root may raise a priority again. A thread that stays locked ends with its goroutine.
			if !<-lowered {
				runtime.UnlockOSThread()
			}
		}()
		return job()
	})
	t := <-started
	long := t.awaitUse(p.after, ended)
	if long {
		addProcessors(1)
		defer addProcessors(-1)
		t.setNiceness(p.niceness)
	}
	lowered <- long
	return group.Wait()
}

// Stopwatch returns a function that says how much processor time the calling job of Run has used since. Any goroutine may call that.
func Stopwatch() (used func() time.Duration) {
	t := currentThread()
	return func() time.Duration { return t.processorTime() - t.began }
}

// thread is a thread of the operating system.
type thread struct {
	id    int
	began time.Duration // the processor time that it had used before the job
}

// awaitUse reports whether the thread used so much processor time before its job ended.
func (t thread) awaitUse(limit time.Duration, ended <-chan struct{}) bool {
	ticker := time.NewTicker(limit)
	defer ticker.Stop()
	for {
		select {
		case <-ended:
			return false
		case <-ticker.C:
			// A busy thread has had a little less than a whole period by the first tick.
			if t.processorTime()-t.began >= limit*3/4 {
				return true
			}
		}
	}
}
