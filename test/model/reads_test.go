package model_test

import (
	"maps"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// read makes a read at a random level, and returns its result with the rows that
// the model holds at its snapshot. If the model cannot tell, it reads again at Strong.
func (d *driver[K]) read(filtered bool, do func(*client.Collection[K], client.Options) (client.Result[K], error)) (client.Result[K], map[K]*value) {
	o := client.Options{Level: []client.Level{client.Strong, client.Session, client.Bounded}[d.IntN(3)], Exact: true}
	o.Fields = [][]string{nil, {"version"}, {"*"}}[d.IntN(3)]
	passes := func(*value) bool { return true }
	if filtered && d.IntN(3) > 0 {
		o.Filter, passes = d.filter()
	}
	for session := d.session(); ; o.Level = client.Strong {
		token := session.Token()
		result, err := do(session, o)
		d.must(err)
		if o.Level == client.Strong && result.Snapshot < d.model.newest || o.Level == client.Session && result.Snapshot < token {
			d.Fatalf("level %d read at %d; the session had seen %d, and the newest write is %d", o.Level, result.Snapshot, token, d.model.newest)
		}
		if result.Snapshot < d.model.blurred {
			continue
		}
		if result.Snapshot < d.model.newest {
			d.done["reads of the past"]++
		}
		rows := d.model.at(result.Snapshot)
		maps.DeleteFunc(rows, func(_ K, v *value) bool { return !passes(v) })
		d.checkHits(result, o, rows)
		return result, rows
	}
}

// checkHits requires each hit to be a distinct live row, with its current values.
func (d *driver[K]) checkHits(result client.Result[K], o client.Options, rows map[K]*value) {
	seen := make(map[K]bool)
	for _, hit := range result.Hits {
		want := rows[hit.Key]
		switch {
		case seen[hit.Key]:
			d.Fatalf("%+v at %d lists %v twice", o, result.Snapshot, hit.Key)
		case want == nil:
			d.Fatalf("%+v at %d lists %v, which is not a live row that passes", o, result.Snapshot, hit.Key)
		case o.Fields != nil && hit.Fields["version"] != want.version, slices.Contains(o.Fields, "*") && !slices.Equal(hit.Vector, want.vector):
			d.Fatalf("%+v at %d returns %+v, want %+v", o, result.Snapshot, hit, *want)
		}
		seen[hit.Key] = true
	}
}

func (d *driver[K]) search() {
	query, k := d.vector(), []int{1, 10, 100, keyspace}[d.IntN(4)]
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		return c.Search(d.Context(), query, k, o)
	})
	var best []float64
	for _, v := range rows {
		best = append(best, localtest.Score(d.spec.Metric, query, v.vector))
	}
	if slices.Sort(best); d.spec.Metric != client.L2 {
		slices.Reverse(best)
	}
	if want := min(k, len(rows)); len(result.Hits) != want {
		d.Fatalf("a search at %d found %d rows, want %d", result.Snapshot, len(result.Hits), want)
	}
	// Rows that nearly tie may come in either order, so ranks are compared by score.
	for i, hit := range result.Hits {
		own := localtest.Score(d.spec.Metric, query, rows[hit.Key].vector)
		if slack := 1e-5 * (1 + math.Abs(own)); math.Abs(float64(hit.Score)-own) > slack || math.Abs(own-best[i]) > slack {
			d.Fatalf("hit %d at %d is %v with score %v; its true score is %v, and that rank's %v", i, result.Snapshot, hit.Key, hit.Score, own, best[i])
		}
	}
}

func (d *driver[K]) count() {
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		return c.Count(d.Context(), o)
	})
	if result.Count != int64(len(rows)) {
		d.Fatalf("the count at %d is %d, want %d", result.Snapshot, result.Count, len(rows))
	}
}

func (d *driver[K]) scan() {
	limit := []int{0, 5, 200}[d.IntN(3)]
	result, rows := d.read(true, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		return c.Query(d.Context(), limit, o)
	})
	want := slices.Sorted(maps.Keys(rows))
	if limit > 0 {
		want = want[:min(limit, len(want))]
	}
	d.requireKeys(result, want)
}

func (d *driver[K]) get() {
	keys, _ := d.keys(50)
	d.getKeys(keys)
}

func (d *driver[K]) getKeys(keys []K) {
	result, rows := d.read(false, func(c *client.Collection[K], o client.Options) (client.Result[K], error) {
		return c.Get(d.Context(), keys, o)
	})
	slices.Sort(keys)
	d.requireKeys(result, slices.DeleteFunc(slices.Compact(keys), func(key K) bool { return rows[key] == nil }))
}

func (d *driver[K]) requireKeys(result client.Result[K], want []K) {
	var got []K
	for _, hit := range result.Hits {
		got = append(got, hit.Key)
	}
	if !slices.Equal(got, want) {
		d.Fatalf("the keys at %d are\n%v\nwant\n%v", result.Snapshot, got, want)
	}
}
