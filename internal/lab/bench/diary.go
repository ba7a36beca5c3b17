package bench

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// A diary is a file that notes each write before it is sent, and again when it
// is acknowledged. However the benchmark is stopped, the next one can rebuild the
// ledger from it, with only the last few writes in doubt. It is not synced, so it
// outlives the process but not the machine. A nil diary notes nothing.
//
// An entry is a byte for its kind and one for its count, and then as many pairs
// of 32-bit numbers: a row and its ID, or the entry that is acknowledged and zero.
type diary struct {
	mu      sync.Mutex // guards the rest
	file    *os.File
	pending []byte // acknowledgements, which go out with the next write's entry
	writes  uint32 // noted so far
	err     error  // after which the file's end may be torn
}

const (
	diarySuffix = ".writes"
	// acknowledgement is the one kind of entry that is not a kind of call.
	acknowledgement = byte(deleteCall + 1) // No edit is noted.
)

// openDiary returns the diary at path, and the ledger that it makes of so many
// loaded rows.
func openDiary(path string, loaded int) (*diary, *ledger, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	r := replay{rows: loadedRows(loaded, int(info.Size()/8)), open: make(map[uint32]entry)}
	length, err := r.read(bufio.NewReaderSize(file, 1<<20))
	if err == nil {
		err = file.Truncate(length)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("reading %s: %w", path, err), file.Close())
	}
	return &diary{file: file, writes: r.writes}, ledgerOf(r.rows), nil
}

// sending notes a write, and returns its number in the diary.
func (d *diary) sending(c call, l *ledger) (uint32, error) {
	if d == nil {
		return 0, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.pending = append(d.pending, byte(c.kind), byte(len(c.rows)))
	for _, n := range c.rows {
		d.pending = appendPair(d.pending, n, l.rows[n].ID)
	}
	d.writes++
	return d.writes - 1, d.flush()
}

// acknowledged must be called before the ledger hears of it, and so before the
// next write to any of the same IDs.
func (d *diary) acknowledged(number uint32) {
	if d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.pending = appendPair(append(d.pending, acknowledgement, 1), number, 0)
	}
}

func (d *diary) close() error {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return errors.Join(d.flush(), d.file.Close())
}

func (d *diary) flush() error {
	if d.err == nil {
		_, d.err = d.file.Write(d.pending)
	}
	d.pending = d.pending[:0]
	return d.err
}

func appendPair(dst []byte, a, b uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, a), b)
}

type entry struct {
	kind, count byte
	pairs       [rowsPerCall][2]uint32
}

// A replay rebuilds a ledger's rows from a diary.
type replay struct {
	rows   []row
	writes uint32
	open   map[uint32]entry // the writes not yet acknowledged, by number
}

// read applies every whole entry, and returns their length.
func (r *replay) read(from *bufio.Reader) (length int64, _ error) {
	for {
		text, err := from.Peek(2 + 8*rowsPerCall)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		if len(text) < 2 || len(text) < 2+8*int(text[1]) && err != nil {
			return length, nil
		}
		e := entry{kind: text[0], count: text[1]}
		for i := range min(int(e.count), rowsPerCall) {
			e.pairs[i] = [2]uint32{binary.LittleEndian.Uint32(text[2+8*i:]), binary.LittleEndian.Uint32(text[6+8*i:])}
		}
		if e.count > rowsPerCall || !r.apply(e) {
			return 0, fmt.Errorf("the entry at byte %d makes no sense", length)
		}
		size, _ := from.Discard(2 + 8*int(e.count)) // it was peeked at
		length += int64(size)
	}
}

func (r *replay) apply(e entry) bool {
	if e.kind == acknowledgement {
		write, ok := r.open[e.pairs[0][0]]
		delete(r.open, e.pairs[0][0])
		return ok && r.mark(write, longSettled)
	}
	r.open[r.writes] = e
	r.writes++
	return r.mark(e, inDoubt)
}

// mark gives a write's rows its outcome, and reports whether it names them rightly.
func (r *replay) mark(e entry, outcome writeNumber) bool {
	for _, pair := range e.pairs[:e.count] {
		n, id := pair[0], pair[1]
		if int(n) >= cap(r.rows)+maxInFlight*rowsPerCall || id > n {
			return false
		}
		for int(n) >= len(r.rows) { // rows are noted a little out of order, and some never were sent
			r.rows = append(r.rows, row{End: longSettled})
		}
		switch kind(e.kind) {
		case insertCall:
			r.rows[n] = row{ID: n, Latest: n, Put: outcome}
		case replaceCall:
			if outcome == inDoubt {
				r.rows[n] = row{ID: id, Previous: r.rows[id].Latest}
				r.rows[id].Latest = n
			}
			r.rows[n].Put, r.rows[r.rows[n].Previous].End = outcome, outcome
		case deleteCall:
			r.rows[n].End = outcome
		default:
			return false
		}
	}
	return true
}
