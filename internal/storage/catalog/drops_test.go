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
	for version := uint64(1); version <= maxNamedRecords+5; version++ {
		name := fmt.Sprint("p", version)
		if got := c.DropsOfPartition(name); version <= maxNamedRecords && got != nil {
			t.Fatalf("%s was never dropped, but has the drops %v", name, got)
		}
		c.RecordPartitionDrop(name)
		c.LastRemovals[PartitionDrop.Of(name)] = Drop{Version: version}
	}
	got := slices.Concat(c.DropsOfPartition("p1"), c.DropsOfPartition("p6"))
	if len(c.LastRemovals) != maxNamedRecords+1 || !slices.Equal(got, []Drop{{Version: 5}, {Name: "p6", Version: 6}}) {
		t.Errorf("the definition has %d records, and says of a forgotten name and a kept one: %v", len(c.LastRemovals), got)
	}
}

// Bug 643.
func TestATouchIsNeverTakenForOlderThanItIs(t *testing.T) {
	c := &Collection{ID: 1, ChangedIn: 2, LastRemovals: map[Removal]Drop{}}
	touch := func(parts ...string) uint64 {
		last := c.Touch(parts...)
		c.ChangedIn++
		for kind, record := range c.LastRemovals {
			if record.Version == 0 {
				c.LastRemovals[kind] = Drop{Version: c.ChangedIn}
			}
		}
		return last
	}
	if a, b, again := touch("a"), touch("b"), touch("a"); a != 2 || b != 2 || again != 3 {
		t.Errorf("a, b and a again were last set in %d, %d and %d", a, b, again)
	}
	var many []string
	for i := range 2 * maxNamedRecords {
		many = append(many, fmt.Sprint(i))
	}
	touch(many...)
	setIn := c.ChangedIn
	for _, part := range many {
		if last := touch(part); last < setIn || len(c.LastRemovals) > maxNamedRecords+1 {
			t.Fatalf("part %s, which was set in %d, is dated %d among %d records", part, setIn, last, len(c.LastRemovals))
		}
	}
}
