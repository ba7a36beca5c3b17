package ban

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 424.
func TestABanOfDecimalTextBindsItsIntegerUntilItIsLifted(t *testing.T) {
	order, random := Order{ID: 1}, rand.New(rand.NewPCG(1, 2))
	for limit := int64(10); limit <= 1e11; limit *= 10 {
		for range 200 {
			for _, number := range []int64{random.Int64N(limit), -random.Int64N(limit / 10)} {
				var set Set
				records := order.Records([]schema.Key{decimalOf(number)})
				for _, lifted := range []bool{false, true} {
					records[0].Lifted = lifted
					set.Add(Converted(schema.Int64, records)...)
					if (Union{&set}).Banned(schema.Key{Int: number}) == lifted {
						t.Fatalf("%d does not follow the ban of its text (lifted: %t)", number, lifted)
					}
				}
			}
		}
	}
	for _, text := range []string{"007", "+7", "7.0", " 7", "-0", "sku-7"} {
		if len(Converted(schema.Int64, order.Records([]schema.Key{{Str: text}}))) != 0 {
			t.Errorf("a ban of %q binds an integer", text)
		}
	}
}

func BenchmarkDigestOfNoNumber(b *testing.B) {
	d := DigestOf(schema.Key{Str: "sku-7"})
	for b.Loop() {
		d.decimalKey()
	}
}

// Bug 424.
func TestOnlyTheBansOfIntegersOtherThanZeroConvertExactly(t *testing.T) {
	ban := func(keys ...schema.Key) []Record { return (&Order{ID: 1}).Records(keys) }
	seven, text, zero := schema.Key{Int: 7}, schema.Key{Str: "7"}, schema.Key{}
	for name, c := range map[string]struct {
		records   []Record
		to        schema.Type
		fromOther bool
		want      int
	}{
		"an integer":             {ban(seven), schema.String, true, 0},
		"zero":                   {ban(seven, zero), schema.String, true, 1},
		"strings":                {ban(text, schema.Key{Str: "sku"}), schema.Int64, true, 2},
		"the empty string":       {ban(zero), schema.Int64, true, 1},
		"zero of unknown origin": {ban(zero), schema.Int64, false, 0},
		"there and back":         {ban(seven, text), schema.Int64, true, 0},
		"lifted":                 {append(ban(text), Record{Key: DigestOf(text), ID: 1, Lifted: true}), schema.Int64, true, 0},
	} {
		source := Source(func(_ context.Context, visit func([]Record) error) error { return visit(slices.Clone(c.records)) })
		got, err := source.Inconvertible(t.Context(), c.to, c.fromOther)
		if got != c.want || err != nil {
			t.Errorf("%s: %d, not %d: %v", name, got, c.want, err)
		}
	}
}
