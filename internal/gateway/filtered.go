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
	unevenReach = 4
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
	asking read.Request
	found  *findings
	walk   *router.Walk
	yield  read.Yield

	surveyed int          // about how many cells the surveys have covered
	counts   router.Tally // that they gave
}

// askSifted also returns the cells that the growing side should search. After a survey,
// which knows nothing of growing rows, it returns none.
func (s *search) askSifted(ctx context.Context, request read.Request, found *findings) ([]schema.Tag, error) {
	table := s.view.atlas.Table
	walk, ring := table.Walk(request.Vector, firstWidth*s.effort)
	defer walk.End()
	w := widening{search: s, asking: request, found: found, walk: walk}
	for enough := float64(len(ring)) / firstWidth; len(ring) > 0; {
		if err := w.visit(ctx, ring); err != nil {
			return nil, err
		}
		got, goal := float64(w.yield.Worth), max(enough, evenWorth*s.effort)
		if !w.yield.Even() {
			got, goal, enough = w.yield.Reach(), unevenReach*s.effort, nearEnough*unevenReach*s.effort
		}
		if s.exhausted = len(walk.Taken()) == table.Cells(); s.exhausted {
			return nil, nil
		} else if got >= enough {
			return s.view.tags(walk.Taken()), nil
		}
		width := float64(len(walk.Taken())) * goal / got
		if width > maxWidth*s.effort {
			break
		}
		ring, enough = walk.Next(int(width)-len(walk.Taken())+1), nearEnough*goal
	}
	err := w.followSurveys(ctx)
	s.exhausted = walk.Over()
	return nil, err
}

// visit searches a ring.
func (w *widening) visit(ctx context.Context, ring []router.Probe) error {
	parts, pace := w.view.parts(ring), quick
	if w.asking.Rival.Set {
		w.g.metrics.widenings.Inc()
		parts = parts[:len(parts)-len(w.view.strays)] // which the first round searched whole
	}
	if float64(len(ring)) > quickWidth*w.effort {
		pace = slow
	}
	results, err := w.scatter(w.asking, pace).ask(ctx, parts, nil)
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
