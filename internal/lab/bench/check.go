package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// scoreCheckEvery thins out the one check that must regenerate vectors.
const scoreCheckEvery = 32

// The problems that a run can find.
const (
	failedCall    = "failed call"
	duplicateID   = "duplicate ID"
	unknownID     = "ID never inserted"
	deletedRow    = "deleted row"
	lateTakedown  = "deleted row within the staleness bound"
	staleSnapshot = "stale snapshot"
	wrongCount    = "not k rows"
	unsorted      = "unsorted scores"
	wrongScore    = "wrong score"
	filteredRow   = "row that fails the filter"
	omittedRow    = "row left out of a full read"
	lostWrite     = "acknowledged write lost"
	missedRow     = "just-written row not found"
)

// Finding counts one kind of problem, in the warm-up and the window alike.
type Finding struct {
	Count int    `json:"count"`
	First string `json:"first"`
}

type findings struct {
	mu        sync.Mutex // guards byProblem
	byProblem map[string]Finding
}

func (f *findings) add(problem, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	finding := f.byProblem[problem]
	if finding.Count++; finding.Count == 1 {
		finding.First = fmt.Sprintf(format, args...)
	}
	f.byProblem[problem] = finding
}

// merge adds another part's findings.
func (f *findings) merge(others map[string]Finding) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for problem, other := range others {
		own := f.byProblem[problem]
		f.byProblem[problem] = Finding{own.Count + other.Count, cmp.Or(own.First, other.First)}
	}
}

func (f *findings) count() (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for problem, finding := range f.byProblem {
		if problem != failedCall && problem != missedRow {
			n += finding.Count
		}
	}
	return n
}

func (r *run) found(problem string, e *exchange, format string, args ...any) {
	r.findings.add(problem, "%v query at %.3fs, snapshot %v: %s", e.level, e.sent.Seconds(), e.snapshot, fmt.Sprintf(format, args...))
}

// check holds an answer against the promises.
func (r *run) check(e *exchange, withScores bool) {
	r.checkList(e)
	metric := r.config.Catalogue.Metric
	for i := range e.ids {
		// Score is its own inverse, so it turns scores back into distances.
		if i > 0 && metric.Score(e.scores[i]) < metric.Score(e.scores[i-1]) {
			r.found(unsorted, e, "scores %v", e.scores)
		}
	}
	r.checkRows(e, withScores)
}

// checkList makes the checks that need neither scores nor the ledger.
func (r *run) checkList(e *exchange) {
	if e.snapshot != 0 && e.snapshot < e.floor {
		r.found(staleSnapshot, e, "it was owed %v", e.floor)
	}
	if len(e.ids) != e.k && !r.mayBeShort(e) {
		r.found(wrongCount, e, "%d rows", len(e.ids))
	}
	if len(slices.Compact(slices.Sorted(slices.Values(e.ids)))) < len(e.ids) {
		r.found(duplicateID, e, "IDs %v", e.ids)
	}
}

// mayBeShort reports whether an answer has fewer than k rows, and that may be right.
// Few rows pass some of a marketplace's filters, so only the brute force can tell.
func (r *run) mayBeShort(e *exchange) bool {
	return r.market != nil && len(e.filter) > 0 && len(e.ids) < e.k
}

// checkRows checks those of an answer's rows that this part knows about.
func (r *run) checkRows(e *exchange, withScores bool) {
	for i, key := range e.ids {
		id, own := r.part.id(key)
		if !own {
			continue
		}
		if problem := r.checkID(e, id); problem != "" {
			r.found(problem, e, "ID %d", key)
		} else if withScores {
			r.checkScore(e, i)
		}
	}
}

// checkID returns the problem with an answer's listing id, if there is one.
func (r *run) checkID(e *exchange, id int64) string {
	if !r.ledger.isID(id) {
		return unknownID
	}
	last := r.ledger.latest(uint32(id))
	end := r.ledger.end(last)
	switch {
	case end == neverSent || r.ledger.latest(uint32(id)) != last: // live, or replaced just now
		return ""
	case r.ledger.owes(e.horizon, end):
		return deletedRow
	case r.ledger.owes(horizon{ackedBefore: e.sent}, end):
		return lateTakedown
	}
	return ""
}

func (r *run) checkScore(e *exchange, i int) {
	metric := r.config.Catalogue.Metric
	n, distance, _ := r.identify(e, i)
	if len(e.filter) > 0 && !e.filter.Match(r.attrs.fields(n, r.source.AppendRow(nil, uint64(n)))) {
		r.found(filteredRow, e, "ID %d is outside %s", e.ids[i], r.config.Catalogue.expression(e.filter))
	}
	want := float64(metric.Score(distance))
	// A score near zero is the difference of much larger sums, and float32 rounds those.
	rounding := 1e-6
	if metric != vector.Cosine {
		rounding *= float64(vector.Dot(e.query, e.query))
	}
	tolerance := scoreTolerance
	if e.use.Exact {
		tolerance = exactScoreTolerance
	}
	if !(math.Abs(float64(e.scores[i])-want) <= tolerance*math.Abs(want)+rounding) {
		r.found(wrongScore, e, "ID %d scored %v, not %v", e.ids[i], e.scores[i], want)
	}
}

// identify finds the row behind an answer's i'th ID: of those that the query
// may have seen, the one whose true distance best fits the score.
func (r *run) identify(e *exchange, i int) (n uint32, distance float32, ok bool) {
	id, own := r.part.id(e.ids[i])
	if !own || !r.ledger.isID(id) {
		return 0, 0, false
	}
	metric := r.config.Catalogue.Metric
	misfit := func(d float32) float64 { return math.Abs(float64(metric.Score(d) - e.scores[i])) }
	var v []float32
	for candidate := range r.ledger.possiblyLive(e.horizon, uint32(id)) {
		v = r.source.AppendRow(v[:0], uint64(candidate))
		if d := metric.Distance(e.query, v); !ok || misfit(d) < misfit(distance) {
			n, distance, ok = candidate, d, true
		}
	}
	return n, distance, ok
}

// checkFreshness counts whether a search for row n's own vector found it, if it had to.
func (r *run) checkFreshness(e *exchange, n uint32) {
	if !r.ledger.surelyLive(e.horizon, n) {
		return
	}
	r.tally.freshSought.Add(1)
	if id := r.part.key(r.ledger.rows[n].ID); !slices.Contains(e.ids, id) {
		r.found(missedRow, e, "ID %d", id)
	}
}
