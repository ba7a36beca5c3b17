package admission

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A client that inserts as fast as it can takes every idle core, on every role, and fills the backlog
// so that other clients' inserts are refused too. While a gateway is serving reads, it therefore holds
// bulk inserts to a rate, which it lowers while they make reads slow. journal/handoff/load-memory.md has the
// trials, and journal/bugs/bug-176-searches-beside-a-backfill.md those of the feedback.
const (
	// An insert of bulkRows or more is a bulk insert. Smaller ones never wait.
	bulkRows = 100
	// Bulk inserts are paced while the gateway admits at least servingReads reads a second.
	servingReads = 50
	// bulkBytesPerCore is their highest rate a second, for each of the gateway's processors.
	bulkBytesPerCore = 2 << 20
	// maxBulkWait is the longest wait for a turn. One insert never delays the next by more,
	// so a client that sends one at a time is never refused.
	maxBulkWait = 5 * time.Second
)

var errBulkQueueFull = failure.Overloaded.Errorf("this gateway is pacing bulk inserts to protect searches, and too many are waiting; retry later")

// bulkPace is the limiter's schedule of bulk inserts. The limiter's mutex guards it.
type bulkPace struct {
	reads        int       // admitted since countedFrom
	countedFrom  time.Time // at most about a second ago
	servingUntil time.Time
	next         time.Time // when the next bulk insert may go
	feedback     latencyFeedback
}

func (b *bulkPace) noteRead(now time.Time) {
	if now.Sub(b.countedFrom) > time.Second {
		b.reads, b.countedFrom = 0, now
	}
	b.reads++
	if b.reads == servingReads {
		b.servingUntil = now.Add(2 * time.Second)
	}
}

// bookBulk gives a bulk insert the next turn, and returns how long it must wait for it.
func (l *Limiter) bookBulk(bytes int, now time.Time) (time.Duration, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.After(l.bulk.servingUntil) {
		return 0, nil
	}
	delay := max(0, l.bulk.next.Sub(now))
	if delay > maxBulkWait {
		return 0, errBulkQueueFull
	}
	l.bulk.feedback.lastBulk = now.Add(delay)
	rate := l.bulk.feedback.share() * float64(bulkBytesPerCore*l.processors)
	cost := time.Duration(float64(bytes) / rate * float64(time.Second))
	l.bulk.next = now.Add(delay + min(cost, maxBulkWait))
	return delay, nil
}

// IsBulk reports whether an insert of so many rows is a bulk insert.
func IsBulk(rows int) bool { return rows >= bulkRows }

// Pace returns when rows may be written, and reports whether they had to wait.
func (l *Limiter) Pace(ctx context.Context, rows *schema.Rows) (waited bool, _ error) {
	if !IsBulk(rows.Len()) {
		return false, nil
	}
	delay, err := l.bookBulk(rows.Size(), time.Now())
	if delay > 0 && wait.Sleep(ctx, delay) != nil {
		return true, errBulkQueueFull
	}
	return delay > 0, err
}
