package paging

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxRefills bounds how often a search is made again for takedowns that raced it. After that it is left a few rows short.
const maxRefills = 3

// AgreeOnTakedowns takes out of every result the rows that a takedown after the snapshot hides by now. One that
// arrives while a hybrid search runs hides its row only from the later branches, and the row would be ranked by the others.
// It calls refill with the indexes of the results that have lost a row, for those to be replaced by new searches.
func (s *Searcher) AgreeOnTakedowns(ctx context.Context, results []read.Result, refill func(indexes []int) error) error {
	for refills := 0; ; refills++ {
		hidden, err := s.hiddenAmong(ctx, results)
		if err != nil || len(hidden) == 0 {
			return err
		}
		var short []int
		for i := range results {
			had := len(results[i].Hits)
			results[i].Hits = without(results[i].Hits, hidden)
			if len(results[i].Hits) < had {
				short = append(short, i)
			}
		}
		if refills == maxRefills {
			return nil
		}
		if err := refill(short); err != nil {
			return err
		}
	}
}

// hiddenAmong returns the keys of some results that a plain read no longer finds.
func (s *Searcher) hiddenAmong(ctx context.Context, results []read.Result) ([]schema.Key, error) {
	var keys, hidden []schema.Key
	for i := range results {
		keys = append(keys, keysOf(results[i].Hits)...)
	}
	slices.SortFunc(keys, schema.Key.Compare)
	for some := range slices.Chunk(slices.Compact(keys), read.MaxLimit) {
		found, err := s.hits(ctx, read.Scan((*filter.Expr)(nil).Among(s.Schema, some), len(some)), 0)
		if err != nil {
			return nil, err
		}
		shown := slices.SortedFunc(slices.Values(keysOf(found)), schema.Key.Compare)
		for _, key := range some {
			if _, ok := slices.BinarySearchFunc(shown, key, schema.Key.Compare); !ok {
				hidden = append(hidden, key)
			}
		}
	}
	return hidden, nil
}
