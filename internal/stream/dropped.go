package stream

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/shard"
	"github.com/parcelbright/tidewater/internal/shardlog"
	"github.com/parcelbright/tidewater/internal/takedown"
	"github.com/parcelbright/tidewater/internal/wait"
)

// A dropped collection's last deletes are never sealed, yet a restore must know of them.
// Each one that was acknowledged is on a majority of its log's disks. So every replica
// stops, records the deletes on its own disk, and only then removes them.

const (
	// windUpPatience is the deadline of one log's work on the object store.
	windUpPatience = 30 * time.Second
	// windUpEvery is the pause after a failure, and between looks by a call that waits.
	windUpEvery = 100 * time.Millisecond
	// longestWindUpPause bounds that pause as it doubles, since each attempt reads a whole log.
	longestWindUpPause = 10 * time.Second
)

// leftovers returns the dropped shards that still have a folder. None has a replica running.
func (s *Server) leftovers() []catalog.ShardID {
	c := s.followed.Load()
	return slices.DeleteFunc(s.folders(), func(id catalog.ShardID) bool { return !c.Dropped(id.Collection) })
}

// windUp disposes of the logs of dropped collections, until ctx ends.
func (s *Server) windUp(ctx context.Context) {
	for pause := windUpEvery; ctx.Err() == nil; {
		var err error
		for _, id := range s.leftovers() {
			err = errors.Join(err, s.windUpLog(ctx, id))
		}
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot record a dropped collection's last deletes, and will keep trying", "error", err)
			_ = wait.Sleep(ctx, pause)
			pause = min(2*pause, longestWindUpPause)
			continue
		}
		select {
		case <-s.dropped:
			pause = windUpEvery
		case <-ctx.Done():
		}
	}
}

func (s *Server) windUpLog(ctx context.Context, id catalog.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, windUpPatience)
	defer cancel()
	def, err := catalog.NewLedger(s.Store).AsCreated(ctx, id.Collection)
	if err != nil {
		return err
	} else if def == nil { // The folder is not of this cluster.
		return os.RemoveAll(s.folder(id))
	}
	// An entry that never committed counts too. Its client was told that it might apply.
	entries, err := shardlog.Salvage(shardlog.Dir(s.folder(id)))
	if err != nil {
		return err
	}
	var deletes []takedown.Entry
	for _, data := range entries {
		changes, err := shard.Changes(data)
		if err != nil {
			return fmt.Errorf("shard %s: %w", def.ShardName(id.Index), err)
		}
		deletes = append(deletes, takedowns(changes)...)
	}
	if err := takedown.Record(ctx, s.Store, def.Name, deletes); err != nil {
		return err
	}
	return os.RemoveAll(s.folder(id))
}

// woundUp returns once this node has no log of any collection dropped so far.
func (s *Server) woundUp(ctx context.Context, none struct{}) (struct{}, error) {
	err := s.State.Refresh(ctx)
	for newest := s.State.Catalog().Version; err == nil && (s.followed.Load().Version < newest || len(s.leftovers()) > 0); {
		err = wait.Sleep(ctx, windUpEvery)
	}
	return none, err
}
