// Package fusion ranks the rows that several searches found as one list, and rescores them by a field.
//
// Invariant: it returns only rows that it was given. Each branch has been masked by then, so a deleted row takes no rank from a live one.
package fusion

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Scale says what a branch's distances mean.
type Scale uint8

// The scales.
const (
	Distance Scale = iota // L2, Hamming or Jaccard
	Product
	Cosine
	BM25
)

// similarity turns a hit's distance into a score that is higher for better rows. That is between 0 and 1 if
// normalize is set. A Distance is always normalized, since it has no other such form.
func (s Scale) similarity(distance float32, normalize bool) float64 {
	d := float64(distance)
	switch {
	case s == Distance:
		return 2 * math.Atan2(1, d) / math.Pi // which is 1 - 2 atan(d) / π, but precise for a large d
	case s == Cosine && normalize:
		return 1 - d/2
	case s == Cosine:
		return 1 - d
	case !normalize:
		return -d
	case s == Product:
		return math.Atan2(1, d) / math.Pi // likewise, 0.5 + atan(-d) / π
	}
	return 2 * math.Atan(-d) / math.Pi
}

// Branch is what one search found, best first.
type Branch struct {
	Hits  []read.Hit
	Scale Scale
}

// Combine is a way to make one score of several.
type Combine uint8

// The ways.
const (
	Max Combine = iota
	Sum
	Average
)

// tally gathers some scores.
type tally struct {
	count     int
	sum, most float64
}

func (t *tally) add(score float64) {
	if t.count == 0 || score > t.most {
		t.most = score
	}
	t.count++
	t.sum += score
}

func (t *tally) score(c Combine) float64 {
	return [...]float64{Max: t.most, Sum: t.sum, Average: t.sum / float64(t.count)}[c]
}

// Ranker says how branches are fused.
type Ranker struct {
	// K, if positive, asks for reciprocal rank fusion: a row scores 1 / (K + its rank) in a branch, counting from 1.
	// Otherwise it scores its similarity, times the branch's weight if there are Weights.
	K         float64
	Weights   []float64
	Normalize bool
	// Branches combines a row's scores in the branches that found it.
	Branches Combine
	// Decay, unless nil, lowers the result. The hits must then have their attributes.
	Decay *Decay
}

// score is a fused row's. A client gets its value as a float32, which is the same for many rows far from a decay's origin.
type score struct {
	row              int
	value, undecayed float64
	log              float64 // of a decayed value, or -Inf unless that is positive
	distance         float64 // from a decay's origin
}

// compare puts the better first, and never contradicts the order of the rounded values.
func (a *score) compare(b *score) int {
	if float32(a.value) != float32(b.value) {
		return cmp.Compare(b.value, a.value)
	}
	return cmp.Or(cmp.Compare(b.log, a.log), cmp.Compare(b.value, a.value), cmp.Compare(b.undecayed, a.undecayed), cmp.Compare(a.distance, b.distance))
}

// Fuse returns each of the branches' rows once, best first. A hit's distance is its negated score.
func (r *Ranker) Fuse(branches []Branch) []read.Hit {
	expected := 0 // Beyond two branches, many of the hits may be the same rows.
	for _, branch := range branches[:min(len(branches), 2)] {
		expected += len(branch.Hits)
	}
	fused, scores, place := make([]read.Hit, 0, expected), make([]tally, 0, expected), make(map[schema.Key]int, expected)
	for b, branch := range branches {
		for rank, hit := range branch.Hits {
			i, seen := place[hit.Key]
			if !seen {
				i = len(fused)
				place[hit.Key], fused, scores = i, append(fused, read.Hit{Row: hit.Row, Values: hit.Values}), append(scores, tally{})
			}
			switch {
			case r.K > 0:
				scores[i].add(1 / (r.K + float64(rank+1)))
			case r.Weights != nil:
				scores[i].add(r.Weights[b] * branch.Scale.similarity(hit.Distance, r.Normalize))
			default:
				scores[i].add(branch.Scale.similarity(hit.Distance, r.Normalize))
			}
		}
	}
	return r.rank(fused, scores)
}

// rank returns some hits with their final scores, best first.
func (r *Ranker) rank(hits []read.Hit, tallies []tally) []read.Hit {
	scores := make([]score, len(hits))
	for i := range hits {
		value := tallies[i].score(r.Branches)
		if r.K > 0 { // The same ranks must tie, in whatever order they were added up.
			value = float64(float32(value))
		}
		scores[i] = score{row: i, value: value, undecayed: value}
		if r.Decay != nil {
			r.Decay.lower(&scores[i], hits[i].Row)
		}
		hits[i].Distance = -float32(scores[i].value)
	}
	slices.SortFunc(scores, func(a, b score) int {
		if order := a.compare(&b); order != 0 {
			return order
		}
		return read.Compare(hits[a.row], hits[b.row])
	})
	ranked := make([]read.Hit, len(hits))
	for i, s := range scores {
		ranked[i] = hits[s.row]
	}
	return ranked
}

// Regroup takes the fused hits of grouped searches, and returns the best size rows of each of the best few groups.
// A group's rows are listed together, and the groups are in the order of their rows' combined scores.
func Regroup(fused []read.Hit, groups, size int, combine Combine) (hits []read.Hit) {
	type group struct {
		tally
		hits []read.Hit
	}
	var all []*group
	byValue := map[string]*group{}
	for _, hit := range fused {
		g := byValue[hit.Values]
		if g == nil {
			g = new(group)
			byValue[hit.Values], all = g, append(all, g)
		}
		if len(g.hits) < size {
			g.hits = append(g.hits, hit)
			g.add(-float64(hit.Distance))
		}
	}
	slices.SortStableFunc(all, func(a, b *group) int { return cmp.Compare(b.score(combine), a.score(combine)) })
	for _, g := range all[:min(len(all), groups)] {
		hits = append(hits, g.hits...)
	}
	return hits
}
