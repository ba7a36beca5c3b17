package planner

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/base/failure"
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

// SetStoreSpace describes the disk under the object store, if that is a folder.
func (p *Planner) SetStoreSpace(s disk.Space) { p.store = s }

// regionBytes is the greatest size of a new region. On a small disk it is less than the policy's,
// so that a region that has doubled can still be rewritten once inserts have been refused.
// Otherwise deleting its rows would never free their space.
func (p *Planner) regionBytes() int { return min(p.policy.regionBytes(), int(p.store.Reserve()/8)) }

// hasRoom reports whether new work may write so many bytes, after what work in progress will
// write. Seals come first, since the logs are trimmed, and compactions committed, only by them.
func (p *Planner) hasRoom(bytes int) bool {
	for _, c := range p.sealing.cuts {
		bytes += (2 + copies) * c.bytes
	}
	for _, c := range p.compactions.all {
		if !c.ready {
			bytes += p.compactionBytes(c.input) * 4 / 3 // Up to a quarter of its rows may be evicted.
		} else {
			bytes += (1 + copies) * p.remnantBytes(c) // A seal has yet to write these rows again.
		}
	}
	return int64(bytes) <= p.store.ForCompaction()
}

// freesRoom reports whether so little of r is live that it may be rewritten in the space that is kept for deletes.
func (p *Planner) freesRoom(r view.Region) bool {
	bytes := p.compactionBytes(r)
	return bytes <= min(disk.SmallWrite, r.Size()) && int64(bytes) < p.store.Free
}

// compactionBytes estimates the space that rewriting r takes until its old files go. It counts
// the query nodes' copies too, because a store that can be measured often shares their disk.
func (p *Planner) compactionBytes(r view.Region) int {
	rowBytes := r.Size() / max(r.Rows+r.Added, 1)
	return (1 + copies) * p.regions.of(r).live * rowBytes
}

// noteOrphans asks for a view that condemns the files of work that has failed. Otherwise,
// while nothing succeeds, each attempt would leave the store fuller than the last.
func (p *Planner) noteOrphans() { p.collecting.orphaned = p.view.Number }

// noteWriteFailure counts a seal or a view that failed, unless the nodes were merely busy.
func (p *Planner) noteWriteFailure(err error) {
	if !errors.Is(err, failure.Overloaded) {
		p.sealing.writeFailures++
	}
}

// cannotWrite reports whether seals or their views keep failing to reach the store.
func (p *Planner) cannotWrite() bool { return p.sealing.writeFailures >= maxWriteFailures }

// makeRoom gives up the finished compactions while nothing can be written. Only a seal can commit
// them, and in a store that cannot be measured their outputs may have taken the room that it needs.
func (p *Planner) makeRoom() {
	if !p.cannotWrite() {
		return
	}
	var prefixes []string
	p.compactions.all = slices.DeleteFunc(p.compactions.all, func(c *compaction) bool {
		waiting := c.ready && c.cut == nil
		if waiting {
			prefixes = append(prefixes, c.prefixes...)
		}
		return waiting
	})
	p.discardJobs(prefixes)
}

// noteFailedPublish frees what the proposed view does not need, in case the store has no room for it.
func (p *Planner) noteFailedPublish(err error) {
	p.noteWriteFailure(err)
	for _, c := range p.sealing.cuts {
		if c.proposed {
			p.discardSeals(c)
		} else if p.cannotWrite() {
			p.sealAgain(c, "the view before it cannot be published", err)
			return
		}
	}
}
