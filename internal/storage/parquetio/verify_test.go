package parquetio

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"runtime/metrics"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func allocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// damagedAt returns copies of a file with each bit of a byte flipped, and with a huge varint and zeros written there.
func damagedAt(file []byte, offset int) (copies [][]byte) {
	overwrites := [][]byte{{0xfe, 0xff, 0xff, 0xff, 0x07}, make([]byte, 8)}
	for bit := range 8 {
		overwrites = append(overwrites, []byte{file[offset] ^ 1<<bit})
	}
	for _, overwrite := range overwrites {
		damaged := bytes.Clone(file)
		copy(damaged[offset:], overwrite)
		copies = append(copies, damaged)
	}
	return copies
}

func TestDamageAnywhereIsRefusedOrHarmless(t *testing.T) {
	listings := schema.Schema{Key: shop.Key, Vector: "vector", Dim: 2, Attrs: shop.Attrs[:2]}
	names, _ := filepath.Glob("testdata/listings-*.parquet")
	if len(names) != 4 {
		t.Fatalf("found the files %v", names)
	}
	for _, name := range names {
		file, _ := os.ReadFile(name)
		want, err := read(file, &listings)
		if err != nil || want.Len() != 12 || want.Keys[11].Int != 7_000_034 || schema.Attr(want.Attrs[11], 0).Int != 121 {
			t.Fatalf("%s reads as %v: %v", name, want, err)
		}
		for offset := range file {
			for i, damaged := range damagedAt(file, offset) {
				before := allocatedBytes()
				got, err := read(damaged, &listings)
				if err == nil && !reflect.DeepEqual(got, want) {
					t.Errorf("%s with damage %d at byte %d reads as other rows", name, i, offset)
				}
				if used := allocatedBytes() - before; used > 64<<20 {
					t.Errorf("%s with damage %d at byte %d took %d MiB", name, i, offset, used>>20)
				}
			}
		}
	}
}

// javaSnappy writes no bytes for no values.
type javaSnappy struct{ compress.Codec }

func (c javaSnappy) Encode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Encode(dst, src)
}

func TestAnEmptyPageOfNullsIsRead(t *testing.T) {
	type row struct {
		ID     int64     `parquet:"id"`
		Vector []float32 `parquet:"vector,list"`
		Count  *int64    `parquet:"count,plain"`
	}
	var file bytes.Buffer
	err := parquet.Write(&file, []row{{ID: 5, Vector: []float32{1}}}, parquet.Compression(javaSnappy{&parquet.Snappy}), parquet.DataPageVersion(2))
	if err != nil {
		t.Fatal(err)
	}
	rows, err := read(file.Bytes(), &shop)
	if err != nil || rows.Keys[0].Int != 5 || !schema.Attr(rows.Attrs[0], 0).Null() {
		t.Errorf("read %v: %v", rows, err)
	}
}

func TestAColumnThatNearlyNamesAFieldIsRefused(t *testing.T) {
	for name, refused := range map[string]bool{"Count": true, "count ": true, "ID": false, "counts": false} {
		_, err := read(foreignFile(t, name, parquet.Int(64), parquet.Int64Value(2)), &shop)
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), `field "count"`) {
			t.Errorf("column %q gives %v", name, err)
		}
	}
}

func TestTheIndexOfAPandasFrameIsLeftOut(t *testing.T) {
	rows, err := read(foreignFile(t, "__index_level_0__", parquet.Int(64), parquet.Int64Value(2)), &shop)
	if err != nil || string(schema.Attr(rows.Attrs[0], 2).Bytes) != `{"n":1}` {
		t.Errorf("read %q: %v", rows.Attrs, err)
	}
}
