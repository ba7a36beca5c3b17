package growing

import (
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

// Fate is what a segment knows against a row that some other part of an answer
// found, for a read at snapshot T over frontier F.
type Fate struct {
	// Changed says that the key was written or deleted in (F, T], so that any
	// sealed row with that key is stale.
	Changed bool
	// Takedown is the time of the key's first delete after T, or 0. No read may
	// return such a row, though it was live at T.
	Takedown hlc.Timestamp
}

// Fate returns key's fate. It is right only if the segment still holds the
// interval afterwards, which the caller checks once for a whole answer.
func (s *Segment) Fate(key schema.Key, frontier, snapshot hlc.Timestamp) Fate {
	h := s.history()
	defer h.mu.RUnlock()
	v, takedown := h.at(key, snapshot)
	return Fate{v.after(frontier), takedown}
}

// Fates adds to fates every key whose Fate is not zero, on the same terms.
func (s *Segment) Fates(fates map[schema.Key]Fate, frontier, snapshot hlc.Timestamp) {
	for _, c := range s.Since(frontier) {
		for _, key := range c.Deletes {
			fate := fates[key]
			if c.Time <= snapshot {
				fate.Changed = true
			} else if fate.Takedown == 0 {
				fate.Takedown = c.Time
			}
			fates[key] = fate
		}
		if c.Time <= snapshot {
			for _, key := range c.Rows.Keys {
				fates[key] = Fate{Changed: true}
			}
		}
	}
}
