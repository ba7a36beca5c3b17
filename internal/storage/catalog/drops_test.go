package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestAForgottenDropLeavesALowWaterMark(t *testing.T) {
	ledger := NewLedger(blob.NewMemory())
	for i := range maxDrops + 5 {
		if _, err := ledger.Update(t.Context(), func(c *Catalog) error { c.RecordDrop(fmt.Sprint(i), 7); return nil }); err != nil {
			t.Fatal(err)
		}
	}
	c, err := ledger.Latest(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if got := c.DropsOf("0"); len(c.Drops) != maxDrops || !slices.Equal(got, []Drop{{Version: 5}}) {
		t.Errorf("the catalog lists %d drops, and says of the first name: %v", len(c.Drops), got)
	}
}

func TestFormerKeys(t *testing.T) {
	keyed := func(key string) *Collection {
		def := &Collection{Name: "c"}
		def.Schema.Key.Name = key
		return def
	}
	var c Catalog
	for _, key := range []string{"id", "sku", "id", "listing"} {
		c.Collections = []*Collection{keyed(key)}
		c.RecordDrop("c", 0)
		c.Collections = nil
		c.RecordDrop("c", 0) // A drop that finds nothing must not replace the record of the key.
	}
	if got := fmt.Sprint(c.FormerKeys(keyed("listing"))); got != "[sku id]" {
		t.Errorf("the former keys are %s", got)
	}
}

func TestDropsOfPartitionsAreKeptByName(t *testing.T) {
	c := Collection{LastRemovals: map[Removal]Drop{}}
	for version := uint64(1); version <= maxPartitionDrops+5; version++ {
		name := fmt.Sprint("p", version)
		if got := c.DropsOfPartition(name); version <= maxPartitionDrops && got != nil {
			t.Fatalf("%s was never dropped, but has the drops %v", name, got)
		}
		c.RecordPartitionDrop(name)
		c.LastRemovals[PartitionDrop.Of(name)] = Drop{Version: version}
	}
	got := slices.Concat(c.DropsOfPartition("p1"), c.DropsOfPartition("p6"))
	if len(c.LastRemovals) != maxPartitionDrops+1 || !slices.Equal(got, []Drop{{Version: 5}, {Name: "p6", Version: 6}}) {
		t.Errorf("the definition has %d records, and says of a forgotten name and a kept one: %v", len(c.LastRemovals), got)
	}
}
