package filter

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/schema"
)

// sifted deals rows into cells, indexes them with bounds from a sample of some, and
// requires a Sifter to agree with Match. It returns how many were left to Match.
func sifted(t *testing.T, source string, rows [][]byte, cells, sampled int) (undecided int) {
	t.Helper()
	e, err := Parse(source, listings, templates)
	if err != nil {
		t.Fatal(err)
	} else if e == nil {
		return 0
	}
	sieve := e.Sieve()
	columns, ranks := make([]*Column, len(sieve.Tests)), make([][]Rank, len(sieve.Tests))
	for i, test := range sieve.Tests {
		for n, attrs := range rows {
			ranks[i] = append(ranks[i], test.Rank(schema.Key{Int: int64(n)}, attrs))
		}
		columns[i] = NewColumn(slices.Clone(ranks[i][:sampled]), make([]int, cells))
		for n, rank := range ranks[i] {
			if n == len(rows)/2 {
				columns[i] = columns[i].Fork()
			}
			columns[i].Add(n%cells, rank)
		}
	}
	var f Sifter
	f.Reset(sieve, columns)
	candidates := slices.Clone(f.Counts(cells))
	for cell := range cells {
		match := func(place int) bool {
			return e.Match(schema.Key{Int: int64(place*cells + cell)}, rows[place*cells+cell])
		}
		var want []uint32
		size := (len(rows) - cell + cells - 1) / cells
		for place := range size {
			if !match(place) {
				continue
			}
			if want = append(want, uint32(place)); !sieve.Admits(ranks, place*cells+cell) || candidates[cell] == 0 {
				t.Fatalf("%s: row %d passes, but it or its cell is ruled out", source, place*cells+cell)
			}
		}
		places, passing := f.Sift(cell, size, func(place int) bool { undecided++; return match(place) })
		var got []uint32
		for place := range uint32(32 * len(places)) {
			if places[place/32]>>(place%32)&1 != 0 {
				got = append(got, place)
			}
		}
		if !slices.Equal(got, want) || passing != len(want) {
			t.Fatalf("%s, with %d sampled: cell %d gives %v, want %v", source, sampled, cell, got, want)
		}
	}
	return undecided
}

func TestASieveAgreesWithMatchOnEveryKindOfCondition(t *testing.T) {
	sources := slices.DeleteFunc(slices.Sorted(maps.Keys(matches)), func(s string) bool { return s == " " })
	r := rand.New(rand.NewPCG(1, 2))
	var draw func(depth int) string
	draw = func(depth int) string {
		switch kind := r.IntN(4); {
		case depth == 0:
			return sources[r.IntN(len(sources))]
		case kind == 0:
			return "not (" + draw(depth-1) + ")"
		default:
			return fmt.Sprintf("(%s) %s (%s)", draw(depth-1), []string{"and", "or"}[kind%2], draw(r.IntN(depth)))
		}
	}
	for i := range 20_000 {
		sifted(t, draw(i%6), rows, 1+r.IntN(3), r.IntN(len(rows)+1))
	}
}

func TestASieveDecidesNearlyEveryRow(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var many [][]byte
	for range 20_000 {
		dynamic := fmt.Sprintf(`{"region":%d}`, r.IntN(30))
		many = append(many, listing(r.IntN(2) == 0, integer(r.Int64N(1e6)), r.NormFloat64(), fmt.Sprint("seller", r.IntN(5000)), "1", dynamic))
	}
	for _, source := range []string{
		"views < 500000", "1000 <= views < 11000", "views < 10 or views > 900000", "price > -0.5 and not sold", "id % 100 == 3",
		"id % 100 not in [1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27]",
		`title == "seller7"`, `title not in ["seller1", "seller2"]`, "region != 4 and (sold or price < -1)",
	} {
		if undecided := sifted(t, source, many, 70, 4*columnSample); undecided > len(many)/400 { // an end beyond the whole sample leaves the most
			t.Errorf("%s leaves %d rows undecided", source, undecided)
		}
	}
}
