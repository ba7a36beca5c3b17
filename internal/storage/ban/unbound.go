package ban

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Unbound returns the keys whose bans in s would not bind the same number or text in a collection with some type of key.
// It leaves out those that the collection has banned already, in either form. From is the type of the source's keys, or zero
// if that is not known. The digest that 0 shares with "" is then taken for the integer's.
func (s Source) Unbound(ctx context.Context, from, to schema.Type, target Source) (map[Digest]bool, error) {
	unbound := map[Digest]bool{}
	if from == to {
		return unbound, nil
	}
	err := s.InForce()(ctx, func(records []Record) error {
		for _, r := range records {
			if !r.Key.binds(from, to) {
				unbound[r.Key] = true
			}
		}
		return nil
	})
	if err != nil || len(unbound) == 0 {
		return unbound, err
	}
	zero, zeroText := DigestOf(schema.Key{}), DigestOf(decimalOf(0))
	err = Concat(target.InForce(), s.InForce().integers())(ctx, func(records []Record) error {
		for _, r := range records {
			if key, isInteger := r.Key.IntKey(); isInteger && key.Int != 0 {
				delete(unbound, DigestOf(decimalOf(key.Int)))
			}
			if r.Key == zeroText && to == schema.String {
				delete(unbound, zero)
			}
			if r.Key != zero || from != schema.Int64 { // A ban of "" is no ban of "0".
				delete(unbound, r.Key)
			}
		}
		return nil
	})
	return unbound, err
}

// binds reports whether a ban of d, made under another type of key or an unknown one, binds the key that was meant.
func (d Digest) binds(from, to schema.Type) bool {
	key, isInteger := d.IntKey()
	switch {
	case isInteger && key.Int == 0:
		return to != schema.String && from != schema.String
	case isInteger || to == schema.String:
		return true
	}
	_, converted := d.decimalKey()
	return converted
}

// integers returns the records of integers other than 0.
func (s Source) integers() Source {
	return s.without(func(r Record) bool {
		key, isInteger := r.Key.IntKey()
		return !isInteger || key.Int == 0
	})
}

// WithoutBansOf leaves out the bans of some keys, and keeps their lifts.
func (s Source) WithoutBansOf(keys map[Digest]bool) Source {
	return s.without(func(r Record) bool { return !r.Lifted && keys[r.Key] })
}

func (s Source) without(unwanted func(Record) bool) Source {
	return func(ctx context.Context, visit func([]Record) error) error {
		return s(ctx, func(records []Record) error { return visit(slices.DeleteFunc(records, unwanted)) })
	}
}
