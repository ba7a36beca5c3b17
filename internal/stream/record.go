package stream

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/shard"
	"github.com/parcelbright/tidewater/internal/shardlog"
)

const (
	// A replica that is out of touch reads its shard's record after firstRecordCheck, and then
	// at doubling intervals of up to lastRecordCheck.
	firstRecordCheck, lastRecordCheck = time.Second, 8 * time.Second
	// recordTimeout bounds one visit to the object store.
	recordTimeout = 10 * time.Second
)

// readRecord reads the shard's record, once in the life of the runner. A replica that is
// restarted after a panic has the same disk, and so does not need the object store again.
func (r *runner) readRecord(ctx context.Context) error {
	if r.record.Load() != nil {
		return nil
	}
	if err := r.syncRecord(ctx, shardlog.Record{}); err != nil {
		return fmt.Errorf("reading the record of its members: %w", err)
	}
	return nil
}

func (r *runner) syncRecord(ctx context.Context, unrecorded shardlog.Record) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	latest, err := shardlog.SyncRecord(ctx, r.server.Store, r.id.LogName(), unrecorded)
	if err == nil {
		r.record.Store(&latest)
	}
	return err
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
