package ban

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A file holds sorted records in blocks, so that a look-up reads only its head and one block.
//
//	head:  version (1 byte), number of blocks (4), for each block its first and last hash (8 each),
//	       length (4) and CRC-32C (4), and a CRC-32C of all that (4)
//	block: what Encode writes
//
// Its name is "COUNT-FIRST-LAST-SUM": its number of records, its range of hashes, and part of its SHA-256.
const (
	fileVersion = 1
	// A file has at most maxBlocks blocks, and each but the last has at least minBlockRecords.
	maxBlocks, minBlockRecords = 256, 512
	blockEntryBytes            = 24
	maxHeadBytes               = 1 + 4 + maxBlocks*blockEntryBytes + 4

	nameFormat = "%010d-%016x-%016x-%s"
)

var errVersion = errors.New("it is damaged or has version")

// file is what a listing says of one file.
type file struct {
	name    string // without its folder or the suffix of a copy
	records int
	Range
	size   int64
	copies int
}

// parseName returns false for a name that no file has.
func parseName(name string) (f file, ok bool) {
	var sum string
	_, err := fmt.Sscanf(name, nameFormat, &f.records, &f.First, &f.Last, &sum)
	f.name = name
	return f, err == nil
}

// block says where some of a file's records are.
type block struct {
	Range
	offset, length int
	checksum       uint32
}

// encodeFile returns the name and the bytes of a file. The records must be normalized, and there must be some.
func encodeFile(records []Record) (name string, data []byte) {
	parts := slices.Collect(slices.Chunk(records, max(minBlockRecords, (len(records)+maxBlocks-1)/maxBlocks)))
	head, body := codec.Writer{}, codec.Writer{Buf: make([]byte, 0, (minRecordBytes+1)*len(records))}
	head.Byte(fileVersion)
	head.Uint32(uint32(len(parts)))
	for _, part := range parts {
		start := len(body.Buf)
		Encode(&body, part)
		head.Uint64(part[0].Key.Hash)
		head.Uint64(part[len(part)-1].Key.Hash)
		head.Uint32(uint32(len(body.Buf) - start))
		head.Uint32(codec.Checksum(body.Buf[start:]))
	}
	head.Uint32(codec.Checksum(head.Buf))
	head.Raw(body.Buf)
	sum := sha256.Sum256(head.Buf)
	return fmt.Sprintf(nameFormat, len(records), records[0].Key.Hash, records[len(records)-1].Key.Hash, fmt.Sprintf("%x", sum[:16])), head.Buf
}

// decodeHead reads the list of blocks from the first bytes of a file of some size.
func decodeHead(data []byte, size int64) ([]block, error) {
	r := codec.NewReader(data)
	version, count := r.Byte(), int(r.Uint32())
	if r.Err() == nil && version != fileVersion {
		return nil, fmt.Errorf("%w %d, and this program reads only %d", errVersion, version, fileVersion)
	}
	blocks := make([]block, min(count, maxBlocks))
	offset := 1 + 4 + len(blocks)*blockEntryBytes + 4
	for i := range blocks {
		blocks[i] = block{Range: Range{r.Uint64(), r.Uint64()}, offset: offset, length: int(r.Uint32()), checksum: r.Uint32()}
		offset += blocks[i].length
	}
	sum := codec.Checksum(data[:len(data)-r.Len()])
	if r.Uint32() != sum || r.Err() != nil || int64(offset) != size {
		return nil, fmt.Errorf("%w: its head fails its checksum, or its length is wrong", blob.ErrDamaged)
	}
	return blocks, nil
}

func (b block) decode(data []byte, wanted detail) ([]Record, error) {
	if codec.Checksum(data) != b.checksum {
		return nil, fmt.Errorf("%w: the block at byte %d fails its checksum", blob.ErrDamaged, b.offset)
	}
	r := codec.NewReader(data)
	records := decode(r, wanted)
	return records, r.Finish()
}

func decodeFile(data []byte, wanted detail) ([]Record, error) {
	blocks, err := decodeHead(data, int64(len(data)))
	if err != nil {
		return nil, err
	}
	parts := make([][]Record, len(blocks))
	for i, b := range blocks {
		parts[i], err = b.decode(data[b.offset:b.offset+b.length], wanted)
		if err != nil {
			return nil, err
		}
	}
	return slices.Concat(parts...), nil
}
