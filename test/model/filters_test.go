package model_test

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// filter draws an expression, and says the same in Go. Between them they pass from
// none of the rows to all, and some are beyond the scalar indexes.
func (d *driver[K]) filter() (string, func(*value) bool) {
	group, other, lean := d.IntN(groups), d.IntN(groups), float64(d.IntN(300))/100
	version := ""
	for _, v := range d.model.at(^client.Timestamp(0)) {
		version = max(version, v.version)
	}
	switch d.IntN(8) {
	case 0:
		return fmt.Sprint("group == ", group), func(v *value) bool { return v.group == group }
	case 1:
		return fmt.Sprintf("group not in [%d, %d]", group, other), func(v *value) bool { return v.group != group && v.group != other }
	case 2:
		return fmt.Sprint("lean > ", lean), func(v *value) bool { return v.lean() > lean }
	case 3:
		return fmt.Sprintf("not (lean > -%v or group %% 2 == 0)", lean), func(v *value) bool { return v.lean() <= -lean && v.group%2 == 1 }
	case 4:
		return fmt.Sprintf("version == %q or lean > 2.5", version), func(v *value) bool { return v.version == version || v.lean() > 2.5 }
	case 5:
		return fmt.Sprintf(`version like "%%7" and group >= %d`, group), func(v *value) bool { return strings.HasSuffix(v.version, "7") && v.group >= group }
	}
	return fmt.Sprint("group < ", group), func(v *value) bool { return v.group < group }
}

// lean is a field that goes with the vector.
func (v *value) lean() float64 { return math.Round(float64(v.vector[0])*64) / 64 }

// searchRoughly makes an ordinary search. It may miss rows, but must make up the number.
func (d *driver[K]) searchRoughly() {
	query, k := d.vector(), []int{1, 10, 10, 100}[d.IntN(4)]
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		o.Exact = false
		return c.Search(d.Context(), query, k, o)
	})
	if want := min(k, len(rows)); len(result.Hits) != want {
		d.Fatalf("an ordinary search at %d found %d rows, want %d", result.Snapshot, len(result.Hits), want)
	}
	d.judge(query, result, rows, d.distances(query, rows)[:len(result.Hits)])
}

// searchRange asks, in either mode, for the rows between two that are some way down
// the true order. A row within a score's error of either end may be left out.
func (d *driver[K]) searchRange() {
	query, k, exact := d.vector(), []int{5, 100}[d.IntN(2)], d.IntN(2) == 0
	all := d.distances(query, d.model.at(^client.Timestamp(0)))
	if len(all) < 2 {
		return
	}
	first := d.IntN(1 + d.IntN(len(all)-1))
	near, far := all[first]-0.001, all[min(first+d.IntN(200), len(all)-1)]+0.001
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		o.Exact, o.Range = exact, &client.Range{Best: d.distance(near), Worst: d.distance(far)}
		return c.Search(d.Context(), query, k, o)
	})
	tolerance := 0.01
	if exact {
		tolerance = 1e-5
	}
	sure := slices.DeleteFunc(d.distances(query, rows), func(x float64) bool {
		slack := tolerance*math.Abs(x) + 1e-5
		return x < near+slack || x >= far-slack
	})
	for _, hit := range result.Hits {
		if x := d.distance(float64(hit.Score)); x < near-1e-5 || x >= far+1e-5 {
			d.Fatalf("a search from %v to %v returned the score %v", d.distance(near), d.distance(far), hit.Score)
		}
	}
	if sure = sure[:min(k, len(sure))]; d.judge(query, result, rows, sure) > 0 && exact {
		d.Fatalf("an exact search from %v to %v gave %v, and missed some of %v", near, far, result.Hits, sure)
	}
}

// judge checks the scores of an answer, counts it toward the run's recall, and returns
// how many of the best distances it lacks.
func (d *driver[K]) judge(query []float32, result client.Result[K], rows map[K]*value, best []float64) (missed int) {
	if len(best) == 0 {
		return 0
	}
	missed = len(best)
	for _, hit := range result.Hits {
		own := localtest.Score(d.spec.Metric, query, rows[hit.Key].vector)
		if math.Abs(float64(hit.Score)-own) > 0.01*math.Abs(own)+1e-5 {
			d.Fatalf("%v at %d has the score %v, and truly %v", hit.Key, result.Snapshot, hit.Score, own)
		}
		if d.distance(own) <= best[len(best)-1]+1e-5 {
			missed = max(0, missed-1)
		}
	}
	d.done["rows sought"] += len(best)
	d.done["rows missed"] += missed
	return missed
}

// requireRecall allows twice the default's misses, since a run has few searches.
func (d *driver[K]) requireRecall() {
	if sought, missed := d.done["rows sought"], d.done["rows missed"]; 10*missed > sought {
		d.Errorf("searches missed %d of %d rows", missed, sought)
	}
}

// distance turns a score into a figure that is lower for a nearer row, and back.
func (d *driver[K]) distance(score float64) float64 {
	if d.spec.Metric == client.L2 {
		return score
	}
	return -score
}

func (d *driver[K]) distances(query []float32, rows map[K]*value) (sorted []float64) {
	for _, v := range rows {
		sorted = append(sorted, d.distance(localtest.Score(d.spec.Metric, query, v.vector)))
	}
	slices.Sort(sorted)
	return sorted
}
