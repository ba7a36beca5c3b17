package sealed

import (
	"encoding/binary"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// Columns grow by chunks, so nothing ever moves. These sizes give a region of
// 50,000 rows a handful of mappings.
const (
	chunkWords = 1 << 14
	chunkBytes = 1 << 18
)

// zoneRows is how many rows share an entry of the zone map. It is one word of a bitmap.
const zoneRows = 64

// columns holds a region's keys, attributes and fingerprints. It only grows, so a copy of the
// struct goes on reading the rows it had while the original is appended to.
type columns struct {
	rows       uint32
	stringKeys bool
	hasRecords bool // string keys or attributes; it may be set later, when a field is added

	fingerprints words[vector.Fingerprint] // of each row's vector

	ints    words[uint64] // each row's key, unless stringKeys
	starts  words[uint64] // each row's record, as chunk<<32 | offset, if hasRecords
	records [][]byte      // a record is the string key and the attributes, each after its length
	used    int           // of the last chunk of records

	zones  []uint8    // for each full zone of rows, the position in it of its lowest key
	lowest schema.Key // of the full zones, by which a Scan orders regions
}

type words[T ~uint32 | uint64] [][]T

func (w words[T]) at(i uint32) T { return w[i/chunkWords][i%chunkWords] }

func (w *words[T]) push(i uint32, v T) {
	if i%chunkWords == 0 {
		*w = append(*w, allocate[T](chunkWords))
	}
	(*w)[i/chunkWords][i%chunkWords] = v
}

func newColumns(s *schema.Schema) columns {
	stringKeys := s.Key.Type == schema.String
	return columns{stringKeys: stringKeys, hasRecords: stringKeys || len(s.Attrs) > 0}
}

func (c *columns) append(key schema.Key, attrs []byte, fingerprint vector.Fingerprint) {
	c.fingerprints.push(c.rows, fingerprint)
	if !c.stringKeys {
		c.ints.push(c.rows, uint64(key.Int))
	}
	if !c.hasRecords && len(attrs) > 0 {
		c.beginRecords()
	}
	if c.hasRecords {
		c.appendRecord(key.Str, attrs)
	}
	c.rows++
	if c.rows%zoneRows == 0 {
		c.closeZone()
	}
}

// closeZone adds the last zoneRows rows to the zone map.
func (c *columns) closeZone() {
	first := c.rows - zoneRows
	position, lowest := uint8(0), c.key(first)
	for i := range uint8(zoneRows) {
		key := c.key(first + uint32(i))
		if key.Compare(lowest) < 0 {
			position, lowest = i, key
		}
	}
	if len(c.zones) == 0 || lowest.Compare(c.lowest) < 0 {
		c.lowest = lowest
	}
	c.zones = append(c.zones, position)
}

// beginRecords gives the rows so far one empty record, which they share.
func (c *columns) beginRecords() {
	c.hasRecords, c.records = true, [][]byte{allocate[byte](chunkBytes)}
	c.used = copy(c.records[0], []byte{0, 0})
	for row := range c.rows {
		c.starts.push(row, 0)
	}
}

func (c *columns) appendRecord(key string, attrs []byte) {
	most := len(key) + len(attrs) + 2*binary.MaxVarintLen32
	if len(c.records) == 0 || c.used+most > len(c.records[len(c.records)-1]) {
		c.records, c.used = append(c.records, allocate[byte](max(most, chunkBytes))), 0
	}
	last := len(c.records) - 1
	c.starts.push(c.rows, uint64(last)<<32|uint64(c.used))
	b := c.records[last][:c.used]
	b = append(binary.AppendUvarint(b, uint64(len(key))), key...)
	b = append(binary.AppendUvarint(b, uint64(len(attrs))), attrs...)
	c.used = len(b)
}

// prefetch starts to load what key will read first.
func (c *columns) prefetch(row uint32) {
	w := c.ints
	if c.stringKeys {
		w = c.starts
	}
	kernel.Prefetch(w[row/chunkWords][row%chunkWords:][:1])
}

// prefetchStart starts to load what row and prefetchRecord will read first.
func (c *columns) prefetchStart(row uint32) {
	c.prefetch(row)
	if c.hasRecords {
		kernel.Prefetch(c.starts[row/chunkWords][row%chunkWords:][:1])
	}
}

// prefetchRecord starts to load the beginning of a row's record.
func (c *columns) prefetchRecord(row uint32) {
	if c.hasRecords {
		start := c.starts.at(row)
		kernel.Prefetch(c.records[start>>32][uint32(start):][:1])
	}
}

func (c *columns) fingerprint(row uint32) vector.Fingerprint { return c.fingerprints.at(row) }

// key returns a row's key, which like row's results points into the region.
func (c *columns) key(row uint32) schema.Key {
	if !c.stringKeys {
		return schema.Key{Int: int64(c.ints.at(row))}
	}
	key, _ := c.row(row)
	return key
}

func (c *columns) row(row uint32) (key schema.Key, attrs []byte) {
	if !c.stringKeys {
		key.Int = int64(c.ints.at(row))
	}
	if c.hasRecords {
		start := c.starts.at(row)
		text, rest := cutField(c.records[start>>32][uint32(start):])
		key.Str = unsafe.String(unsafe.SliceData(text), len(text))
		attrs, _ = cutField(rest)
	}
	return key, attrs
}

// hash returns the row's part of its region's digest.
func (c *columns) hash(row uint32) uint32 {
	key, attrs := c.row(row)
	return uint32(segment.RowHash(key, attrs, c.fingerprint(row)))
}

func cutField(b []byte) (field, rest []byte) {
	size, n := binary.Uvarint(b)
	if b = b[n:]; size == 0 {
		return nil, b
	}
	return b[:size:size], b[size:]
}

// bytes counts only the pages that have been written.
func (c *columns) bytes() int64 {
	n := int64(c.used+len(c.zones)) + 4*int64(c.rows)
	for i := range len(c.records) - 1 {
		n += int64(len(c.records[i]))
	}
	for _, w := range []words[uint64]{c.ints, c.starts} {
		if w != nil {
			n += 8 * int64(c.rows)
		}
	}
	return n
}

func (c *columns) free() {
	for _, chunk := range c.fingerprints {
		release(chunk)
	}
	for _, chunk := range c.ints {
		release(chunk)
	}
	for _, chunk := range c.starts {
		release(chunk)
	}
	for _, chunk := range c.records {
		release(chunk)
	}
	*c = columns{}
}
