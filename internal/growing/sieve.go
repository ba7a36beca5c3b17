package growing

import (
	"github.com/parcelbright/tidewater/internal/filter"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/read"
)

// maxOperands bounds the lists of ranks that one Cells keeps.
const maxOperands = 16

// Passing is like Nearest in every cell, for a filter that few rows pass: it looks
// at a row's ranks before its vector.
func (x *Cells) Passing(through hlc.Timestamp, bound float32, q *read.Request) (read.Result, error) {
	if _, err := x.segment.Changes(x.frontier, through); err != nil {
		return read.Result{}, err
	}
	sieve := q.Filter.Sieve()
	rows, ranks := x.ranked(through, sieve)
	r := ranking{reading: x.segment.newReading(through, q), bound: bound}
	for i := 1; i < len(rows); i++ {
		if sieve.Admits(ranks, i) {
			r.add(&rows[i])
		}
	}
	return r.finish(x.frontier)
}

// ranked returns the rows, some perhaps later than through, and their ranks for each test.
func (x *Cells) ranked(through hlc.Timestamp, sieve *filter.Sieve) (rows []filed, ranks [][]filter.Rank) {
	x.catchUp(through)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.ranks == nil || len(x.ranks) > maxOperands {
		x.ranks = map[string][]filter.Rank{}
	}
	for _, test := range sieve.Tests {
		list := x.ranks[test.Operand]
		if list == nil {
			list = make([]filter.Rank, 1, len(x.rows))
		}
		for _, f := range x.rows[len(list):] {
			row := f.change.Rows.Row(int(f.row))
			list = append(list, test.Rank(row.Key, row.Attrs))
		}
		x.ranks[test.Operand], ranks = list, append(ranks, list)
	}
	return x.rows, ranks
}
