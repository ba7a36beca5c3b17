package growing

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

// Reshard returns copies of the segments' writes up to through, divided among another number of
// shards. The segments must be one for each shard, and must lack no write up to then but those
// below their floors. The copies begin at the highest of those floors.
func Reshard(segments []*Segment, shards int, through hlc.Timestamp) []*Segment {
	var changes []*Change
	var floor hlc.Timestamp
	for _, s := range segments {
		changes = append(changes, s.Since(0)...)
		own, _ := s.Bounds() // It is read second, since another goroutine may be trimming.
		floor = max(floor, own)
	}
	changes = slices.DeleteFunc(changes, func(c *Change) bool { return c.Time <= floor || c.Time > through })
	slices.SortStableFunc(changes, func(a, b *Change) int { return cmp.Compare(a.Time, b.Time) })

	copies := make([]*Segment, shards)
	for i := range copies {
		copies[i] = New(floor)
	}
	parts := make([]schema.Write, shards)
	for i, c := range changes {
		c.SplitInto(parts)
		if i+1 < len(changes) && changes[i+1].Time == c.Time {
			continue // Two shards used the same timestamp, and a segment has one change for each.
		}
		for shard, part := range parts {
			if len(part.Deletes)+part.Rows.Len() > 0 {
				copies[shard].Append(&Change{Time: c.Time, Write: part})
			}
		}
		clear(parts)
	}
	for _, s := range copies {
		s.Advance(through)
	}
	return copies
}
