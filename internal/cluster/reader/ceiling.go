package reader

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Every node that a search visits finds its own best rows, up to the whole limit, though only
// one limit of them is wanted in all. Each such row costs a few reranks, and a disk read if the
// vectors are wide. So a search whose rows are costly first asks only the node with the likeliest
// cells. The distance of that node's last row then goes to the other nodes as a ceiling, and they
// do little more than scan. This takes a second round trip, but no more messages, and the answer
// is the same. journal/search/wide-searches.md has the measurements.

// ceilingFrom is the limit, times the vector.Breadth, from which the saving outweighs the round trip.
const ceilingFrom = 64

// wantsCeiling reports whether a request should wait for a ceiling from its likeliest node. Under
// a filter, the nearest cells may have no rows that pass, so no node is known to be the likeliest.
func wantsCeiling(q *read.Request) bool {
	return q.Filter == nil && !q.MaxDistance.Set && q.Limit*vector.Breadth(len(q.Vector)) >= ceilingFrom
}

// likeliestFirst moves the assignment with the likeliest cells to the front.
func likeliestFirst(assignments []fanout.Assignment) {
	likeliest := slices.MaxFunc(assignments, func(a, b fanout.Assignment) int { return cmp.Compare(a.Benefit(), b.Benefit()) })
	at := slices.IndexFunc(assignments, func(other fanout.Assignment) bool { return other.Peer == likeliest.Peer })
	assignments[0], assignments[at] = assignments[at], assignments[0]
}

// ceilingOf returns a distance within which some results have limit rows, if one of them does.
func ceilingOf(results []read.Result, limit int) (ceiling read.Bound) {
	for _, result := range results {
		if len(result.Hits) < limit {
			continue
		}
		last := result.Hits[limit-1].Reach()
		if !ceiling.Set || last < ceiling.Distance {
			ceiling = read.Bound{Set: true, Distance: last}
		}
	}
	return ceiling
}
