package transport

import "time"

// spacingBurst is how many writes a spaced connection may make back to back. One that
// carries a third of its limit is then hardly ever delayed.
const spacingBurst = 3

// Space keeps the writes on a lane to a peer a gap apart, on average, so that more
// messages share each packet. It delays none by more than the gap. Zero ends it.
func (n *Network) Space(to Addr, lane Lane, gap time.Duration) {
	r := route{to, lane}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.gaps[r] = gap; gap == 0 {
		delete(n.gaps, r)
	}
	if c := n.outbound[r]; c != nil {
		c.gap.Store(int64(gap))
	}
}

// spacer is a leaky bucket of writes.
type spacer struct{ drained time.Time }

// wrote notes a write, and returns how long the next must wait, if that is positive.
func (s *spacer) wrote(now time.Time, gap time.Duration) time.Duration {
	if s.drained.Before(now) {
		s.drained = now
	}
	s.drained = s.drained.Add(gap)
	return min(gap, s.drained.Sub(now)-(spacingBurst-1)*gap)
}
