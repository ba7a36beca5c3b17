package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/read"
)

// A sealed row does not count if its key has changed since. The query nodes have the rows and
// the gateway has the changes, so a count sends whichever are fewer to the other side.

// minChangesToList is the fewest unsealed changes for which a count lists the sealed rows.
// Fewer cost the query nodes little to look up.
const minChangesToList = 4 * read.MaxLimit

// count answers a Count.
func (s *search) count(ctx context.Context) (read.Result, error) {
	if s.mask.size() >= minChangesToList && s.view.StoredRows() < read.MaxLimit {
		result, complete, err := s.countByListing(ctx)
		if complete || err != nil {
			return result, err
		}
	}
	sealed, grown := s.mask.all()
	found, err := s.ask(ctx, 0, sealed, grown)
	return read.Result{Count: found.count()}, err
}

// countByListing fetches the keys of the sealed rows that match, and counts those that the mask lets through.
func (s *search) countByListing(ctx context.Context) (result read.Result, complete bool, err error) {
	list := s.request
	list.Mode, list.Limit, list.WantAttrs, list.WantVector = read.Scan, read.MaxLimit, false, false
	sealed, err := s.askSealed(ctx, list)
	if errors.Is(err, failure.TooLarge) { // The keys are very long.
		return result, false, nil
	}
	if err != nil || slices.ContainsFunc(sealed.results, func(r read.Result) bool { return len(r.Hits) == list.Limit }) {
		return result, false, err
	}
	for _, part := range sealed.results {
		for _, hit := range part.Hits {
			if !s.mask.hides(hit.Key, true) {
				result.Count++
			}
		}
	}
	request := s.request
	request.Exclude = s.mask.hiddenGrown()
	var found findings
	found.grown, err = s.askGrowing(ctx, &request, nil, found.reach(), s.pace())
	result.Count += found.count()
	return result, true, err
}
