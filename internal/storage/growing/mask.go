package growing

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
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
	v, takedown := s.versionAt(key, snapshot)
	return Fate{v.after(frontier), takedown}
}

// Expect says that a key's fate will soon be asked for, so that the cache misses of several keys can overlap.
func (s *Segment) Expect(key schema.Key) {
	if table := s.keys.published.Load(); table != nil && len(table.buckets) > 0 {
		kernel.PrefetchValue(table.bucket(key.SeededHash()))
	}
}
