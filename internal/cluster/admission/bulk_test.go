package admission

import (
	"errors"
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
			l.Leave(Read, 0)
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
