package sealed

import "slices"

// A search of wide vectors reads about as many rows from disk as it returns, and says beforehand
// which. Passing that on to the kernel lets the disk fetch them together, but costs a system call
// for each row, which is wasted if the row is in the page cache. So the reader first tries each
// row without blocking, and announces the rest only when one is missing.

// Rows that are fetched together take so much less time than other reads that a quick Reader may
// have this many of them, besides its quickFetches.
const quickExpectedRows = 1024

// expectedRow is a row that a search will probably read.
type expectedRow struct {
	originals *originals
	row       uint32
}

// readAheadQueue holds the expected rows that the kernel has not been told of, in the order in
// which they will be read. The search may skip some.
type readAheadQueue struct {
	rows     []expectedRow
	next     int // the rows before this have been read or skipped
	expected int // rows ever added since reset
}

func (q *readAheadQueue) reset() {
	clear(q.rows)
	*q = readAheadQueue{rows: q.rows[:0]}
}

func (q *readAheadQueue) add(o *originals, row uint32) {
	q.rows = append(q.rows, expectedRow{o, row})
	q.expected++
}

// read is originals.read. If it has to wait for the disk, it starts the later rows first.
func (q *readAheadQueue) read(o *originals, first uint32, buf []float32) error {
	at := slices.Index(q.rows[q.next:], expectedRow{o, first})
	if at < 0 {
		return o.read(first, buf)
	}
	q.next += at + 1
	if o.readCached(first, buf) {
		return nil
	}
	for _, later := range q.rows[q.next-1:] {
		later.originals.expect(later.row)
	}
	q.next = len(q.rows)
	return o.read(first, buf)
}
