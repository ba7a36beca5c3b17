package cpu

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

// A time slice lasts about as long as one search of a query node, or up to maxSlice on a saturated machine.
const minSlice, maxSlice = 300 * time.Microsecond, 2 * time.Millisecond

// TimeSlice lets a goroutine that always has more work give way to other goroutines.
type TimeSlice struct{ end time.Time }

// Start begins a slice. Call it after the goroutine has blocked.
func (s *TimeSlice) Start() { s.end = time.Now().Add(minSlice) }

// YieldIfOver gives way if the slice has ended. The next slice lasts as long as that took, up to
// maxSlice. So the goroutine keeps about half of its processor beside others that soon block,
// but only a tenth beside one that computes until Go preempts it.
func (s *TimeSlice) YieldIfOver() {
	now := time.Now()
	if now.Before(s.end) {
		return
	}
	Yield()
	resumed := time.Now()
	s.end = resumed.Add(min(max(resumed.Sub(now), minSlice), maxSlice))
}

// Yield lets everything else that needs this processor run first: runnable goroutines, timers
// that are due, and goroutines whose sockets have data. It returns at once if a processor is idle.
//
// runtime.Gosched is not enough. The scheduler polls the network only when no goroutine is
// runnable, and one that calls Gosched still is. So Yield waits on the network poller itself,
// for a pipe that it has just written to. The poll that wakes it also wakes the sockets' readers.
func Yield() {
	y, _ := yielders.Get().(*yielder)
	if y == nil {
		var err error
		y, err = newYielder()
		if err != nil { // The process is out of file descriptors.
			runtime.Gosched()
			return
		}
	}
	metrics.Read(y.load[:])
	running, processors, runnable := y.load[0].Value.Uint64(), y.load[1].Value.Uint64(), y.load[2].Value.Uint64()
	if running >= processors || runnable > 0 {
		_ = y.reader.Read(y.poll)
	}
	yielders.Put(y)
}

// yielders holds idle *yielder values. The collector closes the pipes of those that it drops.
var yielders sync.Pool

// yielder is a pipe on which one goroutine at a time waits for the network poller.
type yielder struct {
	reader  syscall.RawConn
	writer  *os.File
	poll    func(fd uintptr) bool // step, bound once so that Yield does not allocate
	written bool
	buffer  [1]byte
	load    [3]metrics.Sample // goroutines running, processors, and goroutines runnable
}

func newYielder() (*yielder, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	y := &yielder{writer: writer, load: [3]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}}
	y.poll = y.step
	y.reader, err = reader.SyscallConn()
	return y, err
}

// step is called twice by RawConn.Read, which waits for the poller in between.
func (y *yielder) step(fd uintptr) (done bool) {
	if y.written {
		y.written = false
		_, _ = syscall.Read(int(fd), y.buffer[:])
		return true
	}
	_, err := y.writer.Write(y.buffer[:])
	y.written = err == nil
	return !y.written
}
