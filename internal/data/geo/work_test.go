package geo

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func listed(n int, item func(i int) string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ", ")
}

func circle(x float64, vertices int) string {
	return "POLYGON ((" + listed(vertices+1, func(i int) string {
		sin, cos := math.Sincos(2 * math.Pi * float64(i%vertices) / float64(vertices))
		return fmt.Sprintf("%f %f", x+cos, sin)
	}) + "))"
}

// fan is a valid shape of triangles that all meet in one point.
func fan(triangles int) string {
	return "MULTIPOLYGON (" + listed(triangles, func(i int) string { return fmt.Sprintf("((0 0, %d 9999, %d 9999, 0 0))", 2*i+1, 2*i+2) }) + ")"
}

func zigzag(format string) string {
	return "LINESTRING (" + listed(200, func(i int) string { return fmt.Sprintf(format, i, i%2*201-1) }) + ")"
}

var workloads = map[string]struct {
	row         string
	relation    Relation
	shape       string
	least, most int
}{
	"a far area":         {circle(9, 100), Contains, "POINT (0 0)", 1, 10_000},
	"a far plot":         {circle(9, 4), Intersects, circle(0, 1000), 1, 1000},
	"a near plot":        {circle(0.5, 4), Intersects, circle(0, 1000), 50_000, 300_000},
	"a containing area":  {circle(0, 100), Contains, "POINT (0 0)", 4000, 20_000},
	"a distance":         {circle(9, 100), Near, "POINT (0 0)", 10_000, 100_000},
	"two outlines":       {circle(0.5, 100), Overlaps, circle(0, 100), 500_000, 2e6},
	"a grid of crossing": {zigzag("%d %d"), Crosses, zigzag("%[2]d %[1]d"), 2e8, 2e9},
}

func TestWorkIsChargedAsItIsDone(t *testing.T) {
	for name, w := range workloads {
		q, err := NewQuery(w.relation, parse(t, w.shape), 0)
		if err != nil {
			t.Fatal(err)
		}
		total := 0
		_, err = q.Match(parse(t, w.row), func(work int) bool { total += work; return total < 1e8 })
		if err != nil || total < w.least || total > w.most {
			t.Errorf("%s cost %d, want %d to %d: %v", name, total, w.least, w.most, err)
		}
	}
}

func TestSeparatePolygonsAreNotJoined(t *testing.T) {
	for relation, shape := range map[Relation]string{Within: circle(0, 4), Contains: "POINT (0 0)"} {
		q, err := NewQuery(relation, parse(t, shape), 0)
		if err != nil {
			t.Fatal(err)
		}
		const polygons, vertices = 8, 12
		row, total := "GEOMETRYCOLLECTION ("+listed(polygons, func(i int) string { return circle(3*float64(i), vertices) })+")", 0
		_, err = q.Match(parse(t, row), func(work int) bool { total += work; return true })
		if twoOverlays := 2 * overlayWork * polygons * (vertices + 1); err != nil || total >= twoOverlays {
			t.Errorf("a comparison with %s cost %d, want under %d: %v", shape, total, twoOverlays, err)
		}
	}
}

func BenchmarkWork(b *testing.B) {
	for name, w := range workloads {
		q, _ := NewQuery(w.relation, parse(b, w.shape), 0)
		b.Run(name, func(b *testing.B) {
			row, total := parse(b, w.row), 0
			for b.Loop() {
				q.Match(row, func(work int) bool { total += work; return true })
			}
			b.ReportMetric(float64(total/b.N), "work/op")
		})
	}
	b.Run("validation", func(b *testing.B) {
		wkb := parse(b, fan(840))
		for b.Loop() {
			Check(wkb)
		}
		b.ReportMetric(float64(CheckWork(wkb)), "work/op")
	})
}

// Validation allocates for each pair of triangles, so the allocations show whether it ran.
func TestOnlyCheckValidates(t *testing.T) {
	const triangles = 300
	text, tooLarge := fan(triangles), fan(3*triangles)
	for name, step := range map[string]func(){
		"reading a shape and preparing a query": func() { wkb, _ := Encode(text); NewQuery(Within, wkb, 0) },
		"refusing a large shape":                func() { Encode(tooLarge) },
	} {
		if allocations := testing.AllocsPerRun(1, step); allocations > triangles*triangles {
			t.Errorf("%s allocated %v times", name, allocations)
		}
	}
}
