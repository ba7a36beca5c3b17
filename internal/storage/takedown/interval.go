package takedown

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Interval is the times in (After, Through]. A Through of hlc.Max means that it has no end.
type Interval struct{ After, Through hlc.Timestamp }

// Contains reports whether a time lies in one of some intervals, which must be in order and must not overlap.
func Contains(intervals []Interval, t hlc.Timestamp) bool {
	i, _ := slices.BinarySearchFunc(intervals, t, func(interval Interval, t hlc.Timestamp) int { return cmp.Compare(interval.Through, t) })
	return i < len(intervals) && intervals[i].After < t
}

// Without returns the parts of i that lie in none of the others, oldest first.
// The others may overlap, and may be in any order.
func (i Interval) Without(others []Interval) (rest []Interval) {
	others = slices.Clone(others)
	slices.SortFunc(others, func(a, b Interval) int { return cmp.Compare(a.After, b.After) })
	for _, other := range others {
		if other.After >= other.Through || other.After >= i.Through {
			continue
		}
		if other.After > i.After {
			rest = append(rest, Interval{i.After, other.After})
		}
		i.After = max(i.After, other.Through)
	}
	if i.After < i.Through {
		rest = append(rest, i)
	}
	return rest
}
