package meta

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/parcelbright/tidewater/internal/base/disk"
)

// etcd ends its process when it cannot write to its disk, and that process may have every other
// role too. So an incarnation starts only if it can allocate the space that it needs for a long
// while, and one whose write fails nevertheless is abandoned and replaced.

const (
	// walSegmentBytes is the size of etcd's log files, of which it allocates two in advance.
	// Its own 64 MB would make a member wait for that much more room.
	walSegmentBytes = 8 << 20
	// databaseBytes is allocated for etcd's database. It is several times what a thousand nodes need.
	databaseBytes = 8 << 20
	// roomToStart is a little less than an incarnation allocates, so a node that is restarted
	// on a full disk has room once it has erased the last one's files.
	roomToStart = 2*walSegmentBytes + databaseBytes*3/4
)

func init() { wal.SegmentSizeBytes = walSegmentBytes }

// errScratch means that etcd cannot use the node's disk.
var errScratch = errors.New("etcd cannot use its folder")

// prepareScratch erases the files of earlier incarnations, and checks that there is room for another.
func (s *Server) prepareScratch() error {
	root := filepath.Join(s.Dir, "etcd")
	err := errors.Join(os.RemoveAll(root), os.MkdirAll(root, 0o700))
	if free := disk.Measure(root).Free; err == nil && free < roomToStart {
		err = fmt.Errorf("%w: it needs %d MiB, and %d are free", syscall.ENOSPC, roomToStart>>20, free>>20)
	}
	if err != nil {
		return fmt.Errorf("%w %s: %w", errScratch, root, err)
	}
	if s.abandoned.Load() > 0 {
		if err := probeScratch(root); err != nil {
			return fmt.Errorf("%w, and its folder still cannot be written: %w", errFatal, err)
		}
	}
	return nil
}

// probeScratch writes about as many files and bytes as an incarnation needs, and erases them. A disk that is over
// its quota or out of inodes can report free space. Every start on it would fail, and count towards maxAbandoned.
func probeScratch(root string) error {
	const files = 8
	dir, zeros := filepath.Join(root, "probe"), make([]byte, roomToStart/files)
	err := os.Mkdir(dir, 0o700)
	for i := 0; i < files && err == nil; i++ {
		err = os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), zeros, 0o600)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

// scratchDir returns the next incarnation's folder, which no abandoned one has used.
func (s *Server) scratchDir() string {
	abandoned := s.abandoned.Load()
	if abandoned == 0 {
		return filepath.Join(s.Dir, "etcd")
	}
	return filepath.Join(s.Dir, "etcd", strconv.FormatInt(abandoned, 10))
}

// allocateDatabase sets space aside for the database in dir, if the file system can.
func allocateDatabase(dir string) {
	_ = disk.Preallocate(filepath.Join(dir, "member", "snap", "db"), min(databaseBytes, disk.Measure(dir).Free))
}

// freeLog gives back the space of an abandoned incarnation's log, which it keeps open and never
// reads. Its database is mapped into memory, so that must keep its length.
func freeLog(dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if ext := filepath.Ext(path); ext == ".wal" || ext == ".tmp" {
			_ = os.Truncate(path, 0)
		}
		return nil
	})
}

// fatalHook takes the place of the exit or the panic that follows etcd's fatal errors.
// It cancels a context with the error as its cause.
type fatalHook struct{ fail context.CancelCauseFunc }

// OnWrite never returns. The goroutine that failed keeps its locks, so nothing that it
// left half done can be read.
func (h fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zap.Field) {
	err := errors.New(entry.Message)
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	h.fail(fmt.Errorf("%w: %w", errFatal, err))
	select {}
}

// errFatal means that an incarnation met an error from which etcd does not recover.
var errFatal = errors.New("etcd failed")
