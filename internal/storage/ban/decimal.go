package ban

import (
	"context"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// ForKeyType returns records for a collection with one type of key. For strings, each record of the integer 7
// comes with one of "7". For integers it is the other way round, within the limit of decimalKey.
func ForKeyType(t schema.Type, records []Record) []Record {
	all := slices.Grow([]Record(nil), len(records))
	for _, r := range records {
		if key, ok := r.Key.convertedTo(t); ok {
			converted := r
			converted.Key = DigestOf(key)
			all = append(all, converted)
		}
		all = append(all, r)
	}
	return all
}

// convertedTo passes over the integer 0, whose digest is also that of the empty string.
func (d Digest) convertedTo(t schema.Type) (schema.Key, bool) {
	key, isInteger := d.IntKey()
	switch {
	case t == schema.String && isInteger:
		return decimalOf(key.Int), key.Int != 0
	case t != schema.String && !isInteger:
		return d.decimalKey()
	}
	return schema.Key{}, false
}

func decimalOf(n int64) schema.Key { return schema.Key{Str: strconv.FormatInt(n, 10)} }

// ForKeyType applies the function of that name to a source.
func (s Source) ForKeyType(t schema.Type) Source {
	return func(ctx context.Context, visit func([]Record) error) error {
		return s(ctx, func(records []Record) error { return visit(ForKeyType(t, records)) })
	}
}
