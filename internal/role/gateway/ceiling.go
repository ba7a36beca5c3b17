package gateway

import (
	"cmp"
	"context"
	"slices"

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

// askLikeliestFirst is like ask, but it asks one node before the others. The scatter must have
// been made for request, by a search.
func (s *scatter) askLikeliestFirst(ctx context.Context, request read.Request, parts []part) ([]read.Result, error) {
	shares, ok := cover(parts, nil, s.thrifty)
	if !ok {
		return nil, errNoOwner
	}
	s.shares = shares
	if len(shares) < 2 {
		return decodeResults(s.call(ctx, shares, nil))
	}
	likeliest := slices.MaxFunc(shares, func(a, b share) int { return cmp.Compare(a.worth(), b.worth()) })
	at := slices.IndexFunc(shares, func(other share) bool { return other.peer == likeliest.peer })
	shares[0], shares[at] = shares[at], shares[0]
	first, err := decodeResults(s.call(ctx, shares[:1], nil))
	if err != nil {
		return nil, err
	}

	// A hedge of the first call may still be encoding its request, so the others get a scatter of their own.
	request.MaxDistance = ceilingOf(first, request.Limit)
	rest := s.asker.scatter(request, s.pace)
	rest.thrifty = s.thrifty
	others, err := decodeResults(rest.call(ctx, shares[1:], nil))
	return append(first, others...), err
}

// worth returns the sum of cellWorth over the cells of a share.
func (s share) worth() (sum float32) {
	for i := range s.parts {
		sum += s.parts[i].worth
	}
	return sum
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
