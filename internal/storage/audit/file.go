package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A file is an index, and then blocks of records in the order of their digests. Its name has the index's length
// and checksum, and the index has each block's. So two ranged reads find a key, and both are checked.
const (
	fileVersion = 1
	// nameFormat has a file's after, through, indexBytes and indexSum.
	nameFormat = "%d-%d-%d-%x"
	// blockRecords makes a block about 50 KB, which a store reads as quickly as a smaller one.
	blockRecords = 4096
	// counterBits is the part of a timestamp below the millisecond. It is stored apart, since it is nearly always small.
	counterBits = 18
)

var errDamaged = errors.New("the file is damaged")

// file is what a listing says of an object.
type file struct {
	tier           int
	stream         string        // ends in a slash
	after, through hlc.Timestamp // its records lie in (after, through]
	indexBytes     int
	indexSum       uint64
	size           int64
}

func tierFolder(tier int) string { return fmt.Sprintf("%s%d/", root, tier) }

func (f file) object() string {
	return tierFolder(f.tier) + f.stream + fmt.Sprintf(nameFormat, uint64(f.after), uint64(f.through), f.indexBytes, f.indexSum)
}

func parseFile(tier int, object blob.Object) (file, bool) {
	stream, name := path.Split(strings.TrimPrefix(object.Name, tierFolder(tier)))
	f := file{tier: tier, stream: stream, size: object.Size}
	_, err := fmt.Sscanf(name, nameFormat, &f.after, &f.through, &f.indexBytes, &f.indexSum)
	return f, err == nil && f.indexBytes > 0 && f.object() == object.Name
}

// block is an entry of a file's index.
type block struct {
	first, last  uint64 // digests
	offset, size int
	sum          uint64
}

func byDigest(a, b record) int {
	if a.digest != b.digest {
		return cmp.Compare(a.digest, b.digest)
	}
	return byTime(a, b)
}

func byTime(a, b record) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.digest, b.digest), strings.Compare(a.note, b.note))
}

// sorted returns records in the order of byDigest. Digests are uniform, so it first deals them into buckets by their top bits.
func sorted(records []record) []record {
	width := min(bits.Len(uint(len(records))), 16)
	ends := make([]int, 1<<width+1)
	for i := range records {
		ends[records[i].digest>>(64-width)+1]++
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	dealt := make([]record, len(records))
	for _, r := range records {
		end := &ends[r.digest>>(64-width)]
		dealt[*end] = r
		*end++
	}
	start := 0
	for _, end := range ends {
		slices.SortFunc(dealt[start:end], byDigest)
		start = end
	}
	return dealt
}

// encodeFile sorts some records, of which there must be at least one, and leaves out repeats.
func encodeFile(tier int, stream string, records []record) (file, []byte) {
	records = slices.Compact(sorted(records))
	f := file{tier: tier, stream: stream, after: hlc.Max}
	for _, r := range records {
		f.after, f.through = min(f.after, r.time-1), max(f.through, r.time)
	}
	index, blocks := codec.Writer{}, codec.Writer{Buf: make([]byte, 0, 14*len(records))}
	index.Byte(fileVersion)
	index.Count((len(records) + blockRecords - 1) / blockRecords)
	for some := range slices.Chunk(records, blockRecords) {
		start := len(blocks.Buf)
		f.encodeBlock(&blocks, some)
		index.Uint64(some[0].digest)
		index.Uint64(some[len(some)-1].digest)
		index.Uint(uint64(len(blocks.Buf) - start))
		index.Uint64(xxhash.Sum64(blocks.Buf[start:]))
	}
	f.indexBytes, f.size = len(index.Buf), int64(len(index.Buf)+len(blocks.Buf))
	f.indexSum = f.sumOf(index.Buf)
	return f, append(index.Buf, blocks.Buf...)
}

// sumOf covers the name's start time too, since the records' times count from it.
func (f file) sumOf(index []byte) uint64 { return xxhash.Sum64(index) ^ codec.Mix(uint64(f.after)) }

// encodeBlock writes each note once, where it first occurs. Later records give its number.
func (f file) encodeBlock(w *codec.Writer, records []record) {
	numbers := map[string]int{}
	w.Count(len(records))
	for _, r := range records {
		w.Uint64(r.digest)
		w.Uint(uint64(r.time>>counterBits - f.after>>counterBits))
		w.Uint(uint64(r.time % (1 << counterBits)))
		number, known := numbers[r.note]
		if known {
			w.Uint(uint64(number))
			continue
		}
		w.Uint(uint64(len(numbers)))
		w.Text(r.note)
		numbers[r.note] = len(numbers)
	}
}

func (f file) decodeIndex(data []byte) ([]block, error) {
	if f.sumOf(data) != f.indexSum {
		return nil, errDamaged
	}
	r := codec.NewReader(data)
	if v := r.Byte(); v != fileVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads only up to %d", f.object(), v, fileVersion)
	}
	blocks, offset := make([]block, r.Count(25)), f.indexBytes
	for i := range blocks {
		blocks[i] = block{first: r.Uint64(), last: r.Uint64(), offset: offset, size: int(r.Uint()), sum: r.Uint64()}
		offset += blocks[i].size
	}
	if r.Finish() != nil || int64(offset) != f.size {
		return nil, errDamaged
	}
	return blocks, nil
}

func (f file) decodeBlock(records []record, b block, data []byte) ([]record, error) {
	if xxhash.Sum64(data) != b.sum {
		return nil, errDamaged
	}
	var notes []string
	r := codec.NewReader(data)
	for range r.Count(11) {
		digest, milliseconds, counter, number := r.Uint64(), hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint()), r.Uint()
		if number == uint64(len(notes)) {
			notes = append(notes, r.Text())
		} else if number > uint64(len(notes)) {
			return nil, errDamaged
		}
		records = append(records, record{digest, (f.after>>counterBits+milliseconds)<<counterBits + counter, notes[number]})
	}
	if r.Finish() != nil {
		return nil, errDamaged
	}
	return records, nil
}

// readAll returns every record of a file.
func (l Log) readAll(ctx context.Context, f file) ([]record, error) {
	data, err := l.Store.Get(ctx, f.object())
	if err != nil {
		return nil, err
	}
	return f.decode(nil, data)
}

// decode appends a whole file's records.
func (f file) decode(records []record, data []byte) ([]record, error) {
	if int64(len(data)) != f.size || len(data) < f.indexBytes {
		return nil, errDamaged
	}
	blocks, err := f.decodeIndex(data[:f.indexBytes])
	for _, b := range blocks {
		records, err = f.decodeBlock(records, b, data[b.offset:][:b.size])
		if err != nil {
			break
		}
	}
	return records, err
}

// readDigests returns the records of a file that have one of some digests, which are in order.
func (l Log) readDigests(ctx context.Context, f file, digests []uint64) (records []record, _ error) {
	read := func(offset, size int) ([]byte, error) {
		if int64(offset+size) > f.size {
			return nil, errDamaged
		}
		data := make([]byte, size)
		return data, l.Store.ReadAt(ctx, f.object(), data, int64(offset))
	}
	index, err := read(0, f.indexBytes)
	if err != nil {
		return nil, err
	}
	blocks, err := f.decodeIndex(index)
	if err != nil {
		return nil, err
	}
	for _, b := range blocks {
		next, _ := slices.BinarySearch(digests, b.first)
		if next == len(digests) || digests[next] > b.last {
			continue
		}
		data, err := read(b.offset, b.size)
		if err != nil {
			return nil, err
		}
		all, err := f.decodeBlock(nil, b, data)
		if err != nil {
			return nil, err
		}
		for _, r := range all {
			if _, wanted := slices.BinarySearch(digests, r.digest); wanted {
				records = append(records, r)
			}
		}
	}
	return records, nil
}
