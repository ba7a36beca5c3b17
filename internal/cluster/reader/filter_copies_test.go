package reader

import (
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestCopiesOfALargeFilterAreChargedAndLimited(t *testing.T) {
	s := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.String}}
	v := &view.View{Regions: []view.Region{{Owners: []transport.Addr{"a", "b"}}, {Owners: []transport.Addr{"b", "c"}}}}
	for _, c := range []struct{ size, atOnce, chargedMiB int }{{100, 8, 0}, {256 << 10, 8, 8}, {10 << 20, 1, 40}} {
		e, err := filter.Parse(`id > "`+strings.Repeat("x", c.size)+`"`, s, nil)
		if err != nil {
			t.Fatal(err)
		}
		atOnce, bytes := filterCopies(v, slices.Repeat([]read.Request{{Filter: e}}, 64))
		if atOnce != c.atOnce || int(bytes>>20) != c.chargedMiB {
			t.Errorf("a filter of %d bytes runs %d at once, and is charged %d bytes", c.size, atOnce, bytes)
		}
	}
}
