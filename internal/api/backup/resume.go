package backup

import (
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// ErrFileChanged means that an import was resumed on a file that does not begin with the rows already done in that collection.
var ErrFileChanged = errors.New("the file does not begin with the rows that --skip stands for, or they went to another collection; " +
	"put those back as they were and edit only later ones, or start again")

// ResumePoint is how far an import has got. Its text is one number: the count of rows done, and twelve digits of their
// checksum. The checksum covers no later row, so a bad one can be mended. A shorter number is a bare count.
type ResumePoint struct {
	Rows     int64
	checksum string
}

const checksumDigits, checksumModulus = 12, 1_000_000_000_000

// timeDigits is the length of each of the times that ca3a802a put after the checksum.
const timeDigits = 20

// Checked reports whether the point tells which rows are done, and not only how many.
func (p *ResumePoint) Checked() bool { return p.checksum != "" }

func (p *ResumePoint) String() string { return strconv.FormatInt(p.Rows, 10) + p.checksum }

// Type names the flag's value in a command's help.
func (p *ResumePoint) Type() string { return "number" }

// Set parses what String returned.
func (p *ResumePoint) Set(text string) error {
	for len(text) > checksumDigits+timeDigits {
		text = text[:len(text)-timeDigits]
	}
	count, checksum := text, ""
	if cut := len(text) - checksumDigits; cut > 0 {
		count, checksum = text[:cut], text[cut:]
	}
	rows, err := strconv.ParseUint(count, 10, 63)
	*p = ResumePoint{int64(rows), checksum}
	return err
}

// importProgress follows a file's rows from the goroutine that reads them to the one that writes them.
type importProgress struct {
	skip ResumePoint
	done ResumePoint // belongs to the writer

	// These belong to the reader.
	namer   *rowNamer // nil unless the rows get auto IDs
	rows    int64
	share   float64 // of the files
	hash    *xxhash.Digest
	encoded codec.Writer

	mu        sync.Mutex
	unwritten []batchEnd // of each batch between the two; guarded by mu
}

type batchEnd struct {
	point ResumePoint
	share float64
	rows  int
	sum   uint64   // all the bits of the checksum
	names []uint64 // from the namer
}

// newImportProgress seeds the checksum with the collection, since one that has taken its name lacks the rows that were done.
func newImportProgress(into catalog.ID, skip ResumePoint) *importProgress {
	return &importProgress{skip: skip, done: skip, hash: xxhash.NewWithSeed(uint64(into))}
}

// read takes the file's next batch, and passes to write the rows that are not skipped.
func (p *importProgress) read(batch *schema.Rows, write func(*schema.Rows) error) error {
	skipped := int(min(max(p.skip.Rows-p.rows, 0), int64(batch.Len())))
	var names []uint64
	for i := range batch.Len() {
		p.add(batch.Row(i))
		if p.namer != nil {
			names = append(names, p.namer.next(batch.Row(i)))
		}
		if p.rows == p.skip.Rows && p.skip.Checked() && p.point() != p.skip {
			return ErrFileChanged
		}
		if p.rows == p.skip.Rows {
			p.done = p.point() // A bare count gains its checksum. The writer has had no batch yet.
		}
	}
	if skipped == batch.Len() {
		return nil
	}
	p.mu.Lock()
	p.unwritten = append(p.unwritten, batchEnd{p.point(), p.share, batch.Len() - skipped, p.hash.Sum64(), names[min(skipped, len(names)):]})
	p.mu.Unlock()
	return write(&schema.Rows{Keys: batch.Keys[skipped:], Vectors: batch.Vectors[skipped*batch.Dim():], Attrs: batch.Attrs[skipped:]})
}

func (p *importProgress) add(row schema.Row) {
	p.encoded.Buf = p.encoded.Buf[:0]
	row.Key.Encode(&p.encoded)
	p.encoded.Floats(row.Vector)
	p.encoded.Bytes(row.Attrs)
	p.hash.Write(p.encoded.Buf)
	p.rows++
}

func (p *importProgress) point() ResumePoint {
	return ResumePoint{p.rows, fmt.Sprintf("%0*d", checksumDigits, p.hash.Sum64()%checksumModulus)}
}

// end returns an error if the file has ended among the rows to skip.
func (p *importProgress) end() error {
	if p.rows < p.skip.Rows {
		return ErrFileChanged
	}
	return nil
}

// nameOfNext names the oldest unwritten batch. The name of the whole depends on its rows, on all those before it, and on when they were read.
func (p *importProgress) nameOfNext(asOf hlc.Timestamp) admin.Batch {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := p.unwritten[0]
	return admin.Batch{Whole: xxhash.Sum64(fmt.Appendln(nil, next.sum, next.rows, uint64(asOf))), Rows: next.names, AsOf: asOf}
}

// wrote records that the oldest unwritten batch has been acknowledged, and returns the share that is now done.
func (p *importProgress) wrote() (share float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.done, share, p.unwritten = p.unwritten[0].point, p.unwritten[0].share, p.unwritten[1:]
	return share
}
