package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// errDamaged means that something once synced is missing or altered.
var errDamaged = errors.New("the stored log is damaged")

// errUnreadable is damage that the file system reports. Unlike the rest, it may pass.
var errUnreadable = fmt.Errorf("%w, or cannot be read at present", errDamaged)

// ErrBadFolder means that a log's folder cannot be listed, so that it can hold neither that log nor a copy.
var ErrBadFolder = errors.New("the log's folder cannot be used")

// blameFile wraps an error from reading or reopening a log file in errUnreadable, unless a new file would fare no better.
func blameFile(err error) error { return blame(errUnreadable, err) }

// blame wraps an error in a cause, unless it shows a shortage that is no fault of one file or folder.
func blame(cause, err error) error {
	for _, shortage := range []error{
		syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EINTR, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS,
	} {
		if errors.Is(err, shortage) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", cause, err)
}

// stored is what a folder holds.
type stored struct {
	identity
	log *memLog
}

// openWAL reads a folder, and cuts off a torn last frame. It returns nil for an
// empty log. With errDamaged it still returns a wal, which leaves the files as
// they are until its first checkpoint.
func openWAL(fs FS) (*wal, *stored, error) {
	names, err := fs.List()
	if err != nil {
		return nil, nil, blame(ErrBadFolder, err)
	}
	w := &wal{fs: fs, next: 1}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentPattern, &number); err == nil && name == segmentName(number) {
			w.garbage, w.next = append(w.garbage, number), number+1
		}
	}
	s, err := w.load()
	return w, s, err
}

func (w *wal) load() (*stored, error) {
	if w.next == 1 {
		return nil, nil
	}
	newest := w.next - 1
	last, size, err := w.read(newest, true)
	unborn := err == nil && len(last) == 0 // The power went as the segment was made.
	if unborn {
		if newest--; newest == 0 {
			return nil, w.forgetNewest()
		}
		last, size, err = w.read(newest, false)
	}
	if err != nil {
		return nil, err
	}

	var all replay
	for number := last[0].oldest; number < newest; number++ {
		batches, _, err := w.read(number, false)
		if err != nil {
			return nil, err
		}
		all.add(number, batches)
	}
	all.add(newest, last)
	s, err := all.finish()
	if err == nil && unborn {
		err = w.forgetNewest()
	}
	if err != nil {
		return nil, err
	}
	if err := w.resume(all.segments, size); err != nil {
		return nil, err
	}
	return s, nil
}

// read returns a segment's batches and the length of their frames.
func (w *wal) read(number uint64, mayBeTorn bool) (batches []*batch, size int, err error) {
	name := segmentName(number)
	if !slices.Contains(w.garbage, number) {
		return nil, 0, fmt.Errorf("%w: %s is missing", errDamaged, name)
	}
	file, err := w.fs.ReadFile(name)
	if err != nil {
		return nil, 0, blameFile(err)
	}
	for size < len(file) || size == 0 {
		body, version, ok := frameAt(file, place{number, size})
		if !ok && size > 0 && bytes.Count(file[size:], []byte{0}) == len(file)-size {
			break
		}
		if !ok && mayBeTorn && !frameAfter(file, place{number, size}) {
			break
		}
		if ok && version != frameVersion {
			return nil, 0, fmt.Errorf("%s has format %d, and this program reads %d", name, version, frameVersion)
		}
		b := new(batch)
		if !ok || codec.Unmarshal(body, b) != nil {
			return nil, 0, fmt.Errorf("%w: %s at byte %d", errDamaged, name, size)
		}
		batches, size = append(batches, b), size+frameHeader+len(body)
	}
	return batches, size, nil
}

// forgetNewest removes the newest file, so that its number is used again.
func (w *wal) forgetNewest() error {
	w.next--
	w.garbage = w.garbage[:len(w.garbage)-1]
	return errors.Join(w.fs.Remove(segmentName(w.next)), w.fs.Sync())
}

// resume reopens the last segment for writing. It syncs, because a killed
// process may have left frames that only the kernel holds.
func (w *wal) resume(segments []segment, size int) error {
	file, err := w.fs.Open(segmentName(w.next - 1))
	if err != nil {
		return blameFile(err)
	}
	if err := errors.Join(file.Truncate(int64(size)), file.Sync(), w.fs.Sync()); err != nil {
		return errors.Join(err, file.Close())
	}
	w.segments, w.file, w.size = segments, file, size
	w.garbage = slices.DeleteFunc(w.garbage, func(number uint64) bool { return number >= segments[0].number })
	return nil
}

// replay folds batches into the state that they describe.
type replay struct {
	segments   []segment
	checkpoint *checkpoint
	hard       hardState
	entries    []*pb.Entry // consecutive; they may start before the checkpoint
}

func (p *replay) add(number uint64, batches []*batch) {
	s := segment{number: number}
	for _, b := range batches {
		s.add(b)
		p.hard = b.hard
		if b.checkpoint != nil {
			p.checkpoint = b.checkpoint
		}
		if len(b.entries) > 0 {
			keep := 0
			if len(p.entries) > 0 {
				if n := b.entries[0].GetIndex() - p.entries[0].GetIndex(); n <= uint64(len(p.entries)) {
					keep = int(n)
				}
			}
			p.entries = append(p.entries[:keep], b.entries...)
		}
	}
	p.segments = append(p.segments, s)
}

func (p *replay) finish() (*stored, error) {
	if p.checkpoint == nil {
		return nil, fmt.Errorf("%w: it has no checkpoint", errDamaged)
	}
	log := newMemLog(p.checkpoint.base)
	trimmed := log.base.through.index
	entries := slices.DeleteFunc(p.entries, func(e *pb.Entry) bool { return e.GetIndex() <= trimmed })
	if len(entries) > 0 && entries[0].GetIndex() == trimmed+1 {
		log.append(entries)
	}
	log.hard = p.hard
	if len(log.entries) < len(entries) || p.hard.commit < trimmed || p.hard.commit > log.last().index {
		return nil, fmt.Errorf("%w: entries are missing", errDamaged)
	}
	return &stored{identity: p.checkpoint.identity, log: log}, nil
}
