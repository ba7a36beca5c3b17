package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestOnlyABurstOfReadsStartsBetweenTwoYields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle := make(chan struct{})
		gate := turnstile{burst: 4, yield: func() { <-idle }}
		var started atomic.Int64
		for range 10 {
			go func() {
				gate.pass()
				started.Add(1)
			}()
		}
		for _, want := range []int{4, 8, 10} {
			synctest.Wait()
			if int(started.Load()) != want || gate.backlog() != 10-want {
				t.Fatalf("%d reads have started, not %d, and %d wait", started.Load(), want, gate.backlog())
			}
			if want < 10 {
				idle <- struct{}{}
			}
		}
	})
}
