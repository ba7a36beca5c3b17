package parquetio

import (
	"github.com/klauspost/compress/snappy"
	"github.com/parquet-go/parquet-go/compress"
)

// snappyCodec also reads the pages of nulls that Java's writer makes. Their values take no bytes, which is not valid Snappy.
type snappyCodec struct{ compress.Codec }

// Decode decompresses into dst, which the library has sized by the page's header.
func (c snappyCodec) Decode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	if size, err := snappy.DecodedLen(src); err != nil || size > cap(dst) {
		return nil, snappy.ErrCorrupt
	}
	return c.Codec.Decode(dst, src)
}
