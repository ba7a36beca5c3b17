package workload

import (
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestRowsDependOnlyOnSeedAndNumber(t *testing.T) {
	for _, dim := range []int{1, 7, 128, 768} {
		a, b := New(Config{Seed: 1, Dim: dim}), New(Config{Seed: 1, Dim: dim})
		b.Row(8)
		if got := b.AppendRow([]float32{0}, 7)[1:]; len(got) != dim || !slices.Equal(got, a.Row(7)) {
			t.Errorf("dimension %d: row 7 differs between two catalogues of one seed", dim)
		}
		if slices.Equal(a.Row(7), New(Config{Seed: 2, Dim: dim}).Row(7)) {
			t.Errorf("dimension %d: row 7 ignores the seed", dim)
		}
	}
}

func TestDriftReplacesCategoriesGradually(t *testing.T) {
	const drift = 2000
	fixed, drifting := New(Config{Seed: 1, Dim: 4}), New(Config{Seed: 1, Dim: 4, Drift: drift})
	for period, want := range []float64{0, 0.5, 1} {
		moved := 0.0
		for n := uint64(period * drift); n < uint64(period+1)*drift; n++ {
			if !slices.Equal(fixed.Row(n), drifting.Row(n)) {
				moved += 1.0 / drift
			}
		}
		if math.Abs(moved-want) > 0.3*want {
			t.Errorf("period %d: %.2f of the rows are in new categories, want about %v", period, moved, want)
		}
	}
}

func TestQueriesCrowdTogetherButNeverRepeat(t *testing.T) {
	s := New(Config{Seed: 1, Dim: 32})
	closePairs := func(vectorOf func(uint64) []float32) (count int) {
		var seen [][]float32
		for n := range uint64(500) {
			v := vectorOf(n)
			for _, other := range seen {
				if d := vector.SquaredL2(v, other); d < 0.1 {
					t.Fatalf("vector %d repeats an earlier one", n)
				} else if d < 5 {
					count++
				}
			}
			seen = append(seen, v)
		}
		return count
	}
	if queries, rows := closePairs(s.Query), closePairs(s.Row); queries < 10*(rows+1) {
		t.Errorf("%d close pairs of queries against %d of rows: no topic is popular", queries, rows)
	}
}

func TestZipfCoversItsRange(t *testing.T) {
	if first, last := Zipf(0, 10), Zipf(math.Nextafter(1, 0), 10); first != 0 || last != 9 {
		t.Errorf("ranks run from %d to %d, want 0 to 9", first, last)
	}
}

func BenchmarkRow(b *testing.B) {
	s := New(Config{Seed: 1, Dim: 128, Drift: 1000})
	var row []float32
	b.ReportAllocs()
	for n := uint64(0); b.Loop(); n++ {
		row = s.AppendRow(row[:0], n)
	}
}
