package stream

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

const (
	// A replica that is out of touch reads its shard's record after firstRecordCheck, and then
	// at doubling intervals of up to lastRecordCheck.
	firstRecordCheck, lastRecordCheck = time.Second, 8 * time.Second
	// recordTimeout bounds one visit to the object store.
	recordTimeout = 10 * time.Second
	// longPause is the shortest pause in which a node can miss a roll call, so that force-recover believes an operator who calls it destroyed.
	longPause = 2 * time.Second
	// pauseCheckWait is how long a replica stands still for the record after such a pause. It is too short to start an
	// election, so a step of the wall clock costs none while the store is prompt.
	pauseCheckWait = 200 * time.Millisecond
)

// readRecord reads the shard's record, once in the life of the runner. A replica that is
// restarted after a panic has the same disk, and so does not need the object store again.
func (r *runner) readRecord(ctx context.Context) error {
	if r.record.Load() != nil {
		return nil
	}
	if err := r.syncRecord(ctx, raftlog.Record{}); err != nil {
		return fmt.Errorf("reading the record of its members: %w", err)
	}
	return nil
}

func (r *runner) syncRecord(ctx context.Context, unrecorded raftlog.Record) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	lapses := r.server.Lapses()
	latest, err := raftlog.SyncRecord(ctx, r.server.Store, r.id.LogName(), unrecorded)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if lapses >= r.recordLapses.Load() {
		r.record.Store(&latest)
		r.recordLapses.Store(lapses)
	}
	return nil
}

// cutOff reports whether the node is cut off, or has been since the record was read.
func (r *runner) cutOff() bool {
	return r.server.CutOff() || r.server.Lapses() != r.recordLapses.Load()
}

// keepRecord records the members while the replica leads, and reads the record while it is out of touch, until ctx ends.
func (r *runner) keepRecord(ctx context.Context) {
	pause, failing := firstRecordCheck, false
	for {
		select {
		case <-r.recordDue:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		switch last := r.report(); {
		case len(last.unrecorded.Members) > 0:
			pause = firstRecordCheck
		case last.outOfTouch:
			pause = min(2*pause, lastRecordCheck)
		default:
			pause = firstRecordCheck
			r.awaitWaking(ctx, time.Hour)
			continue
		}
		err := r.syncRecord(ctx, r.report().unrecorded)
		if err == nil {
			latest := *r.record.Load()
			r.offer(0, func(replica *shard.Replica, _ shard.Now) { replica.Log.NoteRecord(latest) })
		} else if !failing && ctx.Err() == nil {
			r.log.Warn("cannot read or write the record of the shard's members; no member is removed until that works", "error", err)
		}
		failing = err != nil
	}
}

// pausedBetween reports whether there was a long pause. Only the wall clock shows that the machine was suspended.
func pausedBetween(from, to shard.Now) bool {
	return max(to.Elapsed-from.Elapsed, to.Wall.Sub(from.Wall)) >= longPause
}

// checkAfterPause keeps the replica from leading until it has read the record again. It runs on the replica's goroutine.
func (r *runner) checkAfterPause(ctx context.Context, log *raftlog.Replica) {
	note, read := log.NotePause(), make(chan raftlog.Record, 1)
	go func() { // Nothing waits for this, since a folder that hangs ignores the context.
		ctx, cancel := context.WithTimeout(ctx, raftlog.PauseCheckTimeout)
		defer cancel()
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, reopenEvery) {
			if latest, err := raftlog.ReadRecord(ctx, r.server.Store, r.id.LogName()); err == nil {
				read <- latest
				r.offer(0, func(*shard.Replica, shard.Now) { note(latest) })
				return
			}
		}
	}()
	select {
	case latest := <-read:
		note(latest)
	case <-time.After(pauseCheckWait):
	}
}
