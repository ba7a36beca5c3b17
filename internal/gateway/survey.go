package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// surveyedReach is the goal, in efforts, once the richer cells can be taken first.
	surveyedReach = 3
	// blindReach is the goal if they keep less than leastKept of the surveys' promise,
	// as they do under a condition that no scalar index can decide.
	blindReach, leastKept = 6.5, 0.75
	// ringGrowth keeps a ring from overshooting where the cells grow richer.
	ringGrowth = 4
	// Surveys go on until they have found surveyWorth for each cell that routing would
	// scan. The first covers firstSurvey cells at most, which is 32M rows, and each
	// later one ringGrowth times those before.
	surveyWorth = 0.2
	firstSurvey = 1 << 17
	// usualReach is about the most that one surveyed cell adds, on average.
	usualReach = 0.9
)

// surveying is quick, but waits for a node that is building its scalar indexes.
var surveying = pace{quick.lane, quick.hedge, slow.patience, quick.room}

// followSurveys goes on through the cells that the scalar indexes say are likeliest.
func (w *widening) followSurveys(ctx context.Context) error {
	before, goal := w.yield.Reach(), surveyedReach*w.effort
	for wanted := goal - before; w.yield.Reach() < nearEnough*goal; {
		if err := w.surveyFor(ctx, wanted); err != nil {
			return err
		}
		if w.choose(wanted); !w.unvisited() {
			break
		}
		if err := w.visit(ctx); err != nil {
			return err
		}
		promised := yieldOf(w.walk.Promised()).Reach()
		if promised == 0 { // the ring was only the query's home, and nothing is left
			break
		}
		kept := max(0, w.yield.Reach()-before) / promised
		if kept < leastKept {
			goal = blindReach * w.effort
		}
		wanted = min((goal-w.yield.Reach())/kept, ringGrowth*max(promised, goal))
	}
	return nil
}

// yieldOf returns what cells with these counts of passing rows would yield.
func yieldOf(counts *router.Tally) (y read.Yield) {
	for count := 1; count < len(counts); count++ {
		if cells := counts[count]; cells > 0 {
			y.CountAlike(int(cells), count, router.RowsPerCell)
		}
	}
	return y
}

// choose takes cells that promise some reach.
func (w *widening) choose(wanted float64) {
	start, before := len(w.walk.Taken()), yieldOf(w.walk.Promised()).Reach()
	for got, each := 0.0, usualReach; got < 0.95*wanted && len(w.walk.Next(int((wanted-got)/each)+1)) > 0; {
		got = yieldOf(w.walk.Promised()).Reach() - before
		each = max(got/float64(len(w.walk.Taken())-start), usualReach/2)
	}
}

// surveyFor surveys the nearest regions until the walk has enough cells from which to
// choose a ring of some reach, or all that there are.
func (w *widening) surveyFor(ctx context.Context, wanted float64) error {
	worth := surveyWorth * float64(w.walk.Breadth(int(wanted)))
	cells := firstSurvey
	if w.yield.Worth > 0 { // twice what would do if all cells were like those seen
		cells = int(min(firstSurvey, 2*worth*float64(w.yield.Cells)/float64(w.yield.Worth)))
	}
	for float64(yieldOf(&w.counts).Worth-yieldOf(w.walk.Promised()).Worth) < worth {
		cells = max(cells, ringGrowth*w.surveyed)
		regions := w.walk.Unasked(cells)
		if len(regions) == 0 {
			break
		}
		if err := w.survey(ctx, regions); err != nil {
			return err
		}
		w.surveyed += cells
	}
	return nil
}

// survey tells the walk how many rows may pass in each cell of some regions.
func (w *widening) survey(ctx context.Context, regions []uint32) error {
	w.g.metrics.surveys.Inc()
	parts := make([]part, len(regions))
	for i, r := range regions {
		parts[i] = w.view.routed[r]
	}
	results, err := w.scatter(read.Request{Mode: read.Survey, Filter: w.request.Filter}, surveying).ask(ctx, parts)
	if err != nil {
		return err
	}
	counts := make(map[view.RegionID][]byte, len(regions))
	for _, result := range results {
		for _, region := range result.Regions {
			counts[view.RegionID(region.ID)] = region.Counts
		}
	}
	w.walk.Weigh(regions, func(r uint32) []byte { return counts[w.view.routed[r].id] }, &w.counts)
	return nil
}
