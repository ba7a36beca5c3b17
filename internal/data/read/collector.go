package read

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Collector says what a read makes of its rows: the best few of them, aggregates over all of them,
// or both. It is plain data, so that it travels with the request. Each part of the rows is given
// to a Partial, and Merge joins their results.
//
// A query node does not know which of its rows have changed since they were sealed. Merge takes
// those out of its hits afterwards, so the parts are asked for more than is wanted.
type Collector struct {
	// Limit is how many rows to keep: the first in the order of Compare. It may be zero.
	Limit int
	// Count asks for the number of rows.
	Count bool
	// Order, if set, sorts the rows of a source that does not rank them.
	Order *Order
	// Facets, if set, asks for buckets.
	Facets *Facets
	// After, if set, leaves out the rows of an exact search up to a cursor.
	After *Cursor
}

// Aggregates reports whether the result depends on rows that it does not list. A source must then offer
// every row, and stale rows cannot be taken out afterwards, so the request's Visibility must hide them all.
func (c Collector) Aggregates() bool { return c.Count || c.Facets != nil }

// FirstAsk returns what each part is first asked for. A few spare rows are nearly always enough.
func (c Collector) FirstAsk() Collector {
	if c.Limit > 0 {
		c.Limit += 2 + c.Limit/8
	}
	return c
}

// nextAsk returns what to ask for after an ask has left too few rows visible. It expects the
// same share to be hidden again, with a quarter to spare, and a few dozen more because a small
// limit says little about that share. Each row may cost a disk read, so it asks for no more.
func (c Collector) nextAsk(asked Collector, visible int) Collector {
	needed := asked.Limit * c.Limit / max(visible, 1)
	asked.Limit = min(needed+needed/4+32, 4*asked.Limit, 2*max(c.Limit, MaxLimit))
	return asked
}

// Reach returns the distance beyond which no row can be merged with some results that were asked
// for c, because one of them was cut short there. The remaining parts need look no farther.
func (c Collector) Reach(results []Result) float32 {
	reach := float32(math.Inf(1))
	for _, result := range results {
		if n := len(result.Hits); n > 0 && n == c.Limit {
			reach = min(reach, result.Hits[n-1].Reach())
		}
	}
	return reach
}

// Merged is the outcome of a merge.
type Merged struct {
	Result
	// More says that so much of some part was hidden that a row beyond its end might belong in the
	// result. The result must then be discarded, and every part asked again, for Next.
	More bool
	Next Collector
	// Duplicates counts the rows that were found twice, and listed once.
	Duplicates int
}

// Merge joins the results of parts that were each asked for the same. It leaves out the hits that hides
// names, and calls it only for those that it would otherwise return. It may reorder the parts' hits.
func (c Collector) Merge(asked Collector, parts []Result, hides func(part int, key schema.Key) bool) Merged {
	var out Merged
	lists, offered := make([][]Hit, 0, 16), 0
	for _, part := range parts {
		out.Count += part.Count
		out.Terms.Add(part.Terms)
		lists = append(lists, part.Hits)
		offered += len(part.Hits)
	}
	if c.Facets != nil {
		out.Buckets = mergeBuckets(parts)
	}
	ScoreCopiesAlike(lists...)
	out.Hits = make([]Hit, 0, min(c.Limit, offered))
	var listed keySet
	for len(out.Hits) < c.Limit {
		hit, from := TakeBest(lists)
		switch {
		case from < 0:
			return out
		case hides(from, hit.Key):
		case listed.has(out.Hits, &hit):
			out.Duplicates++
		default:
			out.Hits = append(out.Hits, hit)
		}
		cutShort := len(lists[from]) == 0 && len(parts[from].Hits) >= asked.Limit
		if cutShort && len(out.Hits) < c.Limit {
			out.More, out.Next = true, c.nextAsk(asked, len(out.Hits))
			return out
		}
	}
	return out
}

// TakeBest is one step of a k-way merge. It removes the first hit from some sorted lists, and
// returns it with the position of its list. That is -1 if they are all empty.
func TakeBest(lists [][]Hit) (hit Hit, from int) {
	from = -1
	for i, list := range lists {
		if len(list) > 0 && (from < 0 || list[0].compare(&lists[from][0]) < 0) {
			from = i
		}
	}
	if from >= 0 {
		hit, lists[from] = lists[from][0], lists[from][1:]
	}
	return hit, from
}

// keySet finds keys in a list of distinct hits that only grows. It allocates nothing while the list is short.
type keySet map[schema.Key]struct{}

// has reports whether some hits, which are in order, have the key of the one that would follow them.
func (s *keySet) has(hits []Hit, next *Hit) bool {
	const short = 32
	key := next.Key
	if len(hits) <= short {
		for i := range hits {
			if hits[i].Key == key {
				return true
			}
		}
		return false
	}
	if hits[0].Distance == 0 && next.Distance == 0 && hits[0].Values == next.Values { // so they are in the order of their keys
		return hits[len(hits)-1].Key == key
	}
	if *s == nil {
		*s = make(keySet, cap(hits))
	}
	for _, hit := range hits[len(*s):] {
		(*s)[hit.Key] = struct{}{}
	}
	_, has := (*s)[key]
	return has
}
