package blob

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// A read that is never answered ends at its caller's deadline, which says nothing about its object. So a
// slow read starts a probe, which outlives it: a read of one byte, beside repeated reads of the store's ID.
const (
	// probeAfter is how long a read lasts before its object is probed.
	probeAfter = time.Second
	// An object hangs if the ID is read hungRounds times, with a pause before each, while the probe has no answer.
	// Counting rounds, and not time, keeps a slow store or a paused process from blaming the object.
	hungRounds, hungPause = 16, 250 * time.Millisecond
	// maxUndecided bounds the probes that are reading the ID, since in a slow store every read would start one.
	maxUndecided = 4
	probeTimeout = time.Minute
	// verdictKeep is how long a probe's verdict stands after it has ended.
	verdictKeep = 10 * time.Second
)

var errHung = fmt.Errorf("%w: its reads are not answered", ErrUnreadable)

// verdict is what a probe has found.
type verdict int

const (
	unblamed verdict = iota
	// overdue means that the probe has had no answer for hungRounds. The object may only be slow.
	overdue
	// unanswered means that the probe has then failed.
	unanswered
)

// probes holds the objects that are being probed, or lately were.
type probes struct {
	mu        sync.Mutex // guards the fields below
	hung      map[string]verdict
	undecided int
}

type impatientKey struct{}

// Impatient marks reads that hold up other work, and whose caller has an unreadable object mended. They give up an overdue one.
func Impatient(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatientKey{}, true)
}

// hangs reports whether a reader should give an object up. One that has the time waits for the end of the probe.
func (p *probes) hangs(ctx context.Context, name string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hung[name] == overdue {
		deadline, limited := ctx.Deadline()
		return ctx.Value(impatientKey{}) != nil || limited && time.Until(deadline) < probeTimeout
	}
	return p.hung[name] == unanswered
}

func (p *probes) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// watch runs a read that starts at an offset, and ends it with ErrUnreadable if its object hangs.
func (b *Bound) watch(ctx context.Context, name string, offset int64, read func(context.Context) error) error {
	if b.probes.hangs(ctx, name) {
		return errHung
	}
	reading, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(probeAfter, func() {
		for ; reading.Err() == nil && !b.probes.hangs(ctx, name); time.Sleep(hungPause) {
			b.startProbe(name, offset)
		}
		cancel(errHung)
	}).Stop()
	err := read(reading)
	if err != nil && context.Cause(reading) == errHung {
		return errHung
	}
	return err
}

func (b *Bound) startProbe(name string, offset int64) {
	p := &b.probes
	p.update(func() {
		if _, known := p.hung[name]; !known && p.undecided < maxUndecided {
			p.hung[name] = unblamed
			p.undecided++
			go b.probe(name, offset)
		}
	})
}

// probe decides whether an object hangs. An answer that comes late clears it, so one that is merely slow can still be read.
func (b *Bound) probe(name string, offset int64) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	p := &b.probes
	answer := make(chan error, 1)
	go func() { answer <- b.store.ReadAt(ctx, name, make([]byte, 1), offset) }()
	hung := true
	for round := 0; hung && round < hungRounds; round++ {
		time.Sleep(hungPause)
		hung = len(answer) == 0 && b.Check(ctx) == nil
	}
	p.update(func() { p.undecided-- })
	if hung {
		p.update(func() { p.hung[name] = overdue })
		final := unblamed
		if isReadFailure(context.Background(), <-answer) {
			final = unanswered
		}
		p.update(func() { p.hung[name] = final })
	}
	time.Sleep(verdictKeep)
	p.update(func() { delete(p.hung, name) })
}
