package ban

import (
	"math/rand/v2"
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
