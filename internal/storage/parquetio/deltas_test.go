package parquetio

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

var hashesSchema = schema.Schema{
	Key: schema.Field{Name: "id", Type: schema.Int64}, Vector: "vector", Dim: 4,
	Attrs: []schema.Field{{Name: "phash", Type: schema.Int64, Nullable: true}},
}

// DuckDB 2.0.1 wrote the files, for N of 30 and 32, with
//
//	copy (select i::bigint id, [1,2,3,4]::float[] vector, ((i*i*i*2654435761) % 2^N)::uinteger phash from range(100) t(i))
//	to 'FILE' (format parquet, parquet_version v2, compression uncompressed)
func TestDeltasWiderThanTheirTypeAreRefused(t *testing.T) {
	try := func(bits int) (schema.Rows, error) {
		data, err := os.ReadFile(fmt.Sprintf("testdata/duckdb-%d-bit-hashes.parquet", bits))
		if err != nil {
			t.Fatal(err)
		}
		return read(data, &hashesSchema)
	}
	rows, err := try(32)
	if !errors.Is(err, errWideDeltas) || rows.Len() > 0 {
		t.Errorf("read %d rows with deltas of 33 bits: %v", rows.Len(), err)
	}
	rows, err = try(30)
	if err != nil || rows.Len() != 100 {
		t.Fatalf("read %d rows: %v", rows.Len(), err)
	}
	for i := range int64(100) {
		if got, want := schema.Attr(rows.Attrs[i], 0).Int, i*i*i*2654435761%(1<<30); got != want {
			t.Errorf("row %d has %d, want %d", i, got, want)
		}
	}
}

func TestValidDeltasOfAnyWidthAreRead(t *testing.T) {
	type row struct {
		ID     int32     `parquet:"id,delta"`
		Vector []float32 `parquet:"vector,list"`
		Hash   int32     `parquet:"phash,optional,delta"`
	}
	random := rand.New(rand.NewPCG(1, 2))
	written := make([]row, 3000)
	for i := range written {
		written[i] = row{ID: int32(random.Uint32()), Vector: []float32{1, 2, 3, 4}}
		if i%7 > 0 && i < 2000 { // The last pages hold only nulls.
			written[i].Hash = int32(random.Uint32()) >> (i / 300 * 4)
		}
	}
	for _, version := range []int{1, 2} {
		for _, codec := range []compress.Codec{&parquet.Uncompressed, &parquet.Snappy, &parquet.Gzip, &parquet.Zstd, &parquet.Lz4Raw, &parquet.Brotli} {
			var file bytes.Buffer
			err := parquet.Write(&file, written,
				parquet.DataPageVersion(version), parquet.Compression(codec), parquet.PageBufferSize(2000), parquet.MaxRowsPerRowGroup(1000))
			if err != nil {
				t.Fatal(err)
			}
			rows, err := read(file.Bytes(), &hashesSchema)
			if err != nil || rows.Len() != len(written) {
				t.Fatalf("pages of version %d, %v: read %d rows: %v", version, codec, rows.Len(), err)
			}
			for i, want := range written {
				if rows.Keys[i].Int != int64(want.ID) || schema.Attr(rows.Attrs[i], 0).Int != int64(want.Hash) {
					t.Fatalf("pages of version %d, %v: row %d differs", version, codec, i)
				}
			}
		}
	}
}
