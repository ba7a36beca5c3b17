package blob

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"strconv"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/panics"
)

var (
	// ErrPruned means that a record's number has been pruned. It matches both
	// ErrNotFound and ErrExists: there is nothing to read, yet the number is taken.
	ErrPruned error = prunedError{}
	// ErrDamaged means that a record failed its checksum.
	ErrDamaged = errors.New("damaged record")
)

type prunedError struct{}

func (prunedError) Error() string        { return "record was pruned" }
func (prunedError) Is(target error) bool { return target == ErrNotFound || target == ErrExists }

// pruneBlock is how many numbers one tombstone stands for. It trades old
// records kept, 63 at most, against the number of tombstones.
const pruneBlock = 64

// pruneAtMost is how many records, and how many spares, one Prune deletes. A backlog of days then holds up its caller for a minute or so at a time.
const pruneAtMost = 16 * pruneBlock

// Ledger is a chain of immutable records, numbered from 1 with no gaps. To
// publish a number is to win it: whoever read record n and publishes n+1 has
// made a compare-and-swap, which also fences a deposed writer.
//
// Deleting old records would break that, because a publisher that slept
// through the deletion finds its number free again. So Prune first writes a
// tombstone for each block of numbers, and every operation looks for the
// tombstone *after* touching the record. If there is none, the block was whole
// when the record was touched, and what was seen is the truth. A listing,
// which no store makes atomic, is trusted only for what it shows.
//
// A Ledger is safe for concurrent use, by several processes too.
type Ledger struct {
	store  Store
	folder string

	mu     sync.Mutex // guards the fields below
	newest uint64     // the highest number known to be published
	data   []byte     // that record
	spared uint64     // the last number known to have a spare

	listed     bool   // the folder has been listed, which the first search for the end does
	end        uint64 // the highest number known to be taken, whether or not it has been read
	unverified int    // searches for the end since the last that was verified

	floor, settled sighting // see tombstones.go
}

// NewLedger returns the ledger under folder, such as "views/".
func NewLedger(store Store, folder string) *Ledger {
	return &Ledger{store: store, folder: path.Clean(folder)}
}

func (l *Ledger) record(n uint64) string { return fmt.Sprintf("%s/records/%020d", l.folder, n) }

// Object returns the name under which record n is stored.
func (l *Ledger) Object(n uint64) string { return l.record(n) }

// Latest returns a record that was the newest at some moment during the call,
// or 0 and nil if there is none. It costs two small reads if nothing has
// changed. The caller must not modify data.
func (l *Ledger) Latest(ctx context.Context) (n uint64, data []byte, err error) {
	for {
		known, data := l.known()
		n, err := l.End(ctx, known)
		if err != nil {
			return 0, nil, err
		}
		if n == known {
			return n, data, nil
		}
		switch data, err = l.Get(ctx, n); {
		case err == nil:
			return n, data, nil
		case !errors.Is(err, ErrPruned):
			return 0, nil, err
		}
		// The ledger has moved on, or its newest record is lost.
		if next, err := l.taken(ctx, n+1); err != nil {
			return 0, nil, err
		} else if !next {
			return 0, nil, fmt.Errorf("%w: %s is pruned and has no successor", ErrDamaged, l.record(n))
		}
	}
}

// End returns the last taken number, given that all through low are.
func (l *Ledger) End(ctx context.Context, low uint64) (uint64, error) {
	l.mu.Lock()
	l.unverified++
	listed, verify := l.listed, l.unverified >= verifyEvery
	low = max(low, l.end)
	l.mu.Unlock()
	if !listed {
		highest, err := l.highestListed(checkedLater(ctx))
		if err != nil {
			return 0, err
		}
		low = max(low, highest)
	}
	end, err := l.gallop(ctx, low)
	if err != nil {
		return 0, err
	}
	if verify {
		later, err := l.verifyEnd(ctx, end)
		if err == nil && later > end {
			end, err = l.gallop(ctx, later)
		}
		if err != nil {
			return 0, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listed, l.end = true, max(l.end, end)
	if verify {
		l.unverified = 0
	}
	return end, nil
}

// gallop searches forward from low, and stops only on finding the very next number free.
func (l *Ledger) gallop(ctx context.Context, low uint64) (uint64, error) {
	for start, step := low, uint64(1); step > 0; {
		switch taken, err := l.taken(ctx, low+step); {
		case err != nil:
			return 0, err
		case taken:
			low += step
			step = low - start
		default:
			start, step = low, step/2
		}
	}
	return low, nil
}

// taken reports whether record n is there, or has been pruned.
func (l *Ledger) taken(ctx context.Context, n uint64) (bool, error) {
	found, err := l.hasRecord(ctx, n)
	if err != nil || found {
		return found, err
	}
	if err = l.checkUnpruned(ctx, n); errors.Is(err, ErrPruned) {
		return true, nil
	}
	return false, err
}

// Get returns record n, or ErrNotFound. The caller must not modify it.
func (l *Ledger) Get(ctx context.Context, n uint64) ([]byte, error) {
	framed, err := l.store.Get(checkedLater(ctx), l.record(n))
	if pruned := l.checkUnpruned(ctx, n); pruned != nil {
		return nil, pruned
	}
	var data []byte
	if err == nil {
		data, err = unframe(n, framed)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrUnreadable) {
		data, err = l.readSpare(ctx, n, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.record(n), err)
	}
	l.learn(n, data)
	return data, nil
}

// ReadParts lets read fill buffers from parts of record n. What it has read counts only if ReadParts succeeds.
// The record's checksum covers only the whole, so the caller must have its own.
func (l *Ledger) ReadParts(ctx context.Context, n uint64, read func(readAt func(p []byte, offset int64) error) error) error {
	readAt := func(p []byte, offset int64) error { return l.store.ReadAt(ctx, l.record(n), p, recordHeader+offset) }
	if err := read(readAt); err != nil {
		return err
	}
	return l.checkUnpruned(ctx, n)
}

// Publish makes data record n, which must follow a published record or be 1.
//
// ErrExists means that the ledger has moved on: read Latest and think again.
// (If it is also ErrPruned, it moved so far that nobody can tell whose record
// n was.) After any other error the outcome is unknown; calling again with the
// same bytes settles it, since a record with those bytes counts as one's own.
// Writers that must tell their records apart put something unique in them.
func (l *Ledger) Publish(ctx context.Context, n uint64, data []byte) error {
	return l.PublishIf(ctx, n, data, func() error { return nil })
}

// PublishIf is Publish, unless a precondition fails. That runs beside the ledger's own checks of the store.
func (l *Ledger) PublishIf(ctx context.Context, n uint64, data []byte, precondition func() error) error {
	if n == 0 {
		return errors.New("records are numbered from 1")
	}
	ctx = SharingCheck(ctx)
	var beside panics.Group
	beside.Go(precondition)
	end, err := l.verifyEnd(ctx, n-1)
	if unmet := beside.Wait(); unmet != nil {
		return unmet
	}
	if err != nil {
		return fmt.Errorf("cannot publish %s: %w", l.record(n), err)
	}
	l.mu.Lock()
	end = max(end, l.end)
	l.mu.Unlock()
	if end < n {
		err = l.store.Put(checkedLater(ctx), l.record(n), frame(n, data))
	}
	if end >= n || errors.Is(err, ErrExists) {
		return l.compareWithWinner(ctx, n, data)
	}
	if err == nil {
		err = l.checkUnprunedWithin(ctx, n, 0) // the next Prune removes what we left
	}
	if err == nil {
		l.learn(n, bytes.Clone(data))
	}
	return err
}

// compareWithWinner is the end of a Publish that found its number taken.
func (l *Ledger) compareWithWinner(ctx context.Context, n uint64, data []byte) error {
	winner, err := l.Get(ctx, n)
	switch {
	case errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPruned):
		// The record is missing, so the next search for the end must look beyond it.
		l.mu.Lock()
		l.listed = false
		l.mu.Unlock()
	case err != nil || bytes.Equal(winner, data):
		return err
	}
	return exists(l.record(n))
}

// Prune lets go of the records numbered below keep. It always keeps the
// newest, with a spare, and works in blocks, so that up to 63 more may stay for a while. A backlog takes several calls.
func (l *Ledger) Prune(ctx context.Context, keep uint64) error {
	newest, _, err := l.Latest(ctx)
	if err != nil {
		return err
	}
	// A spare that was put into a store which has been rolled back would hide that.
	if err := l.Verify(ctx, newest); err != nil {
		return err
	}
	keep = min(keep, newest)
	keep -= keep % pruneBlock
	objects, err := l.store.List(ctx, l.folder+"/records/")
	if err != nil {
		return err
	}
	buried := ""
	for _, object := range objects[:min(len(objects), pruneAtMost)] {
		n, err := strconv.ParseUint(path.Base(object.Name), 10, 64)
		if err != nil || n >= keep {
			continue
		}
		if buried != l.tombstone(n) {
			buried = l.tombstone(n)
			if err := l.store.Put(ctx, buried, []byte{recordVersion}); err != nil && !errors.Is(err, ErrExists) {
				return err
			}
		}
		if err := l.store.Delete(ctx, object.Name); err != nil {
			return err
		}
	}
	if err := l.keepOneSpare(ctx, newest); err != nil || buried == "" {
		return err
	}
	return l.pruneTombstones(ctx)
}

func (l *Ledger) known() (uint64, []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.newest, l.data
}

func (l *Ledger) learn(n uint64, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n > l.newest {
		l.newest, l.data = n, data
	}
}

// A stored record is: version (1 byte), number (8), data, CRC-32C of all that (4).
const (
	recordVersion = 1
	recordHeader  = 9
)

func frame(n uint64, data []byte) []byte {
	b := append(make([]byte, 0, recordHeader+len(data)+crc32.Size), recordVersion)
	b = append(binary.LittleEndian.AppendUint64(b, n), data...)
	return binary.LittleEndian.AppendUint32(b, codec.Checksum(b))
}

func unframe(n uint64, b []byte) ([]byte, error) {
	end := len(b) - crc32.Size
	switch {
	case end < recordHeader || codec.Checksum(b[:end]) != binary.LittleEndian.Uint32(b[end:]):
		return nil, fmt.Errorf("%w: wrong checksum", ErrDamaged)
	case b[0] != recordVersion:
		return nil, fmt.Errorf("record has version %d, and this program reads only %d", b[0], recordVersion)
	case binary.LittleEndian.Uint64(b[1:]) != n:
		return nil, fmt.Errorf("%w: it holds number %d", ErrDamaged, binary.LittleEndian.Uint64(b[1:]))
	}
	return b[recordHeader:end:end], nil
}
