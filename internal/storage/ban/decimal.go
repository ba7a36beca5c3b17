package ban

import (
	"context"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// WithDecimals returns records for a collection whose keys are strings: with each one of the integer 7 comes one of "7".
// It passes over 0, whose digest is also that of the empty string.
func WithDecimals(records []Record) []Record {
	all := slices.Grow([]Record(nil), len(records))
	for _, r := range records {
		if key, ok := r.Key.IntKey(); ok && key.Int != 0 {
			decimal := r
			decimal.Key = DigestOf(schema.Key{Str: strconv.FormatInt(key.Int, 10)})
			all = append(all, decimal)
		}
		all = append(all, r)
	}
	return all
}

// WithDecimals applies the function of that name to a source.
func (s Source) WithDecimals() Source {
	return func(ctx context.Context, visit func([]Record) error) error {
		return s(ctx, func(records []Record) error { return visit(WithDecimals(records)) })
	}
}
