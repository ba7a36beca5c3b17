package workload

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestFileSuppliesRowsThenBlursThem(t *testing.T) {
	var fvecs []byte
	idx := []byte{0, 0, 8, 3, 0, 0, 0, 10, 0, 0, 0, 1, 0, 0, 0, 2}
	for i := range 10 {
		fvecs, _ = binary.Append(append(fvecs, 2, 0, 0, 0), binary.LittleEndian, []float32{float32(i), 100})
		idx = append(idx, byte(i), 100)
	}
	for name, raw := range map[string][]byte{"fvecs": fvecs, "idx": idx} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, raw, 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := Open(path, 1)
		if err != nil {
			t.Fatal(err)
		}
		if row := s.AppendRow(nil, 3); !slices.Equal(row, []float32{3, 100}) || slices.Equal(row, s.AppendRow(nil, 12)) {
			t.Errorf("%s: row 3 is %v, and its second use %v", name, row, s.AppendRow(nil, 12))
		}
		if slices.Equal(s.AppendQuery(nil, 0, 0), s.AppendQuery(nil, 1, 0)) {
			t.Errorf("%s: a query repeats", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{0, 0, 8, 3, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 1, 7})
	f.Fuzz(func(t *testing.T, raw []byte) {
		if vectors, dim, err := decode(raw); err == nil && (dim < 1 || len(vectors)%dim != 0) {
			t.Errorf("decoded %d floats of dimension %d", len(vectors), dim)
		}
	})
}
