package backup

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func manifestAt(hour int, cluster string, id catalog.ID, sequence uint64) *Manifest {
	at := hlc.At(time.Date(2026, 1, 1, hour, 0, 0, 0, time.UTC))
	m := &Manifest{Version: version, Sequence: sequence}
	m.Snapshot = admin.Snapshot{Cluster: cluster, Collection: &catalog.Collection{ID: id, Name: "c"}, Time: at}
	m.Related = []Related{{Relative: m.subject(), Position: at}}
	return m
}

// withoutChecksum returns a manifest's text as the programs before checksums wrote it.
func withoutChecksum(t *testing.T, m *Manifest) []byte {
	m.Related[0].Root = ""
	text, err := json.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Replace(text, []byte(`"Checksum":"","Sequence":0,`), nil, 1)
}

func TestNoFlippedBitChangesAManifest(t *testing.T) {
	m := manifestAt(1, "x", 1, 1)
	text, err := m.marshal()
	if err != nil {
		t.Fatal(err)
	}
	if read, err := parseManifest(m.path(manifestFile), text); err != nil || !reflect.DeepEqual(read, m) {
		t.Fatalf("the manifest is read back as %+v: %v", read, err)
	}
	for bit := range 8 * len(text) {
		damaged := bytes.Clone(text)
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := parseManifest(m.path(manifestFile), damaged); err == nil {
			t.Fatalf("this manifest was accepted:\n%s", damaged)
		}
	}
}

func TestBackupsAreListedInTheOrderThatTheyWereMade(t *testing.T) {
	store := blob.NewMemory()
	// The clocks were ahead at first. The first two backups are from before sequences.
	made := []*Manifest{manifestAt(9, "x", 1, 0), manifestAt(8, "x", 2, 0), manifestAt(7, "x", 2, 1), manifestAt(6, "y", 1, 2)}
	for _, m := range made {
		var err error
		if m.Sequence == 0 {
			err = store.Put(t.Context(), m.path(manifestFile), withoutChecksum(t, m))
		} else {
			err = m.commit(t.Context(), store)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := store.Put(t.Context(), "c/cut/"+manifestFile, []byte(`{"Version": 2, "Ch`)); err != nil {
		t.Fatal(err)
	}
	listed, unreadable, err := List(t.Context(), store, "c")
	if err != nil || len(listed) != len(made) || len(unreadable) != 1 || unreadable["cut"] == nil {
		t.Fatalf("%d backups can be read, and these cannot: %v: %v", len(listed), unreadable, err)
	}
	for i, m := range listed {
		if m.Name() != made[i].Name() {
			t.Errorf("backup %d is %s, and should be %s", i, m.Name(), made[i].Name())
		}
	}
}

func TestABackupWithADamagedPartGetsNoManifest(t *testing.T) {
	store, m := blob.NewMemory(), manifestAt(1, "x", 1, 1)
	if err := m.put(t.Context(), store, &m.Parts, "rows-%d", []byte("rows")); err != nil {
		t.Fatal(err)
	}
	m.Parts[0].SHA256[0]++
	err := m.commit(t.Context(), store)
	if listed, _, _ := List(t.Context(), store, "c"); err == nil || len(listed) > 0 {
		t.Fatalf("there are %d backups: %v", len(listed), err)
	}
}
