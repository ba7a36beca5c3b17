package stream

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

const (
	// closedFile, in a log's folder, says that its replica must never run again.
	closedFile = "closed"
	// healthyAfter is how long a replica must run after a panic for the next not to count as a repeat.
	healthyAfter = 30 * time.Second
)

// lastPanic describes a replica's latest panic.
type lastPanic struct {
	restart  time.Time
	repeated bool
}

func (p *lastPanic) recent() bool { return p != nil && time.Since(p.restart) < healthyAfter }

// notePanic records that the replica has panicked, and will start again after a pause.
func (r *runner) notePanic(pause time.Duration) {
	r.lastPanic.Store(&lastPanic{restart: time.Now().Add(pause), repeated: r.lastPanic.Load().recent()})
}

func (r *runner) closedPath() string { return filepath.Join(r.server.folder(r.id), closedFile) }

func (r *runner) isClosed() bool {
	_, err := os.Stat(r.closedPath())
	return err == nil
}

func (s *Server) broken(_ context.Context, id catalog.ShardID) (bool, error) {
	r, err := s.runner(id)
	if err != nil {
		return false, err
	}
	last := r.lastPanic.Load()
	return last.recent() && last.repeated || r.isClosed(), nil
}

func (s *Server) closeLog(ctx context.Context, id catalog.ShardID) (report raftlog.Report, err error) {
	err = s.withClosedLog(ctx, id, func(_ *runner, log *raftlog.Replica) error {
		report = log.Report()
		return nil
	})
	return report, err
}

func (s *Server) recordClosed(ctx context.Context, id catalog.ShardID) (none struct{}, err error) {
	return none, s.withClosedLog(ctx, id, func(r *runner, log *raftlog.Replica) error {
		floor, changes, err := shard.ReadTail(log)
		if err != nil {
			return err
		}
		return r.recordTail(ctx, floor, changes)
	})
}

// withClosedLog stops a replica for good, and calls use with its log as the files have it.
func (s *Server) withClosedLog(ctx context.Context, id catalog.ShardID, use func(*runner, *raftlog.Replica) error) (err error) {
	r, err := s.runner(id)
	if err != nil {
		return err
	}
	defer s.Panics.Recover(r.collection, "a drop", &err)
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	if !s.State.Catalog().Closed(id.Collection) {
		return failure.Invalid.Errorf("shard %s is not being dropped", r.name)
	}
	if err := r.syncRecord(ctx, raftlog.Record{}); err != nil {
		return err
	}
	r.closing.Lock()
	defer r.closing.Unlock()
	defer func() {
		if s.State.Catalog().Dropped(id.Collection) { // The folder may have been discarded, and made again here.
			err = errors.Join(err, os.RemoveAll(s.folder(id)))
		}
	}()
	if err := writeSynced(r.closedPath(), nil); err != nil {
		return err
	}
	r.stop()
	r.reset()
	log, err := r.tryOpen(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if err := log.Unreadable(); err != nil {
		return err
	}
	return use(r, log)
}
