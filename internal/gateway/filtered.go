package gateway

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/schema"
)

// These are in efforts of an unfiltered search. See journal/filters.md for their trials.
const (
	// firstWidth makes one round enough if two fifths of the rows nearby pass.
	firstWidth = 1.4
	// evenWorth is what later rounds seek, for a filter unrelated to the vectors.
	evenWorth = 0.9
	// unevenReach is for one that goes with them. The rows that pass may then all be
	// far away, where one cell is about as likely as the next.
	unevenReach = 3.6
	// Beyond maxWidth, a survey costs less than visiting cells in vain.
	maxWidth = 8
	// A ring wider than quickWidth may take a node longer than a hedge's delay.
	quickWidth = 24
)

// nearEnough is so much of a goal that the rest is not worth another round.
const nearEnough = 0.9

// sifted reports whether the search is one that widens until enough rows pass.
func (s *search) sifted() bool { return s.request.Filter != nil && s.effort > 0 }

// widening is a filtered search of the sealed side. It asks about one ring of cells
// after another, until they yield as much as those of an unfiltered search would.
// Nothing is assumed about the filter: each ring is sized by what those before found.
type widening struct {
	*search
	asking  read.Request
	found   *findings
	walk    *router.Walk
	visited int // of the cells that it has taken
	yield   read.Yield

	surveyed int          // about how many cells the surveys have covered
	counts   router.Tally // that they gave
}

// askSifted also returns the cells that the growing side should search. After a survey,
// which knows nothing of growing rows, it returns none.
func (s *search) askSifted(ctx context.Context, request read.Request, found *findings) (cells []schema.Tag, err error) {
	table, habit := s.view.atlas.Table, s.habitOf(request.Filter)
	w := widening{search: s, asking: request, found: found, walk: table.Walk(request.Vector, firstWidth*s.effort)}
	defer w.walk.End()
	if s.effort < leastHabitEffort || !habit.surveys() {
		enough, err := w.followDistances(ctx)
		if err != nil {
			return nil, err
		}
		habit.note(!enough)
		if s.exhausted = w.visited == table.Cells(); s.exhausted {
			return nil, nil
		} else if enough {
			return s.view.tags(w.walk.Taken()), nil
		}
	}
	err = w.followSurveys(ctx)
	s.exhausted = w.walk.Over()
	return nil, err
}

// followDistances visits the nearest cells, and reports whether they were enough. It
// gives up if it would take too many.
func (w *widening) followDistances(ctx context.Context) (bool, error) {
	w.walk.Route(firstWidth * w.effort)
	for enough := float64(len(w.walk.Taken())) / firstWidth; w.unvisited(); {
		if err := w.visit(ctx); err != nil {
			return false, err
		}
		got, goal := float64(w.yield.Worth), max(enough, evenWorth*w.effort)
		if !w.yield.Even() {
			got, goal, enough = w.yield.Reach(), unevenReach*w.effort, nearEnough*unevenReach*w.effort
		}
		width := float64(w.visited) * goal / got
		if got >= enough || width > maxWidth*w.effort {
			return got >= enough, nil
		}
		w.walk.Next(int(width) - w.visited + 1)
		enough = nearEnough * goal
	}
	return false, nil
}

func (w *widening) unvisited() bool { return len(w.walk.Taken()) > w.visited }

// visit searches a ring: the cells that have been taken since the last.
func (w *widening) visit(ctx context.Context) error {
	ring := w.walk.Taken()[w.visited:]
	w.visited += len(ring)
	parts, pace := w.view.parts(ring), quick
	if w.asking.Rival.Set {
		w.g.metrics.widenings.Inc()
		parts = parts[:len(parts)-len(w.view.strays)] // which the first round searched whole
	}
	if float64(len(ring)) > quickWidth*w.effort || w.asking.Filter.Costly() {
		pace = slow
	}
	results, err := w.scatter(w.asking, pace).ask(ctx, parts)
	for _, result := range results {
		w.yield.Add(result.Yield)
	}
	w.found.gain(results)
	w.asking.Rival = read.Bound{Set: true, Distance: w.found.reach()}
	return err
}

// gain merges the results of a ring with those of the earlier ones, as if one node had
// given them all.
func (f *findings) gain(results []read.Result) {
	var hits []read.Hit
	for _, result := range append(results, f.sealed...) {
		hits = append(hits, result.Hits...)
	}
	slices.SortFunc(hits, read.Compare)
	f.sealed = []read.Result{{Hits: hits[:min(len(hits), f.asked)]}}
}
