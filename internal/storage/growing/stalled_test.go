package growing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// answersOf returns the fates of some keys and the results of some searches, which depend only on a seed and the changes.
func answersOf(t *testing.T, cells *Cells, now hlc.Timestamp, seed uint64) (fates []Fate, hits []read.Hit) {
	random, segments := rand.New(rand.NewPCG(seed, 1)), cells.Segments()
	for key := range 300 * len(segments) {
		at := hlc.Timestamp(random.IntN(int(now) + 1))
		fates = append(fates, segments[key%len(segments)].Fate(schema.Key{Int: int64(key)}, 0, at))
	}
	for range 5 {
		q := read.Nearest(vector.L2, randomVector(random), 1+random.IntN(1000))
		probed := [][]schema.Tag{nil, {cells.tagger.Retag(schema.Tag{}, q.Vector)}}[random.IntN(2)]
		result, err := cells.Nearest(hlc.Timestamp(random.IntN(int(now)+1)), probed, 1e9, &q)
		if err != nil {
			t.Fatal(err)
		}
		hits = append(hits, result.Hits...)
	}
	return fates, hits
}

// The test holds the turn to update each index, as a reader that has lost its processor would.
func TestReadsDoNotWaitForAStalledUpdate(t *testing.T) {
	for seed := range uint64(30) {
		random, segments := rand.New(rand.NewPCG(seed, 0)), []*Segment{New(0), New(0)}
		view := quadrants{ids: [4]uint32{1, 2, 3, 4}}
		cells, now := NewCells(0, view, segments...), hlc.Timestamp(0)
		for range 4 {
			now = appendRandomChanges(random, segments, view, now)
			var fates []Fate
			var hits []read.Hit
			cells.filing.try(func() {
				segments[0].keys.catchingUp.try(func() {
					segments[1].keys.catchingUp.try(func() { fates, hits = answersOf(t, cells, now, seed) })
				})
			})
			cells.File()
			wantFates, wantHits := answersOf(t, cells, now, seed)
			sameHits := slices.EqualFunc(hits, wantHits, func(a, b read.Hit) bool { return a.Key == b.Key && a.Distance == b.Distance })
			if !slices.Equal(fates, wantFates) || !sameHits {
				t.Fatalf("seed %d: the fates agree: %t; the hits: %t", seed, slices.Equal(fates, wantFates), sameHits)
			}
		}
	}
}
