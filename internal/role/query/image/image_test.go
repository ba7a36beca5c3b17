package image

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

var (
	testHeader = Header{File: "base", Dim: 2, Metric: vector.IP}
	testRows   = []Row{
		{Key: schema.Key{Int: -3}, Attrs: []byte("a"), Fingerprint: 7, Origin: 1<<63 | 64, Cell: 1, Codes: []byte{1, 2}},
		{Key: schema.Key{Str: "k"}, Attrs: []byte("bc"), Fingerprint: 8, Origin: 5, Codes: []byte{3, 4}},
	}
)

func appendRows(w *Writer, rows ...Row) {
	var b Block
	b.Reset(9, true)
	for _, row := range rows {
		b.Add(row)
	}
	w.Append(&b)
	w.Flush()
}

// testImage returns an image with a block of both rows, and a block of the first.
func testImage(t testing.TB) (path string, data []byte) {
	path = filepath.Join(t.TempDir(), "image")
	w := Create(path, testHeader, rabitq.Centroids{Rotated: []float32{1, 2}, Checksum: 3})
	appendRows(w, testRows...)
	appendRows(w, testRows[0])
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, data
}

func rowsOf(data []byte) (rows []Row) {
	m, err := Parse(data)
	if err != nil {
		return nil
	}
	for i := range m.Blocks {
		_ = m.Blocks[i].Visit(func(row *Row) { rows = append(rows, *row) })
	}
	return rows
}

func TestAResumedImageHasTheKeptBlocksAndTheNewOnes(t *testing.T) {
	path, data := testImage(t)
	m, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	m.Blocks = m.Blocks[:1]
	w, err := m.Resume(path)
	if err != nil {
		t.Fatal(err)
	}
	appendRows(w, testRows[1])
	data, _ = os.ReadFile(path)
	if got := rowsOf(data); !reflect.DeepEqual(got, []Row{testRows[0], testRows[1], testRows[1]}) {
		t.Errorf("it has %v", got)
	}
	if header, err := ReadHeader(path); header != testHeader {
		t.Errorf("its header is %v: %v", header, err)
	}
}

// Processors round differently, so this pins the sizes of a row's codes, and not their bits.
func TestAChangeOfFormatChangesItsNumber(t *testing.T) {
	_, data := testImage(t)
	got := []int{version, rabitq.Format, int(codec.Checksum(data))}
	for _, dim := range []int{128, 768} {
		got = append(got, rabitq.New(vector.L2, dim, make([]float32, dim)).CodesBytes(), rabitq.RefinementLen(dim))
	}
	if want := []int{1, 1, 1077812397, 136, 40, 304, 393}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, want %#v; raise version or rabitq.Format, and then correct this test", got, want)
	}
}

func FuzzAnyDamageLeavesAPrefixOfTheRows(f *testing.F) {
	_, sound := testImage(f)
	all := rowsOf(sound)
	for at := range sound {
		f.Add(uint(at), byte(1), uint(0))
		f.Add(uint(0), byte(0), uint(at))
	}
	f.Fuzz(func(t *testing.T, at uint, flip byte, cut uint) {
		data := append([]byte(nil), sound...)
		data[at%uint(len(data))] ^= flip
		rows := rowsOf(data[:uint(len(data))-cut%uint(len(data))])
		if len(rows) > 0 && !reflect.DeepEqual(rows, all[:len(rows)]) || flip != 0 && len(rows) == len(all) {
			t.Errorf("it gives %v", rows)
		}
	})
}
