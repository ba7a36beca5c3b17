package segment

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/panics"
)

// Ahead hides an object store's latency. It passes each item to use, in order
// and from the caller's goroutine, with what fetch returned for it. Up to width
// items are being fetched or used at a time. It stops at use's first error.
func Ahead[Item, Fetched any](ctx context.Context, items []Item, width int,
	fetch func(context.Context, Item) (Fetched, error), use func(Item, Fetched, error) error,
) error {
	if len(items) == 1 {
		fetched, err := fetch(ctx, items[0])
		return use(items[0], fetched, err)
	}
	type result struct {
		fetched Fetched
		err     error
	}
	var fetchers panics.Group
	defer func() { _ = fetchers.Wait() }() // which panics if a fetch did
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var results []chan result
	for i, item := range items {
		for _, next := range items[len(results):min(i+width, len(items))] {
			done := make(chan result, 1)
			results = append(results, done)
			fetchers.Go(func() error {
				defer close(done)
				fetched, err := fetch(ctx, next)
				done <- result{fetched, err}
				return nil
			})
		}
		r, returned := <-results[i]
		if !returned {
			break
		}
		if err := use(item, r.fetched, r.err); err != nil {
			return err
		}
	}
	return nil
}
