package cpu

import (
	"runtime"
	"syscall"
	"testing"
)

// threadNiceness undoes the system call's encoding, which is 20 less the niceness.
func threadNiceness() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	return 20 - priority
}

func TestBackgroundWorkHasItsOwnProcessorAndPriority(t *testing.T) {
	SetCores(2)
	usual := threadNiceness()
	Background(func() {
		if runtime.GOMAXPROCS(0) != 3 || Cores() != 2 || threadNiceness() < niceness {
			t.Errorf("%d processors and %d cores, at a niceness of %d", runtime.GOMAXPROCS(0), Cores(), threadNiceness())
		}
		started := make(chan int)
		go func() { started <- threadNiceness() }()
		if got := <-started; got != usual {
			t.Errorf("another goroutine runs at a niceness of %d", got)
		}
	})
	if runtime.GOMAXPROCS(0) != 2 || threadNiceness() != usual {
		t.Errorf("afterwards, %d processors at a niceness of %d", runtime.GOMAXPROCS(0), threadNiceness())
	}
}

func TestABackgroundPanicReachesTheCaller(t *testing.T) {
	SetCores(2)
	defer func() {
		if recover() == nil || runtime.GOMAXPROCS(0) != 2 {
			t.Errorf("no panic, or %d processors left", runtime.GOMAXPROCS(0))
		}
	}()
	Background(func() { panic("planted") })
}
