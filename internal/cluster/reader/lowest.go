package reader

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Where listings expire oldest first, the lowest keys are the very ones being deleted. The mask then
// hides thousands of the rows at the head of a scan, and more with every millisecond. So a short scan
// whose first round falls short asks for many keys alone, and then reads the rest of the rows that it chose.

// keysOnlyAsk is how many keys each node is then asked for. Deleting the oldest 4,000 rows
// a second hides about a thousand on each of twelve nodes.
const keysOnlyAsk = 4096

// gainsFromKeysOnly reports whether the request is a scan whose later rounds should ask for keys alone.
func (s *search) gainsFromKeysOnly() bool {
	return !s.request.Ranked() && s.request.Order == nil && !byKey(s.request.Filter) && 2*s.request.Limit <= keysOnlyAsk
}

// manyOwners is the fewest query nodes for which a second round costs less than a whole page of vectors from each.
// See journal/performance/import-and-iterators.md.
const manyOwners = 6

// beginsWithKeysOnly reports whether even the first round should ask for keys alone. Each node returns up to
// the limit of rows, so with many nodes nearly all of the vectors would be read and sent in vain.
func (s *search) beginsWithKeysOnly() bool {
	if !s.wantsManyVectors() || !s.gainsFromKeysOnly() || s.request.Aggregates() || s.replica.Local() == nil {
		return false
	}
	return len(s.view.Owners()) >= manyOwners
}

// fillRows gives attributes and vectors to those hits that came from the sealed side without them.
// It does not consult the mask again: the hits passed it after the read arrived, which is enough.
func (s *search) fillRows(ctx context.Context, hits []read.Hit) error {
	if !s.request.WantAttrs && !s.request.WantVector {
		return nil
	}
	var keys []schema.Key
	mask := s.mask()
	for _, hit := range hits {
		if !mask.Changed(hit.Key) {
			keys = append(keys, hit.Key)
		}
	}
	// If the mirrors have been trimmed meanwhile, growing rows may have been taken for sealed ones.
	if err := mask.Intact(); err != nil || len(keys) == 0 {
		return err
	}
	request := s.request
	request.Filter, request.Collector = request.Filter.Among(s.view.Schema, keys), read.Collector{Limit: len(keys)}
	found, err := s.askSealed(ctx, request)
	if err != nil {
		return err
	}
	filled := 0
	for _, result := range found.results {
		for _, hit := range result.Hits {
			i, ok := slices.BinarySearchFunc(hits, hit, read.Compare)
			if ok {
				hits[i], filled = hit, filled+1
			}
		}
	}
	if filled != len(keys) {
		return failure.NotServed.Errorf("the view has %d of the %d rows that it listed", filled, len(keys))
	}
	return nil
}
