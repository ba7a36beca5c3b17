package parquetio

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/record"
)

func TestListsOfFloatsReadAlikeAcrossPagesAndEncodings(t *testing.T) {
	type row struct {
		Plain      []float32 `parquet:"plain,list"`
		Dictionary []float32 `parquet:"dictionary,dict"`
		Doubles    []float64 `parquet:"doubles,list"`
		Title      string    `parquet:"title"`
	}
	var file bytes.Buffer
	var want []string
	w := parquet.NewGenericWriter[row](&file, parquet.PageBufferSize(256), parquet.MaxRowsPerRowGroup(400))
	for i := range 1000 {
		r := row{Title: fmt.Sprint("row ", i)}
		for j := range i % 97 % 12 { // Some pages have an empty list, and some have none.
			r.Plain, r.Dictionary, r.Doubles = append(r.Plain, float32(i*j)), append(r.Dictionary, float32(i%5+j)), append(r.Doubles, float64(i)/3)
		}
		if _, err := w.Write([]row{r}); err != nil {
			t.Fatal(err)
		}
		want = append(want, fmt.Sprint([]any{r.Plain, r.Dictionary, r.Doubles, r.Title}))
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	f, err := Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	if err != nil {
		t.Fatal(err)
	}
	err = f.Records(func(r record.Record) error {
		if got := fmt.Sprint(r.Values); got != want[0] {
			return fmt.Errorf("got %s, want %s", got, want[0])
		}
		want = want[1:]
		return nil
	})
	if err != nil || len(want) > 0 {
		t.Errorf("%d rows were not read: %v", len(want), err)
	}
}
