package read

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Rows with the same vector must have the same distance, or Compare would not order them by key, and
// pages would repeat and skip them. Left alone they do not: a growing row is scored from its vector,
// and a sealed row from codes whose error depends on its cell. See journal/search/equal-scores.md.

// roundingShare covers the difference between two processors' float32 sums of the same terms.
const roundingShare = 1e-5

// Reach returns the greatest distance that a copy of the hit's vector can have when it is scored exactly.
// A cut-off that is taken from a hit must allow for that.
func (h *Hit) Reach() float32 { return h.Distance + h.tolerance() }

func (h *Hit) tolerance() float32 {
	const largest = 1e30 // keeps an infinite distance from giving NaN
	return h.Error + roundingShare*min(max(h.Distance, -h.Distance), largest)
}

// ScoreCopiesAlike gives all the hits that have one vector the most accurate of their distances,
// and sorts the lists again if that changes any.
func ScoreCopiesAlike(lists ...[]Hit) {
	fingerprints := make([]vector.Fingerprint, 0, 128)
	for _, list := range lists {
		for i := range list {
			if list[i].Fingerprint != 0 {
				fingerprints = append(fingerprints, list[i].Fingerprint)
			}
		}
	}
	if !hasRepeat(fingerprints) {
		return
	}
	best := map[vector.Fingerprint]Hit{}
	for _, list := range lists {
		for _, hit := range list {
			other, seen := best[hit.Fingerprint]
			if !seen || hit.Error < other.Error {
				best[hit.Fingerprint] = hit
			}
		}
	}
	for _, list := range lists {
		changed := false
		for i := range list {
			hit, other := &list[i], best[list[i].Fingerprint]
			// Different vectors may share a fingerprint, so a distance moves only within its error.
			gap := max(hit.Distance-other.Distance, other.Distance-hit.Distance)
			if gap > 0 && gap <= hit.tolerance()+other.tolerance() {
				hit.Distance, hit.Error, changed = other.Distance, other.Error, true
			}
		}
		if changed {
			slices.SortFunc(list, Compare)
		}
	}
}

// hasRepeat reports whether some fingerprint occurs twice. It may reorder them.
func hasRepeat(fingerprints []vector.Fingerprint) bool {
	// A bitmap of their low bits clears most short lists without a sort.
	var seen [128]uint64
	var clashes uint64
	for _, f := range fingerprints {
		word, bit := &seen[f/64%128], uint64(1)<<(f%64)
		clashes |= *word & bit
		*word |= bit
	}
	if clashes == 0 {
		return false
	}
	slices.Sort(fingerprints)
	return len(slices.Compact(fingerprints)) < len(fingerprints)
}

// HasCopies reports whether two neighbours in a sorted list have the same vector.
func HasCopies(hits []Hit) bool {
	for i := 1; i < len(hits); i++ {
		if hits[i].Fingerprint == hits[i-1].Fingerprint {
			return true
		}
	}
	return false
}
