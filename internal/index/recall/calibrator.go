package recall

import (
	"math"
	"math/bits"
	"sync"
	"time"
)

// Kind is what is known of a search before it begins. Each kind is calibrated and reported apart.
type Kind struct {
	Metric string
	Filter string  // the shape of the filter, without its values; empty if there is none
	Limit  int     // Begin rounds it down to a power of two
	Target float32 // the recall asked for
}

const (
	// maxKinds bounds the memory and the metrics of one collection. The kind that has gone
	// unused for longest makes way, and starts again from the prior if it returns.
	maxKinds = 128
	// Each of a kind's first creditedSearches makes its last use count as creditPerSearch searches later.
	// So a caller who cycles through new kinds evicts those, and not the kinds that others use again and again.
	creditedSearches, creditPerSearch = 64, 1024
	// Limits that differ in their first limitBits binary digits are calibrated apart.
	limitBits = 4
	// fewSamples give a kind's recall to within about 0.015.
	fewSamples = 32
	// trafficWindow is how many searches of a kind pass before its counts are halved.
	trafficWindow = 4096

	// A class plans to use only part of the misses that its target allows. The queries about a broad
	// category look like the rest of their class, and miss over twice its mean; see
	// journal/bugs/bug-332-recall-of-broad-categories.md. A rare class uses less than a common
	// one. That costs little, and a rare sort of query that we cannot recognise, such as typed
	// keywords among whole listings, falls mostly in the rare classes. A class that the rule
	// misjudges counts as rare too, since its recall swings with its penalty.
	commonBudget, rareBudget = 0.5, 0.45
	// commonShare is the fraction of its kind's searches from which a class counts as common.
	commonShare = 0.15
	// youngKind is added to a kind's searches in working out that fraction, so that no class of
	// a new kind counts as common during the first hundred searches or so.
	youngKind = 500

	// firstRoundStep is the step by which the first round's size is adjusted, which settles in a few hundred searches.
	firstRoundStep = 0.02
	// A search cannot move the first round further from the size that it used than by firstRoundLead. Under overload
	// thousands begin before any ends, and they would otherwise swing it from too small to several times too large.
	// Noise moves it by a few percent in a hundred searches. See journal/search/surplus-recall.md.
	firstRoundLead = 1.15
	// While the first round is oversized, a sample counts as having been allowed at most
	// trustedOvershoot times the misses that were predicted where it stopped.
	trustedOvershoot = 1.25
	// The first round stays within these multiples of usualNProbe.
	minFirstRound, maxFirstRound = 1.0 / 16, 6

	// MinNProbe finds a row by its own vector even if its cell is no longer quite the nearest.
	MinNProbe = 8
)

// Calibrator holds what a gateway has learnt about the searches of one collection. The zero
// value is ready for use, by any number of goroutines.
type Calibrator struct {
	mu    sync.Mutex // guards the fields below, and everything that they point to
	kinds map[Kind]*kind
	pool  pool
	begun uint64 // counts searches, and so orders the kinds by their last use
}

type kind struct {
	Kind
	lastUsed   uint64
	cells      int           // of the collection, as of the last search
	finishedAt time.Duration // when that ended
	firstRound float64       // as a multiple of usualNProbe
	sufficed   int           // for how many searches in a row the first round has been the last
	classes    map[classKey]*class
	baseline   baseline
	blends     blends
	guesses    guesses
	pooled     class   // has the samples of all the classes
	sampled    int     // how many samples have begun
	searches   float64 // recent ones, in all classes
	probed     float64 // cells that those searches probed
}

func (k *kind) creditedUse() uint64 {
	return k.lastUsed + creditPerSearch*uint64(min(k.searches, creditedSearches))
}

// usualNProbe is about what data as hard as SIFT needs for the default recall. It only sets
// the scale of the first round, so that this keeps up as a collection grows.
func usualNProbe(cells, limit int) float64 {
	return 4 * math.Cbrt(float64(cells)*float64(limit)/10)
}

// Search follows one search through its rounds. It is for one goroutine at a time.
type Search struct {
	// NProbe is about how many cells the first round should probe.
	NProbe float64
	Guess  Guess

	calibrator *Calibrator
	kind       *kind
	firstRound float64   // the kind's, when the search began
	limit      uint8     // as in classKey
	outlier    uint8     // likewise
	firstClass *class    // as of the first call of Growth
	class      *class    // as of the last
	classKey   classKey  // of class
	budget     float64   // the fraction of the neighbours that the class plans to miss
	allowed    float64   // the prediction at which it stops, in order to miss that much
	predicted  float64   // as of the last call of Growth
	blend      bool      // the query is a blend, and no client's
	sort       blendSort // of a blend
	wanted     bool      // Finish chose the query for the next blend
}

// Begin starts a search of a collection that has so many cells.
func (c *Calibrator) Begin(of Kind, cells int) Search {
	usual := usualNProbe(cells, of.Limit)
	leading := uint8(of.Limit >> max(0, bits.Len(uint(of.Limit))-limitBits))
	of.Limit = 1 << bits.Len(uint(of.Limit)) / 2

	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.kinds[of]
	if k == nil {
		k = c.addKind(of)
	}
	c.begun++
	k.lastUsed, k.cells = c.begun, cells
	return Search{NProbe: max(usual*k.firstRound, MinNProbe), Guess: k.guesses.next(), calibrator: c, kind: k, firstRound: k.firstRound, limit: leading}
}

func (c *Calibrator) addKind(of Kind) *kind {
	if c.kinds == nil {
		c.kinds = map[Kind]*kind{}
	}
	if len(c.kinds) == maxKinds {
		var oldest *kind
		for _, k := range c.kinds {
			if oldest == nil || k.creditedUse() < oldest.creditedUse() {
				oldest = k
			}
		}
		delete(c.kinds, oldest.Kind)
	}
	firstRound := min(1, (1-Default)/(1-float64(of.Target))) // A lower target needs fewer cells.
	c.kinds[of] = &kind{Kind: of, firstRound: firstRound, sufficed: slowRounds.oversizedAfter, classes: map[classKey]*class{}}
	return c.kinds[of]
}

// Growth returns 1 if the search may stop. Otherwise it returns by how much the next round
// should multiply the number of cells probed.
func (s *Search) Growth(p *Progress) float64 {
	key, missed := p.class(), p.missed()
	s.calibrator.mu.Lock()
	switch {
	case s.firstClass != nil:
	case s.blend:
		s.outlier = s.kind.baseline.beyond(p.hardness())
	default:
		s.outlier = s.kind.baseline.observe(p.hardness())
	}
	s.enter(key)
	overshoot := s.kind.rounds().overshoot
	s.calibrator.mu.Unlock()
	s.predicted = missed
	if missed <= s.allowed {
		return 1
	}
	return p.growth(overshoot * missed / s.allowed)
}

// enter puts the search in a class. The calibrator must be locked.
func (s *Search) enter(key classKey) {
	k := s.kind
	key.limit, key.outlier = s.limit, s.outlier
	if k.classes[key] == nil {
		k.classes[key] = &class{}
	}
	s.class, s.classKey = k.classes[key], key
	if s.firstClass == nil {
		s.firstClass = s.class
	}
	commonness := min(1, s.class.searches/(k.searches+youngKind)/commonShare) * s.class.recovery()
	if s.class.misjudged() {
		commonness = 0
	}
	s.budget = (1 - float64(k.Target)) * (rareBudget + (commonBudget-rareBudget)*commonness)
	prior := max(priorCorrection, unlikeKind*k.pooled.correction(priorCorrection))
	penalty := s.class.penalty()
	if s.class.samples < youngClass {
		penalty = max(penalty, k.pooled.penalty())
	}
	s.allowed = s.budget / k.limitFactor(s.class, s.class.correction(prior)*penalty) / k.blends.caution()
}

// Finish counts a search that probed so many cells in all, and reports whether it should be
// sampled. firstRoundShort says that a larger first round might have saved it another.
func (s *Search) Finish(probed int, firstRoundShort bool, now time.Duration) (sample bool) {
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	if s.class == nil {
		s.enter(classKey{})
	}
	s.kind.adjustFirstRound(s.firstClass, s.firstRound, firstRoundShort)
	s.kind.count(s.class, probed)
	s.kind.finishedAt = max(s.kind.finishedAt, now)
	s.kind.guesses.learn(s.Guess, s.kind.rounds().lowGuesses)
	s.wanted = s.kind.blends.wants()
	// A change often affects all the classes of a kind, and shows first in their pooled samples.
	gap := min(s.class.sampleGap(), s.kind.pooled.sampleGap())
	return float64(s.class.unsampled) >= gap || now-s.class.sampledAt >= sampleAtLeastEvery
}

// adjustFirstRound tracks a quantile of the cells that searches need, by stochastic approximation.
// Each search counts in proportion to the traffic of the class that its first round put it in.
// Otherwise a small class that needs many more cells would take all the second rounds, and
// make the first far too large for everybody else.
func (k *kind) adjustFirstRound(c *class, used float64, short bool) {
	reprobes := k.rounds().reprobesAt(k.firstRound)
	step := -reprobes
	if k.oversized() { // It shrinks as quickly after a surge, however rare further rounds are to be.
		step = -max(reprobes, usualRounds.reprobes)
	}
	k.sufficed++
	if short {
		step, k.sufficed = 1-reprobes, 0
	}
	if short && k.firstRound > used*firstRoundLead || !short && k.firstRound < used/firstRoundLead {
		return
	}
	share := (c.searches + 1) / (k.searches + 1)
	k.firstRound = min(max(k.firstRound*(1+firstRoundStep*share*step), minFirstRound), maxFirstRound)
}

func (k *kind) count(c *class, probed int) {
	c.searches++
	c.unsampled++
	k.searches++
	k.probed += float64(probed)
	if k.searches < trafficWindow {
		return
	}
	k.searches /= 2
	k.probed /= 2
	for _, c := range k.classes {
		c.searches /= 2
	}
}

// SampleIsUrgent reports whether the search's recall is in doubt, because its kind is new or its
// class may just have become harder.
func (s *Search) SampleIsUrgent() bool {
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	return s.kind.sampled < fewSamples || s.class.suspect() || s.class.recovery() < 1 && s.class.samples < fewSamples
}

// BeginSample notes that the search is being sampled, so that its class is not due again at once.
func (s *Search) BeginSample(now time.Duration) {
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	s.class.unsampled, s.class.sampledAt = 0, now
	s.kind.pooled.sampledAt = now
	s.kind.sampled++
}

// AddSample records the fraction of the true neighbours that the search's answer lacked.
func (s *Search) AddSample(missed float64) { s.add(sample{missed: missed}) }

func (s *Search) add(taken sample) {
	s.calibrator.mu.Lock()
	defer s.calibrator.mu.Unlock()
	allowed := s.allowed
	// While the first round is too large, a search goes far beyond where it was allowed to stop.
	// That it then misses little says nothing about stopping there, as it will once the round has shrunk.
	if s.kind.oversized() {
		allowed = min(allowed, trustedOvershoot*s.predicted)
	}
	taken.kind, taken.class, taken.allowed, taken.budget = s.kind.Kind, s.classKey, allowed, s.budget
	taken.blend, taken.sort = s.blend, s.sort
	if s.blend {
		taken.allowed = s.kind.blends.caution()
	}
	s.kind.learn(s.class, &taken, len(s.calibrator.pool.samplers))
	s.calibrator.pool.offer(&taken)
}

// Estimate describes the recent searches of one kind.
type Estimate struct {
	Kind
	Recall float64 // of the answers that were sampled, weighted by the traffic of their classes
	NProbe float64 // the mean
	// These explain a high NProbe. See blends.caution and Search.blindSpot.
	Caution, BlindSpot float64
	Samples            int
}

// Estimates returns an estimate for each kind that has been sampled, in no order.
func (c *Calibrator) Estimates() []Estimate {
	c.mu.Lock()
	defer c.mu.Unlock()
	var estimates []Estimate
	for _, k := range c.kinds {
		var searches, missed float64
		for _, class := range k.classes {
			if class.samples > 0 {
				searches += class.searches
				missed += class.searches * class.recentMissed
			}
		}
		if searches > 0 {
			estimates = append(estimates, Estimate{
				Kind: k.Kind, Recall: 1 - missed/searches, NProbe: k.probed / k.searches,
				Caution: k.blends.caution(), BlindSpot: k.pooled.audits.mean(), Samples: k.sampled,
			})
		}
	}
	return estimates
}
