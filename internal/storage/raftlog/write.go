package raftlog

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// retryWrite is the pause before a failed write is tried again.
	retryWrite = 200 * time.Millisecond
	// DiskTimeout is how long a disk may go without completing a write that is due, whether
	// its writes fail or hang, before it counts as failed. It is far above any healthy sync.
	DiskTimeout = 5 * time.Second
	// settleAfter is how long a commit index or a trim waits for a write to ride on. Its
	// own frame then proves that the one before was synced, so that rot there
	// is not mistaken for a torn tail.
	settleAfter = time.Second
	// maxHeld bounds the replies that wait for a stuck disk. Raft repeats itself.
	maxHeld = 1024
)

// Write is a batch of disk work.
type Write struct {
	wal   *wal
	batch batch
	whole bool
	from  uint64 // the first index that differed from the disk
	// rewrite, unless nil, must be written first. It is a checkpoint and the entries before from, and replaces all the files.
	rewrite *batch
	err     error
}

// Do writes and syncs the batch, on any goroutine. Pass w to Written afterwards.
func (w *Write) Do() {
	if w.rewrite != nil {
		if w.err = w.wal.write(w.rewrite, true); w.err != nil {
			return
		}
		w.rewrite = nil
	}
	w.err = w.wal.write(&w.batch, w.whole)
}

// Err returns the result of the last Do.
func (w *Write) Err() error { return w.err }

// ReplacesLog reports whether all of the older files are removed once the write, or its first part, succeeds.
func (w *Write) ReplacesLog() bool { return w.whole || w.rewrite != nil }

// disk tracks how far the wal lags the memLog, and what is waiting for it.
// Writes are numbered from 1.
type disk struct {
	wal *wal

	due        bool   // something should be written now
	checkpoint bool   // the identity or the snapshot has changed
	trimmed    bool   // a trim has yet to be written
	unwritten  uint64 // the first index that differs; 0 if the whole log does
	commit     uint64 // the commit index last written
	// firstStored is that of the wal after the last write, or 0 before the first.
	firstStored uint64

	issued, synced uint64
	failed         *Write // to be retried
	err            error
	idle           time.Duration // since the last write came back
	stalled        time.Duration // how long the oldest unsynced write has been waiting
	held           []heldMessage
}

// broken reports whether the disk has completed no write for DiskTimeout, although one was due.
func (d *disk) broken() bool { return d.stalled >= DiskTimeout }

// heldMessage is a promise that becomes true when a write is synced.
type heldMessage struct {
	*pb.Message
	write uint64
}

// replaced notes that nothing on disk is of use any more.
func (d *disk) replaced() { d.checkpoint, d.unwritten = true, 0 }

// covering returns the number of the write that covers every change so far.
func (d *disk) covering() uint64 {
	if d.due {
		return d.issued + 1
	}
	return d.issued
}

// hold keeps m back until every change so far is synced.
func (d *disk) hold(m *pb.Message) {
	next := heldMessage{m, d.covering()}
	if n := len(d.held) - 1; n >= 0 && next.subsumes(d.held[n]) {
		d.held[n] = next
	} else if len(d.held) < maxHeld || m.GetTo() == m.GetFrom() {
		d.held = append(d.held, next)
	}
}

// subsumes reports whether m acknowledges all that an earlier message does.
func (m heldMessage) subsumes(earlier heldMessage) bool {
	isAck := func(m heldMessage) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }
	return isAck(m) && isAck(earlier) && m.write == earlier.write && m.GetTo() == earlier.GetTo() &&
		m.GetTerm() == earlier.GetTerm() && m.GetIndex() >= earlier.GetIndex()
}

// release hands over the messages whose writes are synced.
func (d *disk) release(send func(*pb.Message)) {
	n := 0
	for ; n < len(d.held) && d.held[n].write <= d.synced; n++ {
		send(d.held[n].Message)
	}
	d.held = slices.Delete(d.held, 0, n)
}

func (d *disk) tick(elapsed time.Duration, log *memLog) {
	d.idle += elapsed
	if d.synced < d.issued {
		d.stalled += elapsed
	}
	if d.idle >= settleAfter && (log.hard.commit > d.commit || d.trimmed) {
		d.due = true
	}
}

// next returns the write to start now, if any.
func (d *disk) next(who identity, log *memLog) *Write {
	var rewrite *batch
	if w := d.failed; w != nil && d.idle >= retryWrite {
		d.failed = nil
		// The failed write may never fit on a full disk. After a trim, what is left of the log needs
		// little room, and writing it afresh frees the old files.
		from, trimmed := min(w.from, d.unwritten), d.checkpoint || w.batch.checkpoint != nil && !w.whole
		if trimmed && from > log.base.through.index && outOfSpace(w.err) {
			rewrite = rewriteBefore(from, who, log)
		}
		if rewrite == nil && (!d.checkpoint || from > log.base.through.index) {
			return w
		}
		d.unwritten, d.checkpoint = from, rewrite == nil
	} else if !d.due || d.synced < d.issued {
		return nil
	}
	// A replica may apply and trim entries that its own disk has yet to see.
	w := &Write{wal: d.wal, batch: batch{hard: log.hard}, rewrite: rewrite, from: d.unwritten, whole: d.unwritten <= log.base.through.index}
	if d.checkpoint {
		w.batch.checkpoint = &checkpoint{identity: who, base: log.base}
	}
	if w.whole {
		w.batch.entries = log.entries
	} else if d.unwritten <= log.last().index {
		w.batch.entries = log.entries[log.offset(d.unwritten-1):]
	}
	d.due, d.checkpoint, d.unwritten, d.commit = false, false, math.MaxUint64, log.hard.commit
	d.trimmed = false
	d.issued++
	return w
}

func outOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// rewriteBefore returns a batch that can replace the files, given the first index at which they differ from the log.
// It leaves out the entries from there on, which may be many. It returns nil if the rest are too many as well.
func rewriteBefore(from uint64, who identity, log *memLog) *batch {
	last := min(from-1, log.last().index)
	entries, hard := log.entries[:log.offset(last)], log.hard
	// A forced epoch must reach the disk together with its first entries.
	if sizeOf(entries) > segmentBytes || who.known.epoch != log.rosterAt(last).epoch {
		return nil
	}
	hard.commit = min(hard.commit, last)
	return &batch{hard: hard, checkpoint: &checkpoint{identity: who, base: log.base}, entries: entries}
}

// Written takes back a Write whose Do has returned. If it failed, nothing in it
// is acknowledged, and Ready offers it again until the disk works.
func (r *Replica) Written(w *Write) {
	d := &r.disk
	switch {
	case w.err != nil && d.err == nil:
		r.logger.Error("cannot write the log; this replica acknowledges nothing until it can", "error", w.err)
	case w.err == nil && d.err != nil:
		r.logger.Info("the log can be written again")
	}
	d.err, d.idle = w.err, 0
	if w.err != nil {
		d.failed = w
		return
	}
	d.synced = d.issued
	d.firstStored = w.wal.firstStored()
	d.stalled = 0
	d.release(r.route)
}

// append adds entries to the log, for the next Write.
func (r *Replica) append(entries []*pb.Entry) {
	r.log.append(entries)
	r.disk.due, r.disk.unwritten = true, min(r.disk.unwritten, entries[0].GetIndex())
}

// Trim replaces this replica's entries up to index with the state that they
// produced. It ignores an index that is already trimmed or not yet handed out.
// During an election the trim waits for the next write, since a sync of its own would delay a vote.
func (r *Replica) Trim(index uint64, snapshot []byte) {
	if index > r.log.base.through.index && index <= r.applied.index {
		r.log.trim(index, snapshot)
		r.disk.checkpoint, r.disk.trimmed = true, true
		r.disk.due = r.disk.due || r.leader != raft.None
	}
}
