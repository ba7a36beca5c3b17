package filter

import (
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// sifted deals rows into cells, indexes them with bounds from a sample of some, and requires a
// Sifter to let through every row that passes, by cells and by lists. It returns how many others it did.
func sifted(t *testing.T, source string, rows [][]byte, cells, sampled int) (extra int) {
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
			columns[i].Add(n%cells, columns[i].Mark(rank))
		}
	}
	var f Sifter
	f.Reset(sieve, columns)
	has := func(set []uint32, i int) bool { return set == nil || set[i/32]>>(i%32)&1 != 0 }
	admitted := make([]bool, len(rows))
	for cell := range cells {
		size := (len(rows) - cell + cells - 1) / cells
		set, count := f.Sift(columns, cell, size)
		checkSize(t, set, count)
		for place := range size {
			n := place*cells + cell
			admitted[n] = has(set, place)
			if !e.Match(schema.Key{Int: int64(n)}, rows[n]) {
				if admitted[n] {
					extra++
				}
			} else if !admitted[n] || sieve.Next(ranks, n, len(rows)) != n {
				t.Fatalf("%s, with %d sampled: row %d passes, but is ruled out", source, sampled, n)
			}
		}
	}
	for n, next := 0, sieve.Next(ranks, 0, len(rows)); n < len(rows); n++ {
		if sieve.Admits(ranks, n) != (n == next) {
			t.Fatalf("%s: Next gives row %d, and Admits disagrees about row %d", source, next, n)
		}
		if n == next {
			next = sieve.Next(ranks, n+1, len(rows))
		}
	}
	for _, test := range sieve.Required {
		members, byList := make([][]int, columns[test].Lists()), make([]*Column, len(columns))
		for i, c := range columns {
			byList[i] = c.Regroup(make([]int, len(members)))
		}
		for n := range rows {
			list := ListOf(columns[test].At(n%cells, n/cells))
			members[list] = append(members[list], n)
			for i, c := range columns {
				byList[i].Add(list, c.At(n%cells, n/cells))
			}
		}
		listed := make([]bool, len(rows))
		for _, list := range f.AppendLists(nil, test) {
			set, count := f.SiftList(byList, test, list)
			if set != nil {
				checkSize(t, set, count)
			} else if count != len(members[list.Number]) {
				t.Fatalf("%s: a whole list of %d rows has the size %d", source, len(members[list.Number]), count)
			}
			for i, n := range members[list.Number] {
				listed[n] = has(set, i) != listed[n] // so that a row which comes twice is missed
			}
		}
		if !slices.Equal(listed, admitted) {
			t.Fatalf("%s, with %d sampled: the lists of test %d give other rows than the cells do", source, sampled, test)
		}
	}
	return extra
}

func checkSize(t *testing.T, set []uint32, size int) {
	t.Helper()
	members := 0
	for _, word := range set {
		members += bits.OnesCount32(word)
	}
	if members != size {
		t.Fatalf("a set of %d rows has the size %d", members, size)
	}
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

func TestASieveRulesOutNearlyEveryRowThatFails(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var many [][]byte
	for range 20_000 {
		dynamic := fmt.Sprintf(`{"region":%d}`, r.IntN(30))
		many = append(many, listing(r.IntN(2) == 0, integer(r.Int64N(1e6)), r.NormFloat64(), fmt.Sprint("seller", r.IntN(5000)), "1", dynamic))
	}
	for _, source := range []string{
		"views < 500000", "1000 <= views < 11000", "views < 10 or views > 900000", "price > -0.5 and not sold", "id % 100 == 3",
		"id % 5000 in [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 900, 4000] and views < 500000",
		"id % 100 not in [1, 3, 5, 7, 9, 11, 13, 15, 17, 19, 21, 23, 25, 27]",
		`title == "seller7"`, `title not in ["seller1", "seller2"]`, "region != 4 and (sold or price < -1)",
	} {
		if extra := sifted(t, source, many, 70, 4*columnSample); extra > len(many)/400 { // an end beyond the whole sample leaves the most
			t.Errorf("%s lets through %d rows that fail", source, extra)
		}
	}
}
