package cpu

import (
	"errors"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// threadNiceness undoes the system call's encoding, which is 20 less the niceness.
func threadNiceness() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	return 20 - priority
}

// computeUntilLowered keeps its thread busy until Run has lowered its priority.
func computeUntilLowered() error {
	deadline := time.Now().Add(time.Minute)
	for runtime.GOMAXPROCS(0) == Cores() || threadNiceness() < Compaction.niceness {
		if time.Now().After(deadline) {
			return errors.New("a long job kept its priority, or got no processor")
		}
	}
	return nil
}

func TestALongJobGetsALowPriorityAndItsOwnProcessor(t *testing.T) {
	SetCores(2)
	usual := threadNiceness()
	err := Run(Compaction, func() error {
		err := computeUntilLowered()
		started := make(chan int)
		go func() { started <- threadNiceness() }()
		if got := <-started; got != usual {
			t.Errorf("another goroutine runs at a niceness of %d", got)
		}
		return err
	})
	if err != nil || runtime.GOMAXPROCS(0) != 2 || threadNiceness() != usual {
		t.Errorf("got %v, and afterwards %d processors at a niceness of %d", err, runtime.GOMAXPROCS(0), threadNiceness())
	}
}

func TestAJobThatOnlyWaitsKeepsItsPriority(t *testing.T) {
	SetCores(2)
	usual, planted := threadNiceness(), errors.New("planted")
	err := Run(LongRead, func() error {
		time.Sleep(3 * LongRead.after)
		if runtime.GOMAXPROCS(0) != 2 || threadNiceness() != usual {
			t.Errorf("%d processors, at a niceness of %d", runtime.GOMAXPROCS(0), threadNiceness())
		}
		return planted
	})
	if err != planted {
		t.Errorf("got %v", err)
	}
}

func TestAJobsPanicReachesTheCaller(t *testing.T) {
	SetCores(2)
	defer func() {
		if recover() == nil || runtime.GOMAXPROCS(0) != 2 {
			t.Errorf("no panic, or %d processors left", runtime.GOMAXPROCS(0))
		}
	}()
	_ = Run(Compaction, func() error {
		_ = computeUntilLowered()
		panic("planted")
	})
}

// Bug 491.
func TestASealKeepsThePriorityOfInserts(t *testing.T) {
	_ = Run(Handoff, func() error {
		usual, self := threadNiceness(), currentThread()
		for self.processorTime()-self.began < 25*Handoff.after {
			if n := threadNiceness(); n > usual {
				t.Errorf("its niceness went from %d to %d", usual, n)
				break
			}
		}
		return nil
	})
}

func TestKeptProcessorsOutliveTheirJobsUpToALimit(t *testing.T) {
	SetCores(2)
	defer SetCores(2)
	KeepProcessors()
	for i, c := range []struct{ jobs, want int }{{1, 3}, {-1, 3}, {1, 3}, {2, 5}, {-1, 4}, {-2, 4}} {
		addProcessors(c.jobs)
		if got := runtime.GOMAXPROCS(0); got != c.want || Cores() != 2 {
			t.Errorf("after step %d there are %d processors and %d cores, want %d and 2", i, got, Cores(), c.want)
		}
	}
}
