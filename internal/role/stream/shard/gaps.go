package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	// minGap is several idle ticks, and longer than a leader that has been cut off goes on replying.
	minGap = time.Second
	// maxGaps bounds the list. The oldest two are then joined, which can only make a call seem older.
	maxGaps = 32
)

// gap is a stretch of the log's time with no entry. The shard may have been down for that long, or its
// clocks may have been put forward and no time have passed at all. After a restart nobody can tell which.
type gap struct{ from, to hlc.Timestamp }

// gaps lists a log's gaps, oldest first.
type gaps []gap

// with returns the list after an entry at t has followed one at last. It does not change the receiver.
func (g gaps) with(last, t hlc.Timestamp) gaps {
	if last == 0 || t <= last.Add(minGap) {
		return g
	}
	g = append(slices.Clone(g), gap{last, t})
	if len(g) > maxGaps {
		g[1].from = g[0].from
		g = g[1:]
	}
	return g
}

// rewind corrects a time that was found by counting back from the leader's clock. It counts no time for
// the gaps that had begun by watched, which is the first time from which the counting allowed for leaps.
func (g gaps) rewind(t, watched hlc.Timestamp) hlc.Timestamp {
	for _, x := range slices.Backward(g) {
		if t == 0 || t >= x.to {
			break
		}
		if watched > x.from.Add(minGap) {
			t -= min(x.to-x.from, t-1)
		}
	}
	return t
}

// asOf returns the gaps that had begun before t.
func (g gaps) asOf(t hlc.Timestamp) gaps {
	n, _ := slices.BinarySearchFunc(g, t, func(x gap, t hlc.Timestamp) int { return after(x.from+1, t) })
	return g[:n]
}

// Encode implements codec.Encoder.
func (g *gaps) Encode(w *codec.Writer) {
	w.Count(len(*g))
	for _, x := range *g {
		w.Uint64(uint64(x.from))
		w.Uint64(uint64(x.to))
	}
}

// Decode implements codec.Decoder.
func (g *gaps) Decode(r *codec.Reader) {
	*g = nil
	for range r.Count(16) {
		*g = append(*g, gap{hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint64())})
	}
}

// noteGap is given the time of the next entry. The IDs that expire by the log's
// time are kept for as much longer, since their calls may be no older than before.
func (m *memory) noteGap(t hlc.Timestamp) {
	if m.newest == 0 || t <= m.newest.Add(minGap) {
		return
	}
	m.gaps = m.gaps.with(m.newest, t)
	for x := range m.retries.all() {
		if !x.clientExpiry && x.expiry >= m.newest {
			x.expiry += t - m.newest
		}
	}
}
