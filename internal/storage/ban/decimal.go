package ban

import (
	"context"
	"maps"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Converted returns what a collection with one type of key needs beside some records. For strings, a record of the
// integer 7 gives one of "7". For integers it is the other way round, within the limit of decimalKey.
func Converted(t schema.Type, records []Record) (converted []Record) {
	for _, r := range records {
		if key, ok := r.Key.convertedTo(t); ok {
			r.Key = DigestOf(key)
			converted = append(converted, r)
		}
	}
	return converted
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

// Converted applies the function of that name to a source.
func (s Source) Converted(t schema.Type) Source {
	return func(ctx context.Context, visit func([]Record) error) error {
		return s(ctx, func(records []Record) error { return visit(Converted(t, records)) })
	}
}

// Inconvertible counts the bans in force that Converted cannot be relied on to turn into bans of another type of key.
// Those are the bans of 0 or "", and of any string that is not an integer's banned text. Unless the keys are known to
// have had the other type, the digest that 0 shares with "" is taken for the integer's.
func (s Source) Inconvertible(ctx context.Context, to schema.Type, fromOther bool) (int, error) {
	type ban struct {
		key Digest
		id  ID
	}
	inexact, texts := map[ban]bool{}, map[ban]bool{}
	err := s.InForce()(ctx, func(records []Record) error {
		for _, r := range records {
			key, isInteger := r.Key.IntKey()
			switch {
			case isInteger && key.Int == 0:
				if to == schema.String || fromOther {
					inexact[ban{r.Key, r.ID}] = true
				}
			case to == schema.String:
			case isInteger:
				texts[ban{DigestOf(decimalOf(key.Int)), r.ID}] = true
			default:
				inexact[ban{r.Key, r.ID}] = true
			}
		}
		return nil
	})
	maps.DeleteFunc(inexact, func(b ban, _ bool) bool { return texts[b] })
	return len(inexact), err
}
