package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestWriteBackAcceptsAnyRangeAndChangesNothing(t *testing.T) {
	data := bytes.Repeat([]byte("tidewater"), 400_000)
	path := filepath.Join(t.TempDir(), "file")
	f, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.Write(data); err != nil {
		t.Fatal(err)
	}
	size := int64(len(data))
	for _, r := range [][2]int64{{0, 0}, {7, 9}, {5000, size}, {0, size}, {size, 0}} {
		if err := WriteBack(f, r[0], r[1]); err != nil {
			t.Errorf("from %d to %d: %v", r[0], r[1], err)
		}
	}
	got, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(got, data) {
		t.Errorf("the file changed, or cannot be read: %v", err)
	}
}

// A store must keep working where the system call is refused. A pipe stands in for such a file.
func TestWriteBackIsOptional(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	if err := WriteBack(w, 0, 8<<20); err != nil {
		t.Error(err)
	}
}
