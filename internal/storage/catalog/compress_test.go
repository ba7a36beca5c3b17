package catalog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// addWide adds a collection with 100 fields, whose names no other has.
func addWide(c *Catalog) error {
	var declared strings.Builder
	for i := range 100 {
		fmt.Fprintf(&declared, `{"fieldID":%d,"name":"shop%d_attribute%d","dataType":"VarChar","nullable":true},`, 100+i, c.Version, i)
	}
	c.Collections = append(c.Collections, &Collection{ID: ID(c.Version), Name: fmt.Sprint("c", c.Version), Declared: declared.String()})
	return nil
}

func TestManyCollectionsTakeFewTimesTheirDefinitions(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	var written *Catalog
	var err error
	for range PruneBlock - 1 { // Nothing can be pruned yet.
		written, err = NewLedger(store).Update(ctx, addWide)
		must(t, err)
	}
	read, err := NewLedger(store).Latest(ctx)
	must(t, err)
	var live, stored int64
	for _, def := range written.Collections {
		live += int64(len(def.Declared))
		if got := read.Get(def.ID); got == nil || got.Declared != def.Declared {
			t.Fatalf("collection %d was not read back as it was written", def.ID)
		}
	}
	objects, err := store.List(ctx, "catalog/")
	must(t, err)
	for _, object := range objects {
		stored += object.Size
	}
	t.Logf("definitions of %d bytes take %d in the store", live, stored)
	if stored > 10*live {
		t.Errorf("the store holds %d times the definitions", stored/live)
	}
}

func TestNoRecordIsCompressedBeforeTheUpgradeIsFinished(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	declared := strings.Repeat("x", compressFrom)
	_, err := NewLedger(store).Update(ctx, func(c *Catalog) error {
		c.ClusterVersion, c.Collections = compat.Fenced, []*Collection{{ID: 1, Declared: declared}}
		return nil
	})
	must(t, err)
	data, err := store.Get(ctx, object("records", 1))
	must(t, err)
	if !bytes.Contains(data, []byte(declared)) {
		t.Error("the previous release could not read the record")
	}
}

func TestAnOlderProgramRefusesACompressedRecordByItsFormat(t *testing.T) {
	c := Catalog{ClusterVersion: compat.Attributed, Collections: []*Collection{{ID: 1, Declared: strings.Repeat("x", compressFrom)}}}
	data, err := c.encode()
	must(t, err)
	var head envelope
	must(t, json.Unmarshal(data, &head))
	if head.Zstd == nil || head.Format <= 2 {
		t.Errorf("the record has format %d, and %d compressed bytes", head.Format, len(head.Zstd))
	}
	if _, err := decode(1, fmt.Appendf(nil, `{"Format": %d, "ClusterVersion": %d}`, head.Format, head.ClusterVersion)); err == nil {
		t.Error("an empty envelope was read as a catalog with no collections")
	}
}
