package sdkretry

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// beatEvery is how often the process notes that it is running.
	beatEvery = 25 * time.Millisecond
	// minPause is the shortest gap between beats that counts as a pause. No client gives up during
	// a shorter one, and no lease is revoked. Any gap of protocol.MinStall is a stall.
	minPause = 125 * time.Millisecond
	// drainBeats is how long the process must run, after a pause, to have read the requests
	// that reached its sockets meanwhile. It counts beats so that a second pause does not use it up.
	drainBeats = int(time.Second / beatEvery)
	// stallDrainBeats is drainBeats for a stall, in which few requests gather.
	stallDrainBeats = 2
)

// pauseDetector notices when the process has not been running, as after SIGSTOP, heavy
// swapping or a suspension of its machine. A request that is read just after a pause may be as old as the pause, and its
// client may long since have given up and sent it elsewhere.
type pauseDetector struct {
	mu       sync.Mutex // guards the fields below
	lastBeat time.Time  // zero unless run is running
	beats    int
	pauses   []pause // those of the last drainBeats beats, oldest first
	stalls   []pause // the same, for stallDrainBeats
}

type pause struct {
	began, ended time.Time
	beat         int // the one that ended it
}

func (d *pauseDetector) run(ctx context.Context) {
	ticker := time.NewTicker(beatEvery)
	defer ticker.Stop()
	for {
		d.beat(time.Now())
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (d *pauseDetector) beat(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.beats++
	if d.pausedUntil(now) {
		d.pauses = append(d.pauses, pause{d.lastBeat, now, d.beats})
	}
	if d.stalledUntil(now) {
		d.stalls = append(d.stalls, pause{d.lastBeat, now, d.beats})
	}
	d.lastBeat = now
	if len(d.stalls) > 0 && d.beats >= d.stalls[0].beat+stallDrainBeats {
		d.stalls = d.stalls[1:]
	}
	if len(d.pauses) > 0 && d.beats >= d.pauses[0].beat+drainBeats {
		d.pauses = d.pauses[1:]
	}
}

func (d *pauseDetector) pausedUntil(now time.Time) bool {
	return !d.lastBeat.IsZero() && (now.Sub(d.lastBeat) >= minPause || suspendedBetween(d.lastBeat, now))
}

func (d *pauseDetector) stalledUntil(now time.Time) bool {
	return !d.lastBeat.IsZero() && now.Sub(d.lastBeat) >= protocol.MinStall
}

// justStalled returns the start of the stalls that a request may have waited for, if it was not sent before some time. It returns the zero time if there are none.
func (d *pauseDetector) justStalled(now, notBefore time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch stalls := endingAfter(d.stalls, notBefore); {
	case len(stalls) > 0:
		return stalls[0].began
	case d.stalledUntil(now):
		return d.lastBeat
	}
	return time.Time{}
}

func endingAfter(pauses []pause, t time.Time) []pause {
	for len(pauses) > 0 && pauses[0].ended.Before(t) && !suspendedBetween(pauses[0].began, pauses[0].ended) {
		pauses = pauses[1:]
	}
	return pauses
}

// JustStalled reports whether a call that arrives now may be dated from a stall of this process.
func (t *Tracker) JustStalled() bool { return !t.pauses.justStalled(time.Now(), time.Time{}).IsZero() }

// suspendedBetween reports whether the machine may have been suspended. Only the wall clock shows that.
func suspendedBetween(from, to time.Time) bool {
	return to.Round(0).Sub(from.Round(0))-to.Sub(from) >= minPause-beatEvery
}

// recent returns the span of the pauses whose requests may still be arriving, or zero times.
func (d *pauseDetector) recent(now time.Time) (began, ended time.Time) {
	return d.recentAfter(now, time.Time{})
}

// recentAfter is recent for a request that was not sent before some time.
func (d *pauseDetector) recentAfter(now, notBefore time.Time) (began, ended time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pausedUntil(now) { // A request can be read before the first beat after the pause.
		began, ended = d.lastBeat, now
	}
	if pauses := endingAfter(d.pauses, notBefore); len(pauses) > 0 {
		began, ended = pauses[0].began, later(ended, pauses[len(pauses)-1].ended)
	}
	return began, ended
}

// restArrival is what the connection of a REST request shows about when it was sent.
type restArrival struct {
	started time.Time // when its header had been read
	// notBefore, unless zero, is when the connection was opened or last carried a reply.
	// HTTP/1 clients send a request only after that.
	notBefore time.Time
	first     bool // it is the connection's first write
}

// restConn is a REST connection, whose requests are handled one at a time.
type restConn struct {
	net.Conn
	written bool
}

type (
	restArrivalKey struct{}
	restConnKey    struct{}
)

func WithConn(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, restConnKey{}, &restConn{Conn: conn})
}

// WithArrival records a REST request's arrival. It must be called before the body is read.
func WithArrival(r *http.Request, started time.Time) *http.Request {
	arrival := restArrival{started: started}
	if conn, ok := r.Context().Value(restConnKey{}).(*restConn); ok {
		arrival.notBefore, arrival.first = lastSent(conn.Conn), !conn.written
		conn.written = true
	}
	return r.WithContext(context.WithValue(r.Context(), restArrivalKey{}, arrival))
}
