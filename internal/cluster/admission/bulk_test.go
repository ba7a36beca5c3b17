package admission

import (
	"errors"
	"math"
	"testing"
	"time"
)

func TestBulkInsertsArePacedOnlyWhileReadsAreServed(t *testing.T) {
	l, now := NewLimiter(), time.Unix(1e9, 0)
	second := bulkBytesPerCore * l.processors
	expect := func(bytes int, want time.Duration, wantErr error) {
		t.Helper()
		got, err := l.bookBulk(bytes, now)
		if got != want || !errors.Is(err, wantErr) {
			t.Fatalf("an insert must wait %v, %v; want %v, %v", got, err, want, wantErr)
		}
	}
	read := func(n int) {
		for range n {
			_ = l.Enter(Read, 0, now)
			l.Leave(Read, 0, time.Now())
		}
	}
	read(servingReads - 1)
	expect(second, 0, nil)
	expect(second, 0, nil)

	read(1)
	expect(second, 0, nil)
	expect(100*second, time.Second, nil)
	expect(second, 0, errBulkQueueFull)
	now = now.Add(time.Second)
	expect(second, maxBulkWait, nil)

	now = now.Add(2 * time.Second)
	expect(second, 0, nil)
}

func TestBulkInsertsSlowDownWhileTheyMakeReadsSlow(t *testing.T) {
	l, now := NewLimiter(), time.Unix(1e9, 0)
	// run serves 200 reads a second, of which some in each hundred are slow. It
	// returns the rate of the last bulk insert as a share of the highest.
	run := func(seconds, slowPercent int, bulk bool) (share float64) {
		const cost = 10 * time.Millisecond // of an insert, at the highest rate
		for i := range 200 * seconds {
			now = now.Add(5 * time.Millisecond)
			latency := time.Millisecond
			if i%100 < slowPercent {
				latency = slowRead
			}
			l.bulk.noteRead(now)
			l.bulk.feedback.observe(now, latency)
			if bulk && i%100 == 0 {
				if _, err := l.bookBulk(bulkBytesPerCore*l.processors/100, now); err != nil {
					t.Fatal(err)
				}
				share = float64(cost) / float64(l.bulk.next.Sub(now))
			}
		}
		return share
	}
	expect := func(when string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > 0.001 {
			t.Errorf("%s, bulk inserts had %.3f of the highest rate, want %.3f", when, got, want)
		}
	}
	run(30, 5, false)
	expect("beside reads that were slow already", run(10, 5, true), 1)
	expect("after 3 s of making reads slow", run(3, 20, true), minBulkShare)
	expect("once reads had recovered", run(15, 5, true), 1)
}
