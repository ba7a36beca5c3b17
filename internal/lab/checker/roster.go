package checker

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"
)

// rosterStep is short beside a row's life, so that a page has few keys to spare.
const rosterStep = time.Second

// A roster finds the keys that a read of the whole collection must account for.
// Without it each such read would walk every key that was ever used, and a check
// would take the square of the run's length.
type roster struct {
	model
	tide tide
	// pages lists, for the reads sent in each step, the keys that may then have been live.
	pages [][]int32
	// Both list the keys that are gone, as they went: by a delete with a timestamp, or without.
	stamped, unstamped []int32
}

func newRoster(m model, calls []*Call) *roster {
	r := &roster{model: m, tide: newTide(calls)}
	var returned []time.Duration // the latest of any answered read sent by the end of each step
	latest := time.Duration(0)
	for _, c := range calls {
		if c.isRead() && c.Outcome == OK {
			for len(returned) <= int(c.Sent/rosterStep) {
				returned = append(returned, latest)
			}
			latest = max(latest, c.Returned)
			returned[len(returned)-1] = latest
		}
	}
	r.pages = make([][]int32, len(returned))
	for key, l := range m {
		first, _ := slices.BinarySearch(returned, l.born)
		for page := first; page < len(r.pages) && page <= int(l.gone/rosterStep); page++ {
			r.pages[page] = append(r.pages[page], int32(key))
		}
		if l.born != never && l.gone != never && l.goneOverREST {
			r.unstamped = append(r.unstamped, int32(key))
		} else if l.born != never && l.gone != never {
			r.stamped = append(r.stamped, int32(key))
		}
	}
	for _, keys := range [][]int32{r.stamped, r.unstamped} {
		slices.SortFunc(keys, func(a, b int32) int { return cmp.Compare(m[a].gone, m[b].gone) })
	}
	return r
}

// asked yields the keys that a read covers. Of a range it skips those that are
// not yet written, or were deleted for good before the read was sent.
func (r *roster) asked(c *Call) iter.Seq[int64] {
	if c.Keys != nil {
		return slices.Values(c.Keys)
	}
	skipGone := c.seesTakedowns() || c.Kind != Count
	return func(yield func(int64) bool) {
		offer := func(key int64, skipGone bool) bool {
			l := &r.model[key]
			return l.born > c.Returned || skipGone && l.gone < c.Sent || key < c.From || yield(key)
		}
		if c.To != 0 {
			for key := c.From; key < min(c.To, int64(len(r.model))) && offer(key, skipGone); key++ {
			}
			return
		}
		for _, key := range r.pages[c.Sent/rosterStep] {
			if !offer(int64(key), true) {
				return
			}
		}
		if skipGone {
			return
		}
		for _, keys := range [][]int32{r.gone(r.stamped, r.tide.passes(c.Timestamp), c.Sent), r.gone(r.unstamped, 0, c.Sent)} {
			for _, key := range keys {
				if !offer(int64(key), false) {
					return
				}
			}
		}
	}
}

// gone returns those of keys that went between two times.
func (r *roster) gone(keys []int32, from, until time.Duration) []int32 {
	at := func(t time.Duration) int {
		return sort.Search(len(keys), func(i int) bool { return r.model[keys[i]].gone >= t })
	}
	return keys[at(min(from, until)):at(until)]
}

// passes returns when a write above a snapshot was first acknowledged. A read at
// that snapshot owes every write with a timestamp that was acknowledged sooner.
func (t tide) passes(snapshot uint64) time.Duration {
	if n := sort.Search(len(t), func(i int) bool { return t[i].Timestamp > snapshot }); n < len(t) {
		return t[n].Returned
	}
	return never
}
