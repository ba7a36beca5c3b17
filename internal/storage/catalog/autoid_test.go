package catalog

import (
	"fmt"
	"math"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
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

// Bug 215. Two young clusters count from about the same ID.
func TestAnImportedCollectionGivesOutNoKeyOfItsFile(t *testing.T) {
	const start = 3 << noteShift
	exported := Collection{Schema: schema.Schema{AutoID: true}}
	origin := Catalog{NextAutoID: start}
	_, noted := origin.ReserveAutoIDs(&exported)
	spare, _ := origin.ReserveSpareAutoIDs(&exported)
	for name, c := range map[string]struct {
		key  schema.Key
		want int64
	}{
		"a noted block":          {schema.Key{Int: start}, noted},
		"a spare block":          {schema.Key{Int: spare + 5}, spare + 6},
		"a string":               {schema.Key{Str: fmt.Sprint(spare + 5)}, spare + 6},
		"a client's distant key": {schema.Key{Int: math.MaxInt64}, noted},
	} {
		imported := exported.ImportedAt(1)
		scan := func(visit func(schema.Key)) error {
			visit(c.key)
			return nil
		}
		err := imported.SkipImportedKeys(scan)
		other := Catalog{NextAutoID: start}
		if first, _ := other.ReserveSpareAutoIDs(&imported); err != nil || first != c.want {
			t.Errorf("with %s in the file, the IDs begin at %d, and should at %d: %v", name, first, c.want, err)
		}
		unrelated := exported
		unrelated.setNote(NoteCreated, "7")
		if may, _ := imported.MayImport(&unrelated, scan); may {
			t.Errorf("with %s in the file, another collection's export could replace its rows", name)
		}
		if may, _ := imported.MayImport(&exported, scan); !may {
			t.Errorf("with %s in the file, the import could not be resumed", name)
		}
	}
}

func TestTwoImportsByAnOlderProgramDoNotTakeEachOthersRows(t *testing.T) {
	exported := Collection{Notes: map[string]string{NoteCreated: "5"}}
	one, other := exported.ImportedAt(1), exported.ImportedAt(2)
	resumes, _ := one.MayImport(&exported, nil)
	mixes, _ := one.MayImport(&other, nil)
	if !resumes || mixes {
		t.Errorf("it may take its own file again: %v, and the other's export: %v", resumes, mixes)
	}
}
