package parquetio

import (
	"bytes"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestOnlyAFileAsItWasExportedHasTheExportsTimeAndDefinition(t *testing.T) {
	type row struct {
		ID int64 `parquet:"id"`
	}
	for name, c := range map[string]struct {
		option   parquet.WriterOption
		isExport bool
	}{
		"an export":                       {parquet.KeyValueMetadata(rowsKey, "2"), true},
		"an export of an earlier release": {parquet.CreatedBy("github.com/parquet-go/parquet-go", "0.32.1", ""), true},
		"one that has been appended to":   {parquet.KeyValueMetadata(rowsKey, "1"), false},
		"one that pyarrow has rewritten":  {parquet.CreatedBy("parquet-cpp-arrow", "21.0.0", ""), false},
	} {
		var out bytes.Buffer
		err := parquet.Write(&out, []row{{1}, {2}}, c.option,
			parquet.KeyValueMetadata(versionKey, version), parquet.KeyValueMetadata(collectionKey, "{}"), parquet.KeyValueMetadata(timeKey, "7"))
		if err != nil {
			t.Fatal(err)
		}
		f, err := Open(bytes.NewReader(out.Bytes()), int64(out.Len()))
		if err != nil {
			t.Fatal(err)
		}
		if (f.Collection != nil) != c.isExport || (f.Snapshot.Time == 7) != c.isExport {
			t.Errorf("%s has the definition %v and the time %d", name, f.Collection, f.Snapshot.Time)
		}
		if sample, err := f.Sample(); err != nil || !sample.Exported {
			t.Errorf("%s may not have an export's hidden columns; the error is %v", name, err)
		}
	}
}
