package recall

import (
	"math"
	"slices"
)

// A class meets its budget on average, so its easy searches pay for the misses of its hard ones. Queries that
// lie between the clusters of rows are nearly all hard, and on some data nothing that they see sets them apart
// from the usual ones. If they are rare, samples of the traffic do not show what they miss. So each kind
// makes such queries for itself: a blend is a weighted mean of a few of its queries. It is searched and checked like
// any other, and while blends miss too much, all the kind's searches go further.
// journal/bugs/bug-324-recall-of-blended-queries.md has the measurements.
const (
	// Blends are made as often as a class is sampled, until there is one in maxBlendGap searches.
	maxBlendGap = 3000

	// Blends may use a share of the misses that the target allows. It leaves room for what the codes lose,
	// which more cells would not cure, and which the check of a blend therefore does not count.
	// It rises from the first to the second of these as a kind checks its first settledBlends.
	firstBlendBudget, blendBudget = 0.35, 0.55
	settledBlends                 = 300
	// The logarithm of the caution moves by the misses beyond that budget, times a gain. That starts
	// at firstGain, is half as much after gainHalvedAt blends, and falls until settledBlends.
	firstGain, gainHalvedAt = 3, 30
	// The misses of a limit below steadyLimit vary more, so its gain is lower.
	steadyLimit = 8
	// maxCaution is about twice what the most uneven data needed.
	maxCaution = 6
)

// A blendSort is a way to weigh the queries of a blend. A kind makes each sort in turn, and is as cautious as the worst needs.
type blendSort uint8

const (
	// A mean lies between the clusters of rows.
	meanBlend blendSort = iota
	// A stranger's weights and their squares both sum to one. So strangers have the mean and covariance of the
	// usual queries, but none of their look-alikes. See journal/bugs/bug-455-rare-kind-search-misses-recall.md.
	strangerBlend
	blendSorts
)

// A stranger made of only three queries was near enough to two of them to find their look-alikes.
var blendWeights = [blendSorts][]float32{
	meanBlend:     {third, third, third},
	strangerBlend: {third, third, -third, third, third, -third, third, third, -third},
}

const third = 1.0 / 3

// blends is what a kind knows about its blends.
type blends struct {
	next    blendSort
	sum     []float32 // of the queries in the next one, each times its weight
	queries int       // how many those are
	skipped float64   // searches since the last of them

	checked, logCaution [blendSorts]float64
}

// caution returns by how much the kind's searches divide the misses that their classes allow.
func (b *blends) caution() float64 { return math.Exp(slices.Max(b.logCaution[:])) }

// size returns how many queries the next blend needs.
func (b *blends) size() int { return len(blendWeights[b.next]) }

// wants counts a search, and reports whether its query should go into the next blend.
func (b *blends) wants() bool {
	b.skipped++
	checked := b.checked[b.next]
	if b.queries == b.size() || float64(len(blendWeights)*b.size())*b.skipped < min(checked*checked/sampleRamp, maxBlendGap) {
		return false
	}
	b.skipped = 0
	return true
}

// learn moves the caution towards that at which blends keep to their budget, by stochastic approximation.
func (b *blends) learn(of Kind, sort blendSort, missed float64) {
	known := min(b.checked[sort], settledBlends)
	b.checked[sort]++
	budget := (1 - float64(of.Target)) * (firstBlendBudget + (blendBudget-firstBlendBudget)*known/settledBlends)
	gain := firstGain / (1 + known/gainHalvedAt) * math.Sqrt(min(1, float64(of.Limit)/steadyLimit))
	b.logCaution[sort] = min(max(b.logCaution[sort]+gain*(missed-budget), 0), math.Log(maxCaution))
}

// OfferQuery gives the calibrator the vector of a search that has finished, which it may put in a blend.
func (s *Search) OfferQuery(query []float32) {
	if !s.wanted {
		return
	}
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	b := &s.kind.blends
	if len(b.sum) != len(query) {
		b.sum, b.queries = make([]float32, len(query)), 0
	}
	if b.queries == b.size() {
		return
	}
	for i, x := range query {
		b.sum[i] += x * blendWeights[b.next][b.queries]
	}
	b.queries++
}

// BeginBlend starts the search for a blend, with the kind and limit of s. The query is nil if none is due.
// The new search is no part of the traffic: it takes a sample, and no call of Finish.
func (s *Search) BeginBlend() (query []float32, search Search) {
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	b := &s.kind.blends
	if b.queries < b.size() {
		return nil, Search{}
	}
	search = Search{NProbe: s.NProbe, calibrator: s.calibrator, kind: s.kind, limit: s.limit, blend: true, sort: b.next}
	query, b.sum, b.queries, b.next = b.sum, nil, 0, (b.next+1)%blendSorts
	return query, search
}

// IsBlend reports whether the search came from BeginBlend.
func (s *Search) IsBlend() bool { return s.blend }
