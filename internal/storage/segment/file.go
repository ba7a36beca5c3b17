// Package segment reads and writes the sealed side's files in the object store.
//
// A seal file carries one shard's writes to an index node. A base file holds a
// region's cells as compaction left them. A delta file says what happened to
// every region over an interval. A checkpoint file replaces the older deltas for a group
// of regions, with a run of rows and a deletion vector for each. A log segment has one shard's
// writes in order, for the change feed. All hold original vectors, never codes.
//
// Invariant: no byte reaches a caller before its checksum, or its vector's hash, has been verified.
package segment

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// ErrDamaged means that a file is not what its writer stored: it is altered, cut short, unreadable or missing.
// A missing one also matches blob.ErrNotFound. That is damage only if the newest view names the
// file, which the coordinator checks before it acts.
var ErrDamaged = errors.New("damaged file")

// DamageError is an ErrDamaged that says which file it is about.
type DamageError struct {
	File  string
	Cause error
}

func (e *DamageError) Error() string { return fmt.Sprintf("%v: %s: %v", ErrDamaged, e.File, e.Cause) }

// Unwrap makes the error match both ErrDamaged and its cause.
func (e *DamageError) Unwrap() []error { return []error{ErrDamaged, e.Cause} }

// DamagedFiles returns the file of every DamageError that err wraps or joins.
func DamagedFiles(err error) (files []string) {
	switch err := err.(type) {
	case *DamageError:
		return []string{err.File}
	case interface{ Unwrap() error }:
		return DamagedFiles(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, inner := range err.Unwrap() {
			files = append(files, DamagedFiles(inner)...)
		}
	}
	return files
}

// Every file is a prefix, a directory and some parts, each of which can be read
// and verified without the others:
//
//	prefix     "TIDE", kind, version, two zeros, number of parts, CRC of those 12 bytes
//	directory  for each part its label, its CRC and its size; then their CRC, and four zeros
//	parts      each padded to the alignment
const (
	magic      = "TIDE"
	prefixSize = 16
	entrySize  = 16
	alignment  = 8       // lets a reader use a part's vectors where they lie
	maxParts   = 1 << 20 // a delta has one for each region
	maxPart    = 1 << 36 // beyond what an index node could have held in memory
)

type kind byte

const (
	sealFile       kind = 'S'
	baseFile       kind = 'B'
	deltaFile      kind = 'D'
	checkpointFile kind = 'C'
	logFile        kind = 'L'
)

// version numbers a kind's layout. A seal file's first had its keys among its rows.
func (k kind) version() byte {
	if k == sealFile {
		return 2
	}
	return 1
}

func directorySize(parts int) int { return parts*entrySize + alignment }

func aligned(size int64) int64 { return (size + alignment - 1) &^ (alignment - 1) }

// builder lays a file out in one buffer.
type builder struct {
	codec.Writer
	parts, added int
}

func newBuilder(k kind, parts, sizeHint int) *builder {
	b := &builder{parts: parts}
	head := prefixSize + directorySize(parts)
	b.Buf = append(make([]byte, 0, head+sizeHint+32*parts), magic...)
	b.Buf = append(b.Buf, byte(k), k.version(), 0, 0)
	b.Uint32(uint32(parts))
	b.Uint32(codec.Checksum(b.Buf))
	b.Buf = b.Buf[:head]
	return b
}

// add appends the part that encode writes.
func (b *builder) add(label uint32, encode func(*codec.Writer)) {
	start := len(b.Buf)
	encode(&b.Writer)
	entry := b.Buf[prefixSize+b.added*entrySize:]
	binary.LittleEndian.PutUint32(entry, label)
	binary.LittleEndian.PutUint32(entry[4:], codec.Checksum(b.Buf[start:]))
	binary.LittleEndian.PutUint64(entry[8:], uint64(len(b.Buf)-start))
	for len(b.Buf)%alignment != 0 {
		b.Byte(0)
	}
	b.added++
}

func (b *builder) put(ctx context.Context, store blob.Store, name string) error {
	if b.added != b.parts {
		panic(fmt.Sprintf("segment: %s has %d parts but room for %d", name, b.added, b.parts))
	}
	end := prefixSize + b.parts*entrySize
	binary.LittleEndian.PutUint32(b.Buf[end:], codec.Checksum(b.Buf[prefixSize:end]))
	if err := store.Put(ctx, name, b.Buf); err != nil {
		return fmt.Errorf("writing %s: %w", name, err)
	}
	return nil
}

// reserveIfFewRows lets a file that records little but deletes be written to a store that is nearly full.
func reserveIfFewRows(ctx context.Context, rowBytes int) context.Context {
	if rowBytes <= disk.SmallWrite {
		return blob.UsingReserve(ctx)
	}
	return ctx
}

// file is a stored file whose directory has been read.
type file struct {
	store blob.Store
	name  string
	parts []part
}

type part struct {
	label, sum   uint32
	offset, size int64
}

func (p part) end() int64 { return p.offset + p.size }

func open(ctx context.Context, store blob.Store, name string, k kind) (*file, error) {
	f := &file{store: store, name: name}
	prefix, err := f.readAt(ctx, 0, prefixSize)
	if err != nil {
		return nil, err
	}
	parts := binary.LittleEndian.Uint32(prefix[8:])
	switch {
	case string(prefix[:4]) != magic || binary.LittleEndian.Uint32(prefix[12:]) != codec.Checksum(prefix[:12]):
		return nil, f.damaged("its prefix fails its checksum")
	case prefix[5] != k.version():
		return nil, fmt.Errorf("%s has format version %d, and this program reads only version %d", name, prefix[5], k.version())
	case kind(prefix[4]) != k || parts == 0 || parts > maxParts:
		return nil, f.damaged("it is of kind %q with %d parts, and should be of kind %q", prefix[4], parts, k)
	}
	return f, f.readDirectory(ctx, int(parts))
}

func (f *file) readDirectory(ctx context.Context, parts int) error {
	size := int64(directorySize(parts))
	data, err := f.readAt(ctx, prefixSize, size)
	if err != nil {
		return err
	}
	r, offset := codec.NewReader(data), prefixSize+size
	f.parts = make([]part, parts)
	for i := range f.parts {
		f.parts[i] = part{label: r.Uint32(), sum: r.Uint32(), offset: offset, size: int64(min(r.Uint64(), maxPart))}
		offset += aligned(f.parts[i].size)
	}
	if r.Uint32() != codec.Checksum(data[:parts*entrySize]) {
		return f.damaged("its directory fails its checksum")
	}
	return nil
}

func (f *file) readAt(ctx context.Context, offset, size int64) ([]byte, error) {
	return f.fill(ctx, make([]byte, size), offset)
}

func (f *file) fill(ctx context.Context, data []byte, offset int64) ([]byte, error) {
	switch err := f.store.ReadAt(ctx, f.name, data, offset); {
	case errors.Is(err, blob.ErrShort) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrUnreadable):
		return nil, &DamageError{f.name, err}
	case err != nil:
		return nil, fmt.Errorf("reading %s: %w", f.name, err)
	}
	return data, nil
}

// Parts are fetched together when they lie close, because a request to an object
// store costs about as much as reading maxGap more bytes. A reader holds only
// spansAtOnce times maxSpan bytes at a time, unless one part is larger.
const (
	maxGap      = 128 << 10
	maxSpan     = 4 << 20
	spansAtOnce = 4
)

// spans divides parts, which must be in file order, into those that share a request.
func spans(parts []part) (spans [][]part) {
	for len(parts) > 0 {
		n := 1
		for n < len(parts) && parts[n].offset-parts[n-1].end() <= maxGap && parts[n].end()-parts[0].offset <= maxSpan {
			n++
		}
		spans, parts = append(spans, parts[:n]), parts[n:]
	}
	return spans
}

// read verifies the parts, which must be in file order, and passes each to
// visit, which must read all of it and may keep references into it.
func (f *file) read(ctx context.Context, parts []part, visit func(part, *codec.Reader) error) error {
	return f.readSpans(ctx, spans(parts), spansAtOnce, visit)
}

func (f *file) readSpans(ctx context.Context, spans [][]part, atOnce int, visit func(part, *codec.Reader) error) error {
	fetch := func(ctx context.Context, span []part) ([]byte, error) {
		return f.readAt(ctx, span[0].offset, sizeOf(span))
	}
	return Ahead(ctx, spans, atOnce, fetch, func(span []part, fetched []byte, err error) error {
		if err != nil {
			return err
		}
		return f.visitSpan(span, fetched, visit)
	})
}

// spareSpans holds memory that stream has finished with.
var spareSpans = sync.Pool{New: func() any { return new([maxSpan]byte) }}

// stream is read for a visit that keeps no reference into a part.
func (f *file) stream(ctx context.Context, parts []part, visit func(part, *codec.Reader) error) error {
	fetch := func(ctx context.Context, span []part) ([]byte, error) {
		if size := sizeOf(span); size > maxSpan/2 && size <= maxSpan {
			return f.fill(ctx, spareSpans.Get().(*[maxSpan]byte)[:size], span[0].offset)
		}
		return f.readAt(ctx, span[0].offset, sizeOf(span))
	}
	return Ahead(ctx, spans(parts), spansAtOnce, fetch, func(span []part, fetched []byte, err error) error {
		if err != nil {
			return err
		}
		if cap(fetched) == maxSpan {
			defer spareSpans.Put((*[maxSpan]byte)(fetched[:maxSpan]))
		}
		return f.visitSpan(span, fetched, visit)
	})
}

func sizeOf(span []part) int64 { return span[len(span)-1].end() - span[0].offset }

func (f *file) visitSpan(span []part, fetched []byte, visit func(part, *codec.Reader) error) error {
	for _, p := range span {
		data := fetched[p.offset-span[0].offset:][:p.size]
		if codec.Checksum(data) != p.sum {
			return f.damaged("the part at offset %d fails its checksum", p.offset)
		}
		if err := visit(p, codec.NewReader(data)); err != nil {
			return err
		}
	}
	return nil
}

// verify checks all of a file against its checksums.
func verify(ctx context.Context, store blob.Store, name string, k kind) error {
	return verifyHead(ctx, store, name, k, math.MaxInt64)
}

// verifyHead checks a file's directory, and the parts that lie within so many bytes of its start.
func verifyHead(ctx context.Context, store blob.Store, name string, k kind, bytes int64) error {
	f, err := open(ctx, store, name, k)
	if err != nil {
		return err
	}
	parts := slices.DeleteFunc(f.parts, func(p part) bool { return p.end() > bytes })
	return f.stream(ctx, parts, func(part, *codec.Reader) error { return nil })
}

// VerifyBase reads all of a base file, and fails with ErrDamaged if it is not what was stored.
func VerifyBase(ctx context.Context, store blob.Store, name string) error {
	return verify(ctx, store, name, baseFile)
}

// VerifyDelta is VerifyBase for a delta file.
func VerifyDelta(ctx context.Context, store blob.Store, name string) error {
	return verify(ctx, store, name, deltaFile)
}

// VerifyDeltaHead is VerifyDelta for what lies within so many bytes of the file's start.
func VerifyDeltaHead(ctx context.Context, store blob.Store, name string, bytes int64) error {
	return verifyHead(ctx, store, name, deltaFile, bytes)
}

// VerifyCheckpoint is VerifyBase for a checkpoint file.
func VerifyCheckpoint(ctx context.Context, store blob.Store, name string) error {
	return verify(ctx, store, name, checkpointFile)
}

// finish reports whether a part decoded cleanly. Any part may end with extensions. One that needs a
// newer release is not damage, or the coordinator would replace a sound file.
func (f *file) finish(r *codec.Reader) error {
	r.TrailingExtensions(nil)
	switch err := r.Finish(); {
	case errors.Is(err, codec.ErrTooNew):
		return fmt.Errorf("%s: %w", f.name, err)
	case err != nil:
		return f.damaged("%v", err)
	}
	return nil
}

func (f *file) damaged(format string, args ...any) error {
	return &DamageError{f.name, fmt.Errorf(format, args...)}
}
