package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
)

const (
	// segmentBytes bounds how much trimmed log can linger in one file.
	segmentBytes = 64 << 20
	// keptBuffer is the largest frame buffer kept between writes.
	keptBuffer = 8 << 20
)

// wal is the log on disk: numbered segment files of frames. A checkpoint starts
// a new segment, and names the oldest one that still matters.
//
// Invariant: only the last frame of the last segment can be unsynced.
type wal struct {
	fs       FS
	segments []segment // the live ones, oldest first
	file     File      // the last of them, if any
	size     int       // its synced length
	next     uint64    // the next segment's number
	garbage  []uint64  // segments to remove after the next checkpoint
	buf      []byte
	failed   bool // the last write failed, and may have left part of a frame
}

type segment struct {
	number          uint64
	lowest, highest uint64 // of the indexes ever written to it, or 0 if there were none
}

func (s *segment) add(b *batch) {
	if n := len(b.entries); n > 0 {
		first := b.entries[0].GetIndex()
		s.lowest = min(cmp.Or(s.lowest, first), first)
		s.highest = max(s.highest, b.entries[n-1].GetIndex())
	}
}

// firstStored returns an index below which no file holds any entry.
func (w *wal) firstStored() uint64 {
	if len(w.garbage) > 0 {
		return 0
	}
	first := uint64(math.MaxUint64)
	for _, s := range w.segments {
		first = min(first, cmp.Or(s.lowest, first))
	}
	return first
}

const segmentPattern = "%016x.wal"

func segmentName(number uint64) string { return fmt.Sprintf(segmentPattern, number) }

// write makes b durable. With whole set, b is a checkpoint and all the entries
// after it. After an error the only valid next write is the same one, or a whole one.
func (w *wal) write(b *batch, whole bool) (err error) {
	defer func() { w.failed = err != nil }()
	if b.checkpoint == nil && w.size < segmentBytes {
		b.oldest = w.segments[0].number
		return w.extend(b)
	}
	obsolete := 0
	if whole {
		obsolete = len(w.segments)
	}
	if whole && w.failed && w.file != nil {
		// Only the last segment may end in a torn frame, and this one is about to have a successor.
		if err := errors.Join(w.file.Truncate(int64(w.size)), w.file.Sync()); err != nil {
			return err
		}
	}
	for b.checkpoint != nil && obsolete < len(w.segments) &&
		w.segments[obsolete].highest <= b.checkpoint.base.through.index {
		obsolete++
	}
	if err := w.roll(b, obsolete); err != nil {
		return err
	}
	if b.checkpoint != nil && failpoint.Hit("log/trim") == nil {
		// Whatever resists removal is tried again after the next checkpoint.
		w.garbage = slices.DeleteFunc(w.garbage, func(number uint64) bool {
			err := w.fs.Remove(segmentName(number))
			return err == nil || errors.Is(err, fs.ErrNotExist)
		})
	}
	return nil
}

// extend adds b to the last segment.
func (w *wal) extend(b *batch) error {
	last := &w.segments[len(w.segments)-1]
	n, err := w.put(w.file, place{last.number, w.size}, b)
	if err == nil {
		w.size += n
		last.add(b)
	}
	return err
}

// roll starts a segment with b, and lets go of the oldest few.
func (w *wal) roll(b *batch, obsolete int) error {
	segments := append(slices.Clone(w.segments[obsolete:]), segment{number: w.next})
	segments[len(segments)-1].add(b)
	b.oldest = segments[0].number

	file, err := w.fs.Open(segmentName(w.next))
	if err != nil {
		return err
	}
	if w.failed { // The file may hold part of a longer frame.
		if err := file.Truncate(0); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	n, err := w.put(file, place{segment: w.next}, b)
	if err == nil {
		err = w.fs.Sync()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	_ = w.close() // It is synced, so there is nothing to lose.
	for _, s := range w.segments[:obsolete] {
		w.garbage = append(w.garbage, s.number)
	}
	w.segments, w.file, w.size = segments, file, n
	w.next++
	return nil
}

// put writes and syncs one frame, and returns its length.
func (w *wal) put(file File, at place, b *batch) (int, error) {
	frame := appendFrame(slices.Grow(w.buf[:0], frameHeader+sizeOf(b.entries)), at, b)
	if cap(frame) <= keptBuffer {
		w.buf = frame
	}
	err := failpoint.Hit("log/write")
	if err == nil {
		_, err = file.WriteAt(frame, int64(at.offset))
	}
	if err == nil {
		err = failpoint.Hit("log/sync")
	}
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		// After a failed sync the kernel may show, and call clean, pages that
		// the disk never got. A retry rewrites them; a restart must not read them.
		_ = file.Truncate(int64(at.offset))
	}
	return len(frame), err
}

func (w *wal) close() error {
	if w.file == nil {
		return nil
	}
	file := w.file
	w.file = nil
	return file.Close()
}
