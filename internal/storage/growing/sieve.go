package growing

import (
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// maxOperands bounds the lists of ranks that one Cells keeps.
	maxOperands = 16
	// fewPassing is how many rows cost a search only a few microseconds to rank.
	fewPassing = 256
)

// rankCache has the ranks of the first rows of a Cells, by operand. It has a lock of its own, so
// that an unfiltered search never waits while rows are ranked.
type rankCache struct {
	mu    sync.Mutex // guards ranks
	ranks map[string][]filter.Rank
}

// of returns, for each of a sieve's tests, the ranks of some rows.
func (c *rankCache) of(held filedRows, sieve *filter.Sieve) [][]filter.Rank {
	rows, ranks := held.rows, make([][]filter.Rank, len(sieve.Tests))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ranks == nil || len(c.ranks) > maxOperands {
		c.ranks = map[string][]filter.Rank{}
	}
	for i, test := range sieve.Tests {
		list := c.ranks[test.Operand]
		if list == nil {
			list = make([]filter.Rank, 0, len(rows))
		}
		if len(list) < len(rows) {
			for _, f := range rows[len(list):] {
				row := held.changes[f.change].Rows.Row(int(f.row))
				list = append(list, test.Rank(row.Key, row.Attrs))
			}
			c.ranks[test.Operand] = list
		}
		ranks[i] = list[:len(rows)]
	}
	return ranks
}

// walkFiltered gives r rows that may pass its filter, and tests each before its vector is read.
// If few pass it gives them all, whatever their cells: the query nodes will then have searched
// whole regions, and the search may have stopped before it had routed to all their cells.
func (x *Cells) walkFiltered(r *ranking, cells []schema.Tag) {
	rows, sieve := r.rows, r.q.Filter.Sieve()
	ranks := x.ranks.of(r.filedRows, sieve)

	most := (fewPassing + len(cells)) * len(x.segments)
	if cells == nil {
		most = len(rows)
	}
	passing := make([]int32, 0, fewPassing)
	for i := sieve.Next(ranks, 0, len(rows)); i < len(rows) && len(passing) <= most; i = sieve.Next(ranks, i+1, len(rows)) {
		passing = append(passing, int32(i))
	}
	if len(passing) <= most {
		for _, i := range passing {
			r.add(r.extents.chunks.extent(rows[i].extent).code(int(rows[i].place), codeBytes(len(r.query.padded))), 1)
		}
		return
	}
	// Rows that have been filed meanwhile are later than the snapshot.
	admits := func(i int32) bool { return int(i) < len(rows) && sieve.Admits(ranks, int(i)) }
	for some := range slices.Chunk(cells, chainsAbreast) {
		x.walk(r, some, admits)
	}
	r.addLongRows(cells)
}
