package growing

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// quadrants is a view with a region for each quadrant of the first two coordinates. Each has a cell for either sign of the third.
type quadrants struct {
	ids    [4]uint32
	metric vector.Metric
}

func (q quadrants) HasCell(cell schema.Tag) bool { return slices.Contains(q.ids[:], cell.Region) }
func (q quadrants) Metric() vector.Metric        { return q.metric }

func (q quadrants) Retag(hint schema.Tag, vec []float32) schema.Tag {
	if q.HasCell(hint) {
		return hint
	}
	sign := func(i int) uint32 { return uint32(min(max(vec[i]*1e9, 0), 1)) }
	return schema.Tag{Region: q.ids[2*sign(0)+sign(1)], Cell: sign(2) * (blockCells + 1)}
}

func randomVector(random *rand.Rand) []float32 {
	vec := make([]float32, 5)
	for i := range vec {
		vec[i] = float32(random.NormFloat64())
	}
	return vec
}

// appendRandomChanges adds some writes and deletes of a few hundred keys, and returns the time of the last.
func appendRandomChanges(random *rand.Rand, segments []*Segment, tagger Tagger, now hlc.Timestamp) hlc.Timestamp {
	for range random.IntN(200) {
		now++
		c, shard := &Change{Time: now}, random.IntN(len(segments))
		for _, n := range random.Perm(300)[:random.IntN(5)] {
			key := schema.Key{Int: int64(n*len(segments) + shard)}
			if random.IntN(5) == 0 {
				c.Deletes = append(c.Deletes, key)
				continue
			}
			vec := randomVector(random)
			c.Rows.Append(schema.Row{Key: key, Vector: vec})
			c.Tags = append(c.Tags, tagger.Retag(schema.Tag{}, vec))
		}
		segments[shard].Append(c)
	}
	for _, s := range segments {
		s.Advance(now)
	}
	return now
}

func TestAnIndexThatInheritsAnswersAsANewOneDoes(t *testing.T) {
	for seed := range uint64(12) {
		random, segments := rand.New(rand.NewPCG(seed, 0)), []*Segment{New(0), New(0), New(0)}
		view := quadrants{[4]uint32{1, 2, 3, 4}, []vector.Metric{vector.L2, vector.IP, vector.Cosine}[seed%3]}
		cells, frontier, now, inherited := NewCells(0, view, segments...), hlc.Timestamp(0), hlc.Timestamp(0), 0
		for turn := range uint32(20) {
			now = appendRandomChanges(random, segments, view, now)
			frontier += hlc.Timestamp(random.IntN(int(now-frontier)/2 + 1))
			if random.IntN(2) == 0 {
				view.ids[random.IntN(4)] = 5 + turn
			}
			next := cells.Next(frontier, view)
			var filing sync.WaitGroup
			filing.Go(cells.File)
			next.Inherit(cells)
			filing.Wait()
			inherited += len(next.published.Load().rows)
			cells = next

			fresh := NewCells(frontier, view, segments...)
			for range 10 {
				q := read.Nearest(view.metric, randomVector(random), 1+random.IntN(1000))
				probed := [][]schema.Tag{nil, {view.Retag(schema.Tag{}, q.Vector)}}[random.IntN(2)]
				at := frontier + hlc.Timestamp(random.IntN(int(now-frontier)+1))
				fresh.File() // Both must choose their longest rows among the same ones.
				cells.File()
				got, err := cells.Nearest(at, probed, 1e9, &q)
				want, freshErr := fresh.Nearest(at, probed, 1e9, &q)
				same := slices.EqualFunc(got.Hits, want.Hits, func(a, b read.Hit) bool { return a.Key == b.Key && a.Distance == b.Distance })
				if err != nil || freshErr != nil || !same {
					t.Fatalf("seed %d, view %d: got %d rows (%v), want %d (%v)", seed, turn, len(got.Hits), err, len(want.Hits), freshErr)
				}
			}
			for _, s := range segments {
				s.Trim(frontier)
			}
		}
		if inherited == 0 {
			t.Errorf("seed %d: no row was inherited", seed)
		}
	}
}

// countedQuadrants counts the rows that it is asked to tag.
type countedQuadrants struct {
	quadrants
	partial bool
	asked   *int
}

func (q countedQuadrants) LacksCells() bool { return q.partial }

func (q countedQuadrants) Retag(hint schema.Tag, vec []float32) schema.Tag {
	*q.asked++
	return q.quadrants.Retag(hint, vec)
}

// No search can see a view until it has inherited, and one write may have thousands of rows.
func TestAnHeirTagsEachRowOfALargeWriteOnce(t *testing.T) {
	const rows = 2000
	for _, partial := range []bool{false, true} {
		random, s := rand.New(rand.NewPCG(1, 0)), New(0)
		c := &Change{Time: 1}
		for key := range int64(rows) {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: randomVector(random)})
		}
		s.Append(c)
		cells := NewCells(0, quadrants{[4]uint32{1, 2, 3, 4}, vector.L2}, s)
		cells.File()

		rewritten := countedQuadrants{quadrants{[4]uint32{5, 6, 7, 8}, vector.L2}, partial, new(int)}
		next := cells.Next(0, rewritten)
		next.Inherit(cells)
		if inherited := len(next.published.Load().rows); inherited != rows || *rewritten.asked > rows {
			t.Errorf("lacking cells %t: it inherited %d rows of %d, and asked for %d tags", partial, inherited, rows, *rewritten.asked)
		}
	}
}
