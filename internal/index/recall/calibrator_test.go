package recall

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// traffic imitates searches whose real misses are some multiple of the rule's prediction.
type traffic struct {
	Calibrator
	random *rand.Rand
	now    time.Duration
	cells  int     // of the collection, unless zero
	lost   float64 // the fraction of the neighbours that is missed however many cells are probed

	furtherRounds int

	samples     int
	sampleTakes time.Duration // of the gateway's one sampler
	samplerFree time.Duration // when it will have finished those that wait
}

func newTraffic() *traffic { return &traffic{random: rand.New(rand.NewPCG(1, 2))} }

// search runs one search whose kth row lies at some depth, and returns the fraction of ten
// neighbours that it missed and the cells that it probed.
func (tr *traffic) search(kind Kind, depth, bias float64) (missed, cells float64) {
	s := tr.Begin(kind, cmp.Or(tr.cells, 40_000))
	slope := 0.08 + 0.04*tr.random.Float64()
	var p Progress
	rounds := 0
	for growth, n := s.NProbe, 1.0; growth != 1; growth = s.Growth(&p) {
		n *= growth
		rounds++
		p = Progress{
			Probed: int(n), Novel: 1, Farthest: slope * math.Log(n/4), Slope: slope, Kth: depth, HitRank: 8, Spread: 1,
		}
	}
	for range 10 {
		if tr.random.Float64() < bias*p.missed()+tr.lost {
			missed += 0.1
		}
	}
	tr.now, tr.furtherRounds = tr.now+time.Millisecond, tr.furtherRounds+rounds-1
	if s.Finish(p.Probed, rounds > 1, tr.now) && tr.samplerHasRoom(&s) {
		tr.samples, tr.samplerFree = tr.samples+1, max(tr.samplerFree, tr.now)+tr.sampleTakes
		s.BeginSample(tr.now)
		s.AddSample(missed)
	}
	return missed, float64(p.Probed)
}

// samplerHasRoom imitates the gateway's queue, in which one ordinary sample may wait, or four urgent ones.
func (tr *traffic) samplerHasRoom(s *Search) bool {
	backlog := tr.samplerFree - tr.now
	return backlog <= tr.sampleTakes || backlog <= 4*tr.sampleTakes && s.SampleIsUrgent()
}

func (tr *traffic) run(searches int, kind Kind, depth, bias float64) (recall, cells float64) {
	for range searches {
		missed, probed := tr.search(kind, depth, bias)
		recall += (1 - missed) / float64(searches)
		cells += probed / float64(searches)
	}
	return recall, cells
}

var usual = Kind{Limit: 10, Target: Default}

func TestRecallIsMetAtOnceAndThenWithLittleToSpare(t *testing.T) {
	for _, target := range []float32{0.9, Default, 0.99} {
		for _, bias := range []float64{0.5, 1, 3, 6} {
			tr, kind, allowed := newTraffic(), Kind{Limit: 10, Target: target}, 1-float64(target)
			first, _ := tr.run(100, kind, 0.3, bias)
			tr.run(100_000, kind, 0.3, bias)
			later, _ := tr.run(100_000, kind, 0.3, bias)
			if 1-first > allowed || 1-later > allowed || 1-later < 0.295*allowed {
				t.Errorf("with a bias of %v, a target of %v gave %.3f at first and %.3f later", bias, target, first, later)
			}
			if estimate := tr.Estimates()[0].Recall; math.Abs(estimate-later) > 0.02 {
				t.Errorf("a recall of %.3f is estimated at %.3f", later, estimate)
			}
		}
	}
}

func TestSlopesSplitAClassOnlyWhereTheyAreFlat(t *testing.T) {
	class := func(slope float64) classKey { return (&Progress{Slope: slope, Spread: 1}).class() }
	if class(0.055) != class(0.5) || class(0.055).slope < 0 {
		t.Errorf("steep slopes are in the classes %+v and %+v", class(0.055), class(0.5))
	}
	if class(0.04).slope >= 0 || class(0.04) == class(0.02) {
		t.Errorf("flat slopes are in the classes %+v and %+v", class(0.04), class(0.02))
	}
}

func TestASmallHardClassDoesNotSetTheFirstRoundOfTheRest(t *testing.T) {
	_, alone := newTraffic().run(50_000, usual, 0.1, 1)
	tr, beside := newTraffic(), 0.0
	for range 5000 {
		_, cells := tr.run(10, usual, 0.1, 1)
		tr.search(usual, 0.6, 2)
		beside += cells / 5000
	}
	if beside > 1.25*alone {
		t.Errorf("the common searches probe %.0f cells alone, and %.0f beside the hard ones", alone, beside)
	}
}

func TestARareClassIsNotJudgedByTheCommonOne(t *testing.T) {
	tr := newTraffic()
	tr.run(100_000, usual, 0.1, 0.5)
	rare := 0.0
	for range 100 {
		tr.run(49, usual, 0.1, 0.5)
		missed, _ := tr.search(usual, 0.8, 4)
		rare += (1 - missed) / 100
	}
	if rare < Default {
		t.Errorf("the first hundred rare searches had a recall of %.3f", rare)
	}
}

func TestAClassThatBecomesHarderForgetsItsSamples(t *testing.T) {
	tr := newTraffic()
	tr.run(500_000, usual, 0.3, 0.5)
	tr.run(20_000, usual, 0.3, 4)
	if got, _ := tr.run(10_000, usual, 0.3, 4); got < Default {
		t.Errorf("the recall is still %.3f", got)
	}
}

func TestRecallHoldsWhileAClassBecomesHarder(t *testing.T) {
	tr := newTraffic()
	tr.run(500_000, usual, 0.3, 0.5)
	if got, _ := tr.run(20_000, usual, 0.3, 4); got < Default {
		t.Errorf("the 20,000 searches after the change had a recall of %.3f", got)
	}
}

func TestABriefLossOfRecallDoesNotMultiplyTheEffort(t *testing.T) {
	tr := newTraffic()
	_, before := tr.run(100_000, usual, 0.3, 1)
	tr.lost = 0.08
	tr.run(5000, usual, 0.3, 1)
	tr.lost = 0
	if _, after := tr.run(40_000, usual, 0.3, 1); after > 2*before {
		t.Errorf("searches probed %.0f cells before the loss, and %.0f after it", before, after)
	}
}

func TestTheKindsAreBoundedAndABusyOneStays(t *testing.T) {
	tr := newTraffic()
	tr.run(1, usual, 0.3, 1)
	busy := tr.Begin(usual, 1).kind
	for i := range 3 * maxKinds {
		tr.run(1, Kind{Limit: 10, Target: Default, Filter: strconv.Itoa(i)}, 0.3, 1)
		tr.run(1, usual, 0.3, 1)
	}
	if len(tr.kinds) != maxKinds || tr.Begin(usual, 1).kind != busy {
		t.Errorf("there are %d kinds, or the busy one was replaced", len(tr.kinds))
	}
}

func TestDegenerateDistancesNeverStopASearchEarly(t *testing.T) {
	nan, inf := math.NaN(), math.Inf(1)
	for _, p := range []Progress{
		{}, {Spread: nan}, {Spread: inf, Farthest: 1}, {Farthest: inf, Nearest: inf, Kth: inf, Slope: nan, Spread: 1},
	} {
		p.Probed, p.HitRank, p.Novel = 100, 50, 1
		s := new(Calibrator).Begin(usual, 1000)
		if growth := s.Growth(&p); !(growth > 1 && growth <= MaxGrowth) {
			t.Errorf("%+v grows by %v", p, growth)
		}
	}
}

func TestRecallIsMetAllTheWayFromTheFirstSampleToTheLast(t *testing.T) {
	for seed := range uint64(10) {
		for _, target := range []float32{0.8, Default, 0.99} {
			for _, bias := range []float64{1, 3} {
				tr, kind := &traffic{random: rand.New(rand.NewPCG(seed, 0))}, Kind{Limit: 10, Target: target}
				for _, searches := range []int{200, 800, 4000, 20_000} {
					got, _ := tr.run(searches, kind, 0.3, bias)
					standardError := math.Sqrt((1 - float64(target)) / float64(10*searches))
					if got < float64(target)-standardError {
						t.Errorf("seed %d, bias %v: a stretch of %d searches for %v had %.4f", seed, bias, searches, target, got)
					}
				}
			}
		}
	}
}

func TestAClassThatTheRuleMisjudgesGetsItsRecallAndPaysOnlyWhileThatLasts(t *testing.T) {
	tr := newTraffic()
	tr.run(100, usual, 0.3, 1000)
	hard, manyCells := tr.run(2000, usual, 0.3, 1000)
	tr.run(200_000, usual, 0.3, 1)
	easy, fewCells := tr.run(2000, usual, 0.3, 1)
	if hard < Default || easy < Default || fewCells > manyCells/5 {
		t.Errorf("the recall was %.3f from %.0f cells, and then %.3f from %.0f", hard, manyCells, easy, fewCells)
	}
}

func TestARareLimitIsNotJudgedByACommonOneOfItsKind(t *testing.T) {
	tr, fifteen := newTraffic(), Kind{Limit: 15, Target: Default}
	tr.run(100_000, usual, 0.3, 0.1)
	rare := 0.0
	for range 100 {
		tr.run(49, usual, 0.3, 0.1)
		missed, _ := tr.search(fifteen, 0.3, 4)
		rare += (1 - missed) / 100
	}
	if rare < Default || len(tr.Estimates()) != 1 {
		t.Errorf("the first hundred rare searches had a recall of %.3f, among %d kinds", rare, len(tr.Estimates()))
	}
}

// A query node that searches a whole region can find rows far beyond the cells that were probed.
func TestASearchGoesOnWhileItsRowsAreFarBeyondItsCells(t *testing.T) {
	p := Progress{Probed: 200, Novel: 0.1, Farthest: 7, Slope: 4, Kth: 10, HitRank: 200, Spread: 1}
	s := new(Calibrator).Begin(usual, 4000)
	if s.Growth(&p) == 1 {
		t.Errorf("%+v stops", p)
	}
	p.Farthest = 11
	if s.Growth(&p) != 1 {
		t.Errorf("%+v goes on", p)
	}
}

// Bug 701.
func TestKindsThatAreUsedOnceEvictNoRegularKind(t *testing.T) {
	var c Calibrator
	search := func(filter string) *kind {
		s := c.Begin(Kind{Filter: filter, Limit: 8, Target: Default}, 1000)
		s.Finish(MinNProbe, false, 0)
		return s.kind
	}
	regular := search("regular")
	for range 10 {
		search("regular")
	}
	for i := range 5000 {
		search(string(rune(i)))
	}
	if search("regular") != regular {
		t.Error("the regular kind has lost its calibration")
	}
	for i := range 20000 {
		search(string(rune(i)))
	}
	if search("regular") == regular || len(c.kinds) != maxKinds {
		t.Errorf("a kind that has long been unused is still among the %d", len(c.kinds))
	}
}
