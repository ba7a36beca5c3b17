package parquetio

import (
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestSharedPrefixesCountTowardsAPagesLimit(t *testing.T) {
	type row struct {
		Text string `parquet:"text,optional,delta"`
	}
	text := strings.Repeat("x", 1<<20)
	for _, c := range []struct {
		version, rows int
		text          string
		refused       bool
	}{{1, 3, text, false}, {2, 3, text, false}, {1, 3, "", false}, {2, 3, "", false}, {1, 258, text, true}, {2, 258, text, true}} {
		written := make([]row, c.rows)
		for i := range written {
			written[i].Text = c.text
		}
		var data bytes.Buffer
		err := parquet.Write(&data, written, parquet.DataPageVersion(c.version), parquet.Compression(&parquet.Zstd), parquet.PageBufferSize(300<<20))
		if err != nil {
			t.Fatal(err)
		}
		file, err := parquet.OpenFile(bytes.NewReader(data.Bytes()), int64(data.Len()))
		if err != nil {
			t.Fatal(err)
		}
		err = verifyPages(file, Split{To: 1})
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "a page expands") {
			t.Errorf("%d rows of %d bytes in a page of version %d: %v", c.rows, len(c.text), c.version, err)
		}
	}
}
