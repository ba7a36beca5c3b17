// Package disk measures free space, and says how much of it each kind of work may use.
//
// Invariant: as a disk fills, work stops in the order in which it can be spared. Inserts
// stop first, then compaction, then all other large files. The last of the space is left for
// deletes, ticks, log checkpoints and metadata, without which no space could be freed again.
package disk

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
)

// maxReserve is enough to rewrite a few of the largest regions on a disk that every role shares.
const maxReserve = 2 << 30

// Space describes a file system at one moment.
type Space struct {
	Total, Free int64
	Device      uint64 // tells file systems apart; 0 if unknown
}

// Unlimited stands for a file system that cannot be measured. Its writes fail when they fail.
var Unlimited = Space{Total: math.MaxInt64 / 2, Free: math.MaxInt64 / 2}

// Measure describes the file system that holds path, or that would hold it if it existed.
func Measure(path string) Space {
	info, err := os.Stat(path)
	for os.IsNotExist(err) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		info, err = os.Stat(path)
	}
	var fs syscall.Statfs_t
	if err != nil || syscall.Statfs(path, &fs) != nil || fs.Blocks == 0 {
		return Unlimited
	}
	return Space{
		Total: int64(fs.Blocks) * int64(fs.Bsize), Free: int64(fs.Bavail) * int64(fs.Bsize),
		Device: uint64(info.Sys().(*syscall.Stat_t).Dev),
	}
}

// Reserve returns the free space that inserts must leave.
func (s Space) Reserve() int64 { return min(s.Total/4, maxReserve) }

// ForInserts returns the bytes that inserts may still use. It is negative once they have none.
func (s Space) ForInserts() int64 { return s.Free - s.Reserve() }

// ForCompaction returns the bytes that rewriting files may still use.
func (s Space) ForCompaction() int64 { return s.Free - s.Reserve()/4 }

// NearlyFull reports whether inserts are refused, or soon will be.
func (s Space) NearlyFull() bool { return s.ForInserts() < s.Reserve()/4 }

// SmallWrite is more than a catalog, a view or a seal of ordinary deletes takes.
const SmallWrite = 256 << 10

// CheckRoom returns an error that matches syscall.ENOSPC if writing size bytes under path
// would use space that the logs and the metadata may need. Small writes are always allowed.
func CheckRoom(path string, size int) error {
	if size <= SmallWrite {
		return nil
	}
	s := Measure(path)
	if kept := s.Reserve() / 8; s.Free-int64(size) < kept {
		return fmt.Errorf("%w: %s has %d bytes free, and the last %d are kept for deletes", syscall.ENOSPC, path, s.Free, kept)
	}
	return nil
}
