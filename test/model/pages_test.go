package model_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// distanceOf returns a score, negated if need be so that lower is nearer.
func (d *driver[K]) distanceOf(score float64) float64 {
	if d.spec.Metric == client.L2 {
		return score
	}
	return -score
}

// requireNearest requires some hits to be the k nearest of some rows. Ranks are compared by score, since near ties may come in either order.
func (d *driver[K]) requireNearest(what string, query []float32, hits []client.Hit[K], rows map[K]*value, k int) {
	var best []float64
	for _, v := range rows {
		best = append(best, d.distanceOf(localtest.Score(d.spec.Metric, query, v.vector)))
	}
	slices.Sort(best)
	if want := min(k, len(rows)); len(hits) != want {
		d.Fatalf("%s has %d rows, want %d", what, len(hits), want)
	}
	for i, hit := range hits {
		if math.Abs(d.distanceOf(float64(hit.Score))-best[i]) > 1e-5*(1+math.Abs(best[i])) {
			d.Fatalf("hit %d of %s is %v with score %v, and that rank's distance is %v", i, what, hit.Key, hit.Score, best[i])
		}
	}
}

func (d *driver[K]) searchGrouped() {
	query, k, size := d.vector(), 1+d.IntN(groups+2), 1+d.IntN(4)
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		o.Group = &client.Grouping{Field: "group", Size: size, Strict: true}
		return c.Search(d.Context(), query, k, o)
	})
	distance := func(key K) float64 { return d.distanceOf(localtest.Score(d.spec.Metric, query, rows[key].vector)) }
	members, leaders := byGroup(rows), map[K]*value{}
	for _, group := range members {
		key := slices.MinFunc(slices.Collect(maps.Keys(group)), func(a, b K) int { return cmp.Compare(distance(a), distance(b)) })
		leaders[key] = rows[key]
	}
	var firsts []client.Hit[K]
	for hits := result.Hits; len(hits) > 0; {
		group, n := rows[hits[0].Key].group, 1
		for n < len(hits) && rows[hits[n].Key].group == group {
			n++
		}
		d.requireNearest(fmt.Sprint("group ", group), query, hits[:n], members[group], size)
		delete(members, group) // so that it cannot be listed again
		firsts, hits = append(firsts, hits[0]), hits[n:]
	}
	d.requireNearest("the list of groups", query, firsts, leaders, k)
}

func byGroup[K client.Key](rows map[K]*value) map[int]map[K]*value {
	members := map[int]map[K]*value{}
	for key, v := range rows {
		if members[v.group] == nil {
			members[v.group] = map[K]*value{}
		}
		members[v.group][key] = v
	}
	return members
}

func (d *driver[K]) searchByID() {
	keys, _ := d.keys(1)
	rows := d.model.at(^client.Timestamp(0))
	result, err := d.session().SearchLike(d.Context(), keys[0], 10, client.Options{Level: client.Strong, Exact: true})
	if rows[keys[0]] == nil {
		if err == nil || !strings.Contains(err.Error(), "no row has it") {
			d.Fatalf("a search by the ID %v, which is not live, gave %v", keys[0], err)
		}
		return
	}
	d.must(err)
	d.checkHits(result, client.Options{}, rows)
	d.requireNearest("a search by ID", rows[keys[0]].vector, result.Hits, rows, 10)
}

// iterateSearch reads some pages, each through any gateway, with writes and seals between them.
func (d *driver[K]) iterateSearch() {
	query, k, o := d.vector(), []int{1, 20, 400}[d.IntN(3)], client.Options{Fields: []string{"version"}}
	var first, page client.Result[K]
	shown := map[K]bool{}
	for i := range 4 {
		var err error
		page, err = d.session().SearchPage(d.Context(), query, k, page.Cursor, o)
		d.must(err)
		if i == 0 {
			first = page
		}
		rows := d.model.at(first.Snapshot)
		maps.DeleteFunc(rows, func(key K, _ *value) bool { return shown[key] })
		d.checkHits(page, o, rows)
		d.requireNearest(fmt.Sprint("page ", i), query, page.Hits, rows, k)
		for _, hit := range page.Hits {
			shown[hit.Key] = true
		}
		[]func(){d.insert, d.delete}[d.IntN(2)]()
	}
}

func (d *driver[K]) scanOrdered() {
	limit, offset := []int{1, 5, 200}[d.IntN(3)], []int{0, 7}[d.IntN(2)]
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		o.OrderBy, o.Offset = []string{"group:desc", "version"}, offset
		return c.Query(d.Context(), limit, o)
	})
	want := slices.SortedFunc(maps.Keys(rows), func(a, b K) int {
		return cmp.Or(rows[b].group-rows[a].group, cmp.Compare(rows[a].version, rows[b].version), cmp.Compare(a, b))
	})
	d.requireKeys(result, want[min(offset, len(want)):min(offset+limit, len(want))])
}

func (d *driver[K]) facets() {
	var got []client.Hit[K]
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		o.Fields = []string{"group", "count(*)", "min(version)", "max(version)", "sum(group)", "avg(group)"}
		result, err := c.Facets(d.Context(), []string{"group"}, 0, o)
		got, result.Hits = result.Hits, nil // They are not rows.
		return result, err
	})
	members := byGroup(rows)
	if len(got) != len(members) {
		d.Fatalf("there are %d facets at %d, want %d", len(got), result.Snapshot, len(members))
	}
	for i, group := range slices.Sorted(maps.Keys(members)) {
		var versions []string
		for _, v := range members[group] {
			versions = append(versions, v.version)
		}
		want := map[string]any{
			"group": json.Number(fmt.Sprint(group)), "count(*)": int64(len(versions)), "min(version)": slices.Min(versions),
			"max(version)": slices.Max(versions), "sum(group)": float64(group * len(versions)), "avg(group)": float64(group),
		}
		if !maps.Equal(got[i].Fields, want) {
			d.Fatalf("facet %d at %d is %v, want %v", i, result.Snapshot, got[i].Fields, want)
		}
	}
}
