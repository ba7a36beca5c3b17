package backup

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/extsort"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// row identifies one of a backup's rows.
type row struct {
	number uint64 // its place among the backup's rows
	key    schema.Key
}

// rowSet is a set of rows, by number. At one bit a row, it is all that a restore keeps in memory for each.
type rowSet []uint64

func newRowSet(rows int64) rowSet { return make(rowSet, (rows+63)/64) }

func (s rowSet) has(n uint64) bool { return s[n/64]&(1<<(n%64)) != 0 }
func (s rowSet) add(n uint64)      { s[n/64] |= 1 << (n % 64) }
func (s rowSet) remove(n uint64)   { s[n/64] &^= 1 << (n % 64) }

// keySorter builds a keyIndex from a backup's rows, which it must be given in order.
type keySorter struct{ sorter extsort.Sorter }

func (s *keySorter) add(rows *schema.Rows) error {
	var record codec.Writer
	for _, key := range rows.Keys {
		digest := takedown.DigestOf(key)
		record.Buf = append(record.Buf[:0], digest[:]...)
		record.Uint(uint64(s.sorter.Len()))
		key.Encode(&record)
		if err := s.sorter.Add(record.Buf); err != nil {
			return err
		}
	}
	return nil
}

// index uses up the sorter.
func (s *keySorter) index() (*keyIndex, error) {
	defer s.close()
	table, err := s.sorter.Table(len(takedown.Digest{}))
	if err != nil {
		return nil, fmt.Errorf("cannot sort the backup's keys: %w", err)
	}
	return &keyIndex{table, s.sorter.Len()}, nil
}

func (s *keySorter) close() { s.sorter.Close() }

// keyIndex finds a backup's rows by the digests of their keys. It is in a temporary file.
type keyIndex struct {
	table *extsort.Table
	rows  int64
}

func (x *keyIndex) find(digest takedown.Digest) (r row, found bool, err error) {
	record, err := x.table.Find(digest[:])
	if record == nil {
		return row{}, false, err
	}
	return decodeRow(record), true, nil
}

func (x *keyIndex) each(visit func(row) error) error {
	return x.table.Each(func(record []byte) error { return visit(decodeRow(record)) })
}

func decodeRow(record []byte) (r row) {
	in := codec.NewReader(record[len(takedown.Digest{}):])
	r.number = in.Uint()
	r.key.Decode(in)
	return r
}

func (x *keyIndex) close() { x.table.Close() }
