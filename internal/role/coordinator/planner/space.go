package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxBackoff bounds the pause after repeated failures, and so how long work takes to resume.
	maxBackoff = 4 * time.Second
	// roomCheckEvery is the pause before work that did not fit is considered again.
	roomCheckEvery = time.Second
	// maxWriteFailures in a row are taken to mean that the store may be full.
	maxWriteFailures = 3
)

// backoff spaces out attempts at work that keeps failing. Each attempt may read, encode and
// write hundreds of megabytes before it fails, so a fixed short pause would keep cores busy.
type backoff struct{ pause time.Duration }

// next returns the pause after one more failure.
func (b *backoff) next() time.Duration {
	b.pause = min(max(retryPause, 2*b.pause), maxBackoff)
	return b.pause
}

func (b *backoff) reset() { b.pause = 0 }

func (b *backoff) failing() bool { return b.pause > 0 }

// hasRoom reports whether new work may write so many bytes, after what work in progress will
// write. Seals come first, since the logs are trimmed, and compactions committed, only by them.
func (c *compactor) hasRoom(bytes int) bool {
	bytes += (2 + copies) * c.ingest.sealingBytes
	for _, task := range c.all {
		if !task.ready {
			bytes += c.compactionBytes(task.input) * 4 / 3 // Up to a quarter of its rows may be evicted.
		} else {
			bytes += (1 + copies) * c.remnantBytes(task) // A seal has yet to write these rows again.
		}
	}
	return int64(bytes) <= c.store.ForCompaction()
}

// freesRoom reports whether so little of r is live that it may be rewritten in the space that is kept for deletes.
func (c *compactor) freesRoom(r view.Region) bool {
	bytes := c.compactionBytes(r)
	return bytes <= min(disk.SmallWrite, r.Size()) && int64(bytes) < c.store.Free
}

// compactionBytes estimates the space that rewriting r takes until its old files go. It counts
// the query nodes' copies too, because a store that can be measured often shares their disk.
func (c *compactor) compactionBytes(r view.Region) int {
	return (1 + copies) * liveBytes(&r, c.stats.of(r))
}

// makeRoom gives up the finished compactions while nothing can be written. Only a seal can commit
// them, and in a store that cannot be measured their outputs may have taken the room that it needs.
func (c *compactor) makeRoom() {
	if !c.ingest.cannotWrite() {
		return
	}
	var prefixes []string
	c.all = slices.DeleteFunc(c.all, func(task *compaction) bool {
		waiting := task.awaitsSeal()
		if waiting {
			prefixes = append(prefixes, task.prefixes...)
		}
		return waiting
	})
	c.gc.discardJobs(prefixes)
}
