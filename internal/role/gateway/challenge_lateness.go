package gateway

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// latenessMargin is by how much a thread may be later than any has lately been, and maxLateHold bounds the wait for it.
	latenessMargin, maxLateHold = 4, time.Second
	// crowd is how many identical calls at once suggest a busy interpreter. Two keep the short hold, which ends within protocol.RaceWindow.
	crowd = 3
	// threadMemory is how long their lateness is remembered. One test can last for half of it.
	threadMemory = 30 * time.Second
)

// threadLateness is what earlier tests of a request have shown of the threads that make it. If a test
// passes while one of them is still away, its call returns alone, is exactly like a retry, and fails.
type threadLateness struct {
	longest      time.Duration // of the absences that failed a first round
	seen, shared time.Time     // when that was, and when a test last had several calls
	judged       time.Time     // when a crowd last passed
}

// note records a round that has ended.
func (l *threadLateness) note(t *backoffTest, decision protocol.Ruling, shared bool, now time.Time) {
	if shared {
		l.shared = now
	}
	if decision == protocol.Pass && len(t.arrivals) >= crowd {
		l.judged = now
	}
	absence := t.arrivals[len(t.arrivals)-1].arrived.Sub(t.answered)
	if t.Answers == 1 && decision == protocol.SendBack && (absence > l.longest || now.Sub(l.seen) >= threadMemory) {
		l.longest, l.seen = absence, now
	}
}

// hold returns how long a test should wait for a late thread. A client with one thread is not held for it.
func (l *threadLateness) hold(calls int, now time.Time) time.Duration {
	if calls >= crowd && now.Sub(l.judged) >= threadMemory {
		return maxLateHold / 2 // Nothing is known of them yet.
	}
	if now.Sub(l.shared) >= threadMemory || now.Sub(l.seen) >= threadMemory {
		return 0
	}
	return min(latenessMargin*l.longest, maxLateHold)
}
