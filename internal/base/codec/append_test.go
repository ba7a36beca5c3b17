package codec

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestAppendMatchesTheBuiltIn(t *testing.T) {
	var got, want []float32
	for _, n := range []int{0, 1, 3, appendStep - 1, appendStep, 3*appendStep + 1, 2} {
		src := make([]float32, n)
		for i := range src {
			src[i] = float32(len(want) + i)
		}
		got, want = Append(got, src), append(want, src...)
		if !slices.Equal(got, want) {
			t.Fatalf("the slices differ after appending %d elements", n)
		}
	}
}

// Preemption signals only rarely reach a loop that copies. The test turns them off in a child
// process, where a loop with no preemption point would block a collection forever.
func TestTheWorldCanStopDuringAppend(t *testing.T) {
	const noSignals = "asyncpreemptoff=1"
	if os.Getenv("GODEBUG") != noSignals {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "GODEBUG="+noSignals)
		output, err := child.CombinedOutput()
		if err != nil {
			t.Fatalf("the collection did not finish: %v\n%s", err, output)
		}
		return
	}
	var started, stop atomic.Bool
	go func() {
		dst, src := make([]byte, 0, 4096), make([]byte, 4096)
		for !stop.Load() {
			dst = Append(dst[:0], src)
			started.Store(true)
		}
	}()
	for !started.Load() {
		runtime.Gosched()
	}
	runtime.GC()
	stop.Store(true)
}
