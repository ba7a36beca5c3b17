package catalog

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/schema"
)

func TestAutoIDsAreReservedAcrossTheCluster(t *testing.T) {
	ledger := NewLedger(blob.NewMemory())
	var highest int64
	reserve := func(def Collection) Collection {
		t.Helper()
		_, err := ledger.Update(t.Context(), func(c *Catalog) error {
			first, end := c.ReserveAutoIDs(&def)
			if first < highest || end <= first {
				t.Errorf("the block from %d to %d is not above %d", first, end, highest)
			}
			highest = end
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return def
	}
	backedUp := reserve(Collection{Schema: schema.Schema{AutoID: true}})
	reserve(backedUp) // by the original,
	reserve(backedUp) // and by a copy

	// An older program had given out the first 100 blocks of 2^32 in a collection that is imported here.
	highest = 101 << 32
	imported := reserve(Collection{Schema: backedUp.Schema, Notes: map[string]string{noteAutoIDs: "100 token"}})

	// In the cluster that a backup came from, the collection went on reserving blocks.
	ledger, highest = NewLedger(blob.NewMemory()), highest+1000*autoIDBlock
	imported.SkipForeignAutoIDs()
	reserve(imported)
}
