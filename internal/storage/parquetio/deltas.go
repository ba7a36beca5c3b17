package parquetio

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

var (
	errWideDeltas = errors.New("its 32-bit integers are delta-encoded in more than 32 bits, which Parquet does not allow; " +
		"write the file again with the column as a 64-bit integer, or without delta encoding (in DuckDB, with parquet_version v1)")
	errDamagedPage = errors.New("a page is damaged")
)

// checkDeltas returns an error if a page of an INT32 column is DELTA_BINARY_PACKED with deltas wider than
// 32 bits. DuckDB writes such pages, and the Parquet library decodes them to wrong numbers without an error.
func checkDeltas(header *format.PageHeader, page []byte, codec format.CompressionCodec, leaf parquet.LeafColumn) error {
	values, err := encodedValues(format.DeltaBinaryPacked, header, page, codec, leaf)
	if err == nil && hasWideDeltas(values) {
		return errWideDeltas
	}
	return err
}

// checkPrefixes returns an error if a DELTA_BYTE_ARRAY page is over the limit once each value has its own copy of the prefix
// that it shares with the one before. The header's size leaves those out.
func checkPrefixes(header *format.PageHeader, page []byte, codec format.CompressionCodec, leaf parquet.LeafColumn) error {
	values, err := encodedValues(format.DeltaByteArray, header, page, codec, leaf)
	if err != nil || len(values) == 0 {
		return err
	}
	// The prefixes' lengths come first. They begin with a block's size, its number of miniblocks, and their count.
	var count uint64
	for start, i := bytes.NewReader(values), 0; i < 3 && err == nil; i++ {
		count, err = binary.ReadUvarint(start)
	}
	if err != nil || count > uint64(max(header.DataPageHeader.V.NumValues, header.DataPageHeaderV2.V.NumValues, 0)) {
		return errDamagedPage
	}
	prefixes, err := parquet.DeltaBinaryPacked.DecodeInt32(nil, values)
	if err != nil {
		return fmt.Errorf("%w: %v", errDamagedPage, err)
	}
	size := int64(len(values))
	for _, length := range prefixes {
		size += int64(uint32(length))
	}
	if size > maxPageBytes {
		return fmt.Errorf("a page expands to %d bytes, and the limit is %d; write the file with fewer rows in a page, or without DELTA_BYTE_ARRAY", size, maxPageBytes)
	}
	return nil
}

// encodedValues returns a page's encoded values, decompressed and without the repetition and
// definition levels that precede them. It returns nil unless they have the given encoding.
func encodedValues(encoding format.Encoding, header *format.PageHeader, page []byte, codec format.CompressionCodec, leaf parquet.LeafColumn) ([]byte, error) {
	decompress := parquet.LookupCompressionCodec(codec).Decode
	switch v1, v2 := &header.DataPageHeader.V, &header.DataPageHeaderV2.V; {
	case header.Type == format.DataPage && v1.Encoding == encoding:
		// The levels are compressed with the values, and each kind begins with its length.
		page, err := decompress(nil, page)
		if err != nil {
			return nil, err
		}
		for _, maxLevel := range []int{leaf.MaxRepetitionLevel, leaf.MaxDefinitionLevel} {
			if maxLevel == 0 {
				continue
			}
			if len(page) < 4 || int(binary.LittleEndian.Uint32(page)) > len(page)-4 {
				return nil, errDamagedPage
			}
			page = page[4+int(binary.LittleEndian.Uint32(page)):]
		}
		return page, nil
	case header.Type == format.DataPageV2 && v2.Encoding == encoding:
		levels := int(v2.RepetitionLevelsByteLength) + int(v2.DefinitionLevelsByteLength)
		if levels < 0 || levels > len(page) {
			return nil, errDamagedPage
		}
		if levels == len(page) || v2.IsCompressed.Valid && !v2.IsCompressed.V {
			return page[levels:], nil
		}
		return decompress(nil, page[levels:])
	}
	return nil, nil
}

// hasWideDeltas reports whether a miniblock that holds values has a bit width over 32.
// Values that are malformed in any other way are left for the library to refuse.
func hasWideDeltas(values []byte) bool {
	skip := func(n uint64) { values = values[min(n, uint64(len(values))):] }
	varint := func() uint64 {
		v, n := binary.Uvarint(values)
		if n <= 0 {
			values = nil
			return 0
		}
		values = values[n:]
		return v
	}
	blockSize, miniblocks, count := varint(), varint(), varint()
	varint() // the first value, which has no delta
	if miniblocks == 0 {
		return false
	}
	perMiniblock := blockSize / miniblocks
	for seen := uint64(1); seen < count && len(values) > 0; {
		varint() // the block's least delta
		widths := values[:min(miniblocks, uint64(len(values)))]
		skip(miniblocks)
		for _, width := range widths {
			if seen >= count {
				break // The widths of the unused miniblocks may be anything.
			}
			if width > 32 {
				return true
			}
			skip(perMiniblock * uint64(width) / 8)
			seen += perMiniblock
		}
	}
	return false
}
