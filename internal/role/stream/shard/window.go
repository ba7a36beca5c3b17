package shard

import (
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// A leader sends every insert to each follower and read replica, in the order of the log. Ticks, grants and
// deletes travel behind whatever it has sent before. So inserts wait in the leader's queue, where those can overtake them,
// and enter the log only as earlier ones reach the read replicas. This is a congestion window: what is in flight is held to what
// the log has lately taken in windowSpan, and so takes about that long on a link of any speed.
// It affects only when a write is proposed, never whether. journal/log/insert-window.md has the measurements.

const (
	// defaultWindowBytes is the least window. Eleven copies of it take 15 ms at 200 MB/s.
	defaultWindowBytes = 256 << 10
	// windowSpan is over twice the time from a proposal to its acknowledgement by a busy read replica,
	// so a steady load never fills the window, and a backlog can drain at twice the usual rate.
	windowSpan = 60 * time.Millisecond
	// The log's rate is averaged over rateMemory, which is several spans. Its peak fades over peakMemory,
	// so that the window is still open for the backlog that a stall or an election leaves.
	rateMemory, peakMemory = 250 * time.Millisecond, 2 * time.Second
	// windowPatience is the longest that a committed entry counts as in flight, and that a silent read replica
	// is waited for. Healthy ones speak every 100 ms.
	windowPatience = 250 * time.Millisecond
	// entriesPerWindow keeps the followers' disks and the read replicas working at the same time.
	entriesPerWindow = 3
)

// commitRate is how many bytes a second the log has lately committed. Followers keep it too, in case they come to lead.
type commitRate struct {
	average, peak float64
	updated       time.Duration
}

func (r *commitRate) add(now time.Duration, bytes int) {
	passed := (now - r.updated).Seconds()
	r.average = r.average*math.Exp(-passed/rateMemory.Seconds()) + float64(bytes)/rateMemory.Seconds()
	r.peak, r.updated = max(r.average, r.peak*math.Exp(-passed/peakMemory.Seconds())), now
}

// insertWindow bounds the bytes of inserts between their proposal and the read replicas.
// Staged inserts are left out, since one of them would stop all the small ones.
type insertWindow struct {
	least   int
	rate    *commitRate
	flights []flight // by rising time
	bytes   int      // of flights
	// latency is the average time in flight, leaving out the entries that may have been slowed by those before them.
	// It widens the window where a slow disk or a long path, and not a queue, takes the time.
	latency time.Duration
}

// flight is the inserts of one entry.
type flight struct {
	time                hlc.Timestamp
	bytes               int
	proposed, committed time.Duration // committed is zero until then
	unqueued            bool          // less than the least window was ahead of it
}

func (w *insertWindow) size() int {
	span := max(windowSpan, 2*w.latency)
	return max(w.least, int(w.rate.peak*span.Seconds()))
}

// room returns the bytes of inserts at which the next entry ends. The last insert may exceed it.
func (w *insertWindow) room() int {
	size := w.size()
	return min(size-w.bytes, max(w.least, size/entriesPerWindow))
}

// filling reports whether the read replicas should acknowledge at once, and not with their next probes.
func (w *insertWindow) filling() bool { return w.bytes >= w.least/4 }

// add counts an entry that has just been proposed.
func (w *insertWindow) add(now time.Duration, e *entry) {
	bytes := 0
	for i := range e.writes {
		if !e.writes[i].staged {
			bytes += e.writes[i].Rows.Size()
		}
	}
	if bytes > 0 {
		w.flights = append(w.flights, flight{time: e.time, bytes: bytes, proposed: now, unqueued: w.bytes < w.least})
		w.bytes += bytes
	}
}

// advance is told how far the log has committed, and how far the read replicas have applied it.
func (w *insertWindow) advance(now time.Duration, committed, applied hlc.Timestamp) {
	landed := 0
	for i := 0; i < len(w.flights) && w.flights[i].time <= committed; i++ {
		f := &w.flights[i]
		if f.committed == 0 {
			f.committed = now
		}
		if f.time <= applied || now >= f.committed+windowPatience {
			w.land(now, f)
			landed++
		}
	}
	w.flights = slices.Delete(w.flights, 0, landed)
}

func (w *insertWindow) land(now time.Duration, f *flight) {
	w.bytes -= f.bytes
	// A small entry says little, since read replicas are in no hurry to acknowledge it.
	took, weight := now-f.proposed, min(float64(f.bytes)/float64(w.least), 1)/4
	if f.unqueued || took < w.latency {
		w.latency += time.Duration(weight * float64(took-w.latency))
	}
}

// advanceWindow goes by the faster half of the read replicas that have leases, so one that stalls or is catching up holds back no insert.
func (l *leader) advanceWindow(now Now) {
	reached := make([]hlc.Timestamp, 0, 16)
	for _, g := range l.gateways {
		if g.addr != "" && now.Elapsed < g.leased && now.Elapsed < g.heard+windowPatience {
			reached = append(reached, g.have)
		}
	}
	applied := l.newest
	if len(reached) > 0 {
		slices.Sort(reached)
		applied = reached[len(reached)/2]
	}
	l.window.advance(now.Elapsed, l.newest, applied)
}
