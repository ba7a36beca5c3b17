package disk

import (
	"math/rand/v2"
	"os"
	"time"
)

const (
	// trickleBytes are worth a request to the disk.
	trickleBytes = 256 << 10
	// trickleAge is well within the half minute after which the kernel writes every file's pages at once.
	trickleAge = 12 * time.Second
)

// Trickle sends a file to the disk as it is appended to, so that the kernel finds no burst to write. It gathers
// small appends, for which a request would cost more than the write did. The zero value is for a new file.
type Trickle struct {
	// Sent is the offset up to which writeback has been started.
	Sent int64
	due  time.Time // when the bytes after it must be sent, or zero if there are none
}

// Grown notes that a file now has some size. It has no use for errors, so the file's contents must have checksums.
func (t *Trickle) Grown(f *os.File, size int64) {
	now := time.Now()
	if t.due.IsZero() {
		t.due = now.Add(trickleAge/2 + rand.N(trickleAge)) // Files that grow together are then not sent together.
	}
	if size-t.Sent >= trickleBytes || now.After(t.due) {
		_ = WriteBack(f, t.Sent, size)
		*t = Trickle{Sent: size}
	}
}
