package cpu

import (
	"os"
	"sync/atomic"
	"testing"
)

// With runtime.Gosched in place of yield, the reader would wait for the runtime's own poll
// every 10 ms, which is tens of thousands of rounds.
func TestYieldWakesGoroutinesThatWaitForTheNetwork(t *testing.T) {
	SetCores(1)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var received atomic.Int64
	go func() {
		for {
			if _, err := reader.Read(make([]byte, 1)); err != nil {
				return
			}
			received.Add(1)
		}
	}()
	const messages = 100
	rounds := 0
	for sent := range int64(messages) {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; received.Load() <= sent; rounds++ {
			Yield()
		}
	}
	if rounds > 100*messages {
		t.Errorf("%d messages took %d rounds to be read", messages, rounds)
	}
}
