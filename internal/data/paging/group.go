package paging

import (
	"bytes"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// maxSurplus bounds how many rows a round asks for, for each that it needs.
	maxSurplus = 16
	// maxGroupBytes bounds the groups' values, which later rounds send as a filter.
	maxGroupBytes = 8 << 20
)

// grouper holds the groups that a search has found so far.
type grouper struct {
	*Searcher
	*read.Grouping
	request read.Request // its Limit counts groups
	groups  []*group
	byKey   map[string]*group
	taken   map[schema.Key]bool
	bytes   int // of the groups' values
}

type group struct {
	value    schema.Value
	hits     []read.Hit
	complete bool // it has all the rows that it can have
}

// grouped searches for more rows than it needs, and groups them. If that gives too few groups, it searches again
// among the rows of other groups, so one seller's ten thousand look-alikes cost one more round.
func (s *Searcher) grouped(ctx context.Context, q read.Request, by *read.Grouping) ([]read.Hit, error) {
	g := grouper{Searcher: s, Grouping: by, request: q, byKey: map[string]*group{}, taken: map[schema.Key]bool{}}
	g.request.WantAttrs = true
	err := g.findGroups(ctx)
	if err == nil && by.Strict {
		err = g.fillGroups(ctx)
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(g.groups, func(a, b *group) int { return read.Compare(a.hits[0], b.hits[0]) })
	hits := make([]read.Hit, 0, len(g.taken))
	for _, group := range g.groups {
		key := read.GroupKey(group.value)
		for _, hit := range group.hits {
			hit.Values = key
			hits = append(hits, hit)
		}
	}
	return hits, nil
}

// findGroups searches until it has enough groups, or there are no more. Each round finds at least one.
func (g *grouper) findGroups(ctx context.Context) error {
	which := g.request.Filter
	for surplus := 2; ; surplus = min(2*surplus, maxSurplus) {
		known := len(g.groups)
		exhausted, err := g.round(ctx, which, (g.request.Limit-known)*(g.Size+surplus-1))
		if err != nil {
			return err
		}
		if exhausted {
			for _, group := range g.groups[known:] {
				group.complete = true
			}
		}
		if exhausted || len(g.groups) == g.request.Limit {
			return nil
		}
		if len(g.groups) == known {
			return errNoProgress
		}
		which = g.request.Filter.WithoutValues(g.Field, valuesOf(g.groups))
	}
}

var errNoProgress = failure.Unsupported.Errorf("grouping by values that a filter cannot name")

// fillGroups searches among the rows of the groups that are short. Each round fills at least one.
func (g *grouper) fillGroups(ctx context.Context) error {
	before := len(g.groups) + 1
	for surplus := 2; ; surplus = min(2*surplus, maxSurplus) {
		short := slices.DeleteFunc(slices.Clone(g.groups), func(group *group) bool { return group.complete })
		if len(short) == 0 {
			return nil
		}
		if len(short) == before {
			return errNoProgress
		}
		before = len(short)
		exhausted, err := g.round(ctx, g.request.Filter.WithValues(g.Field, valuesOf(short)), surplus*len(short)*g.Size)
		if err != nil || exhausted {
			return err
		}
	}
}

// round takes the best rows that pass a filter, and reports whether those were all of them.
func (g *grouper) round(ctx context.Context, which *filter.Expr, rows int) (exhausted bool, err error) {
	q := g.request
	q.Filter, q.Limit = which, min(rows, read.MaxLimit)
	hits, err := g.hits(ctx, q, g.Recall)
	for i := 0; i < len(hits) && err == nil; i++ {
		err = g.take(hits[i])
	}
	return len(hits) < q.Limit, err
}

func (g *grouper) take(hit read.Hit) error {
	group, err := g.groupFor(g.Field.Value(hit.Key, hit.Attrs))
	if group == nil || g.taken[hit.Key] {
		return err
	}
	at, _ := slices.BinarySearchFunc(group.hits, hit, read.Compare)
	if at < g.Size {
		hit.Attrs = bytes.Clone(hit.Attrs) // or it would keep its round's whole reply in memory
		g.taken[hit.Key] = true
		group.hits = slices.Insert(group.hits[:min(len(group.hits), g.Size-1)], at, hit)
		group.complete = len(group.hits) == g.Size
	}
	return nil
}

// groupFor returns the group of a value, or nil if it has none and there is no room for another.
func (g *grouper) groupFor(value schema.Value) (*group, error) {
	key := read.GroupKey(value)
	if found := g.byKey[key]; found != nil || len(g.groups) == g.request.Limit {
		return found, nil
	}
	g.bytes += len(key)
	switch {
	case value.Type == schema.JSON:
		return nil, failure.Invalid.Errorf("cannot group by a field in which a row has an array or an object")
	case g.bytes > maxGroupBytes:
		return nil, failure.TooLarge.Errorf("the groups' values take over %d MiB; ask for fewer groups, or use a shorter field", maxGroupBytes>>20)
	}
	value.Bytes = bytes.Clone(value.Bytes)
	added := &group{value: value}
	g.groups, g.byKey[key] = append(g.groups, added), added
	return added, nil
}

func valuesOf(groups []*group) []schema.Value {
	values := make([]schema.Value, len(groups))
	for i, group := range groups {
		values[i] = group.value
	}
	return values
}
