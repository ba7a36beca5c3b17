package sealed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestAnIteratorsPagesAreRightAsRegionsAreSortedAndGrow(t *testing.T) {
	const rows, perRegion, pageRows = 12_000, 3000, 150
	for keyType, filters := range map[schema.Type][]string{schema.Int64: {"", "id % 3 == 0", "id % 50 == 0"}, schema.String: {"", `id like "%7%"`}} {
		s := &schema.Schema{Key: schema.Field{Name: "id", Type: keyType, MaxLength: 32}, Dim: 2}
		var keys []schema.Key
		for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(rows) {
			key := schema.Key{Int: int64(n)}
			if keyType == schema.String {
				key = schema.Key{Str: fmt.Sprint(n)}
			}
			keys = append(keys, key)
		}
		for _, source := range filters {
			which, err := filter.Parse(source, s, nil)
			must(t, err)
			snapshot, regions := loadKeys(t, s, keys, perRegion)
			rest, pages := which, 0
			for ; ; pages++ {
				// Each page sees a version of each region that has more rows than was sorted, or fewer.
				var want []schema.Key
				for i, asked := range regions {
					p, n := snapshot.byID[asked.ID], perRegion-(pages+i)%3*101
					p.columns.rows, p.live = uint32(n), bitmap{}.copyFor(uint32(n))
					for row, key := range keys[i*perRegion:][:n] {
						if row%7 != 0 {
							p.live.add(uint32(row))
							want = append(want, key)
						}
					}
				}
				want = slices.DeleteFunc(want, func(key schema.Key) bool { return !rest.Match(key, nil) })
				slices.SortFunc(want, schema.Key.Compare)
				want = want[:min(len(want), pageRows)]
				result, err := (&Reader{Patient: true}).Read(t.Context(), snapshot, &protocol.ReadSealed{Regions: regions, Request: read.Scan(rest, pageRows)})
				must(t, err)
				if !slices.EqualFunc(result.Hits, want, func(hit read.Hit, key schema.Key) bool { return hit.Key == key }) {
					t.Fatalf("%q: page %d has %d rows, which are not the %d lowest", source, pages, len(result.Hits), len(want))
				}
				if len(want) == 0 {
					break
				}
				rest = which.After(s, want[len(want)-1])
			}
			if sorted := snapshot.parts[0].region.byKey.order.Load() != nil; sorted != (pages >= scansBeforeSorting) {
				t.Errorf("%q: after %d pages, whether a region is sorted is %v", source, pages, sorted)
			}
		}
	}
}
