package transport

import (
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"
)

// Megabytes that leave a machine at once overflow some queue on their way, and the
// packets lost then stall its urgent traffic too. A steady flow does no such harm. So a
// connection may go a few times as fast as it lately has, and has no other limit.
const (
	// leastRate, in bytes a second, is about the rate at which seals stopped losing packets.
	leastRate = 48 << 20
	// With these two, a flow that stays at its limit doubles in half a second.
	headroom   = 4
	rateMemory = 2 * time.Second
	// burstSpan is how much of a heavy flow, such as a bulk load's, may leave at once.
	burstSpan = 50 * time.Millisecond
	// throttleStep is what is written between two waits.
	throttleStep = 128 << 10
)

// throttle spreads out one connection's bursts.
type throttle struct {
	burst  float64   // the bytes that may leave at once after a rest
	debt   float64   // those that have left, less what time has paid off
	recent float64   // those that have left, fading with rateMemory
	at     time.Time // when the last two were true
}

// take returns how long to wait before writing size bytes.
func (t *throttle) take(now time.Time, size int) time.Duration {
	passed := now.Sub(t.at).Seconds()
	t.recent = t.recent*math.Exp(-passed/rateMemory.Seconds()) + float64(size)
	flow := t.recent / rateMemory.Seconds()
	rate, burst := max(leastRate, headroom*flow), max(t.burst, flow*burstSpan.Seconds())
	t.debt, t.at = max(0, t.debt-passed*rate)+float64(size), now
	return time.Duration(max(0, t.debt-burst) / rate * float64(time.Second))
}

// urgency says whether a node has lately answered a call on the Fast lane, or taken a delete. Until it does,
// as in a bulk load or a restart, its Bulk lanes go at full speed.
type urgency struct{ ticks atomic.Int32 }

// urgentTicks is how many pulse ticks that lasts.
const urgentTicks = 8

func (u *urgency) raise() {
	if u.ticks.Load() != urgentTicks {
		u.ticks.Store(urgentTicks)
	}
}

func (u *urgency) tick() {
	if u.holds() {
		u.ticks.Add(-1)
	}
}

func (u *urgency) holds() bool { return u.ticks.Load() > 0 }

// NoteUrgent says that this node has taken urgent work in a message, and not in a call.
func (n *Network) NoteUrgent() { n.urgency.raise() }

// HasUrgentWork reports whether this node's large transfers should be spread out.
func (n *Network) HasUrgentWork() bool { return n.urgency.holds() }

// throttled is a writer with a throttle.
type throttled struct {
	io.Writer
	throttle
	while *urgency // or nil for always
}

// throttled adds a lane's throttle to w.
func (n *Network) throttled(w io.Writer, lane Lane) io.Writer {
	t := &throttled{Writer: w, throttle: throttle{burst: float64(lanes[lane].burst)}}
	switch lane {
	case Fast, probe:
		return w
	case Bulk, spare:
		t.while = &n.urgency
	}
	return t
}

// Write lets what fits in a burst go in one system call.
func (w *throttled) Write(p []byte) (int, error) {
	if w.while != nil && !w.while.holds() {
		return w.Writer.Write(p)
	}
	n := 0
	for taken := 0; taken < len(p); {
		step := min(len(p)-taken, throttleStep)
		if pause := w.take(time.Now(), step); pause > 0 {
			if taken > n {
				if _, err := w.Writer.Write(p[n:taken]); err != nil {
					return n, err
				}
			}
			n = taken
			time.Sleep(pause)
		}
		taken += step
	}
	rest, err := w.Writer.Write(p[n:])
	return n + rest, err
}

// loopback reports whether a socket stays within this machine, where nothing is lost.
func loopback(socket net.Conn) bool {
	peer, ok := socket.RemoteAddr().(*net.TCPAddr)
	return ok && peer.IP.IsLoopback()
}
