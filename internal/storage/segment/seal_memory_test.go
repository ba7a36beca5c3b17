package segment

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Bug 55. A row's slot is several times the size of a key, and a seal may have millions of deletes.
func TestASealReservesNoRowsForItsDeletes(t *testing.T) {
	c := &growing.Change{}
	for key := range int64(1000) {
		c.Deletes = append(c.Deletes, schema.Key{Int: key})
	}
	changed, rows, tags := netEffect([]*growing.Change{c})
	if len(changed) != 1000 || cap(rows) != 0 || cap(tags) != 0 {
		t.Errorf("1,000 deletes gave %d keys, with room for %d rows and %d tags", len(changed), cap(rows), cap(tags))
	}
}
