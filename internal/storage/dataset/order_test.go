package dataset

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// listBoth returns the files of a folder in the order of each kind of import.
func listBoth(t *testing.T, names []string) (local, stored []string, localErr, storedErr error) {
	files, store := map[string]string{}, blob.NewMemory()
	for _, name := range names {
		files[name+".parquet"] = "x"
		if err := store.Put(t.Context(), StoreFolder+name+".parquet", []byte{1}); err != nil {
			t.Fatal(err)
		}
	}
	folder := folderOf(t, files)
	found, localErr := findFiles([]string{folder}, "")
	for _, f := range found {
		local = append(local, strings.TrimSuffix(strings.TrimPrefix(f.path, folder+string(filepath.Separator)), ".parquet"))
	}
	objects, storedErr := FindStored(t.Context(), store, []string{StoreFolder})
	for _, o := range objects {
		stored = append(stored, strings.TrimSuffix(strings.TrimPrefix(o.Name, StoreFolder), ".parquet"))
	}
	return local, stored, localErr, storedErr
}

func TestBothKindsOfImportReadPartsInOrder(t *testing.T) {
	for _, want := range [][]string{
		{"part-00000", "part-00001", "part-00010"},
		{"data_0", "data_1", "data_2", "data_10", "data_99999999999999999999", "data_100000000000000000000"},
		{"000000_0", "000000_1", "000001_0"},
		{"2027-01-10T00", "2027-01-10T01", "2027-01-11T00"},
		{"0/0", "0/1", "2/0", "10/0"},
		{"00000000", "00000009", "0000000a", "0000000f", "00000010", "0000001a", "000000a0", "00000100"},
		{"01012027", "02012027", "10012027"},
		{"part-01", "part-1", "part-2"},
		{"Shoes/a", "bags-old/a", "bags/a"},
		{"10" + strings.Repeat("a", 30) + "-2", "10" + strings.Repeat("a", 30) + "-10", "9" + strings.Repeat("a", 31) + "-0"},
	} {
		local, stored, localErr, storedErr := listBoth(t, want)
		if !slices.Equal(local, want) || !slices.Equal(stored, want) {
			t.Errorf("%q is read as %q (%v), and from a store as %q (%v)", want, local, localErr, stored, storedErr)
		}
	}
}

func TestASparkStreamsFolderIsRefused(t *testing.T) {
	_, _, localErr, storedErr := listBoth(t, []string{"part-0", "_spark_metadata/0"})
	for _, err := range []error{localErr, storedErr} {
		if err == nil || !strings.Contains(err.Error(), "never committed") {
			t.Errorf("the error is %v", err)
		}
	}
}

func TestTheFormerOrderHasPartZeroLastInEachFolder(t *testing.T) {
	folder := folderOf(t, map[string]string{"b/part-0.csv": "x", "b/part-1.csv": "x", "a/part-0.csv": "x", "a/part-2.csv": "x", "a/part-10.csv": "x"})
	d, err := Open([]string{filepath.Join(folder, "b"), filepath.Join(folder, "a")}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, f := range d.InFormerOrder().tables {
		got = append(got, strings.TrimPrefix(f.path, folder))
	}
	if want := []string{"/b/part-1.csv", "/b/part-0.csv", "/a/part-2.csv", "/a/part-10.csv", "/a/part-0.csv"}; !slices.Equal(got, want) {
		t.Errorf("the order is %q, want %q", got, want)
	}
}
