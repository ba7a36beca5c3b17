package transport

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// BenchmarkEcho reports the CPU of a round trip, both ends together.
func BenchmarkEcho(b *testing.B) {
	for _, rate := range []int{500, 1500, 5000, 20000, 80000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			from, to := listen(b, "127.0.0.1:0", "test"), listen(b, "127.0.0.1:0", "test")
			awaitEcho(b, from, to, Fast)
			// The CPU includes the pacing, so the same loop is also run with no call in it.
			idle, _ := paced(b, rate, func(_ []byte, done func([]byte, error)) { done(nil, nil) })
			busy, took := paced(b, rate, func(body []byte, done func([]byte, error)) {
				from.Go(to.Self(), Fast, echo, body, done)
			})
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(busy.Seconds()*1e6/float64(b.N), "cpu-µs/call")
			b.ReportMetric(idle.Seconds()*1e6/float64(b.N), "pacing-µs/call")
			b.ReportMetric(float64(took[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(took[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

// paced makes b.N calls of 600 bytes, open loop, and returns the CPU that the
// process used and the sorted round-trip times.
func paced(b *testing.B, rate int, call func(body []byte, done func([]byte, error))) (time.Duration, []time.Duration) {
	body, took := make([]byte, 600), make([]time.Duration, b.N)
	var open sync.WaitGroup
	open.Add(b.N)
	start, before := time.Now(), cpuTime()
	for i := range b.N {
		if wait := time.Duration(i)*time.Second/time.Duration(rate) - time.Since(start); wait > 0 {
			nap := syscall.NsecToTimeval(int64(wait)) // finer than time.Sleep
			syscall.Select(0, nil, nil, nil, &nap)
		}
		sent := time.Now()
		call(body, func(_ []byte, err error) {
			if took[i] = time.Since(sent); err != nil {
				b.Error(err)
			}
			open.Done()
		})
	}
	open.Wait()
	used := cpuTime() - before
	slices.Sort(took)
	return used, took
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkBulk(b *testing.B) {
	from, to := listen(b, "127.0.0.1:0", "test"), listen(b, "127.0.0.1:0", "test")
	to.Handle(other, func(r Request) { r.Reply(nil) })
	body := make([]byte, 1<<20)
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		if _, err := from.Call(b.Context(), to.Self(), Bulk, other, body); err != nil {
			b.Fatal(err)
		}
	}
}
