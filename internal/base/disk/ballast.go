package disk

import (
	"os"
	"sync"
)

// maxBallast is room for about a million deletes.
const maxBallast = 16 << 20

// Ballast is disk space that is allocated in advance, so that it can be given back when another
// program has filled the disk. Its file has no name: copies of the folder leave it out, and
// it is freed if the process dies. The zero value holds nothing. It is safe for concurrent use.
type Ballast struct {
	mu   sync.Mutex // guards file
	file *os.File
}

// Acquire allocates the ballast in dir, unless it is already held or the disk is short of space.
func (b *Ballast) Acquire(dir string, s Space) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	size := min(s.Total/64, maxBallast)
	if b.file != nil || s.ForCompaction() < 2*size {
		return nil
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	file, err := allocate(dir, size)
	b.file = file
	return err
}

// Release frees the ballast, and reports whether it was held.
func (b *Ballast) Release() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file == nil {
		return false
	}
	_ = b.file.Close() // Nothing was written to it.
	b.file = nil
	return true
}
