package stream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A replica that returns after a forced recovery drops its log, which may have acknowledged takedowns that the
// new one lacks. So it first saves them in a file beside its folder, and the node passes them to a gateway.
const (
	supersededSuffix = ".superseded"
	// One call takes up to supersededWrites, and no further one once it has supersededKeys.
	supersededWrites, supersededKeys = 64, 1 << 14
	supersededTimeout                = 30 * time.Second
)

// saveSuperseded runs on the replica's goroutine, just before it drops its log for that of a later epoch.
func (r *runner) saveSuperseded(replica *shard.Replica) {
	writes := replica.Unsealed()
	if len(writes) == 0 {
		return
	}
	data, err := json.Marshal(protocol.SupersededWrites{Shard: r.id, Writes: writes})
	if err == nil {
		err = writeSynced(fmt.Sprintf("%s/%d-%d-%d%s", r.server.Dir, r.id.Collection, r.id.Index, writes[len(writes)-1].Time, supersededSuffix), data)
	}
	if err != nil {
		r.log.Error("cannot save the takedowns of a log that a forced recovery has replaced; repeat them", "error", err)
	}
	r.server.supersededDue.Raise()
}

func writeSynced(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return errors.Join(err, os.Remove(path+".new"))
	}
	return errors.Join(syncPath(path+".new"), os.Rename(path+".new", path), syncPath(filepath.Dir(path)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// deliverSuperseded passes the saved files to gateways until ctx ends.
func (s *Server) deliverSuperseded(ctx context.Context) {
	for pause := reopenEvery; ; {
		var again <-chan time.Time
		entries, _ := os.ReadDir(s.Dir) // A new node has no folder yet.
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) != supersededSuffix {
				continue
			}
			if err := s.deliverFile(ctx, filepath.Join(s.Dir, entry.Name())); err != nil && ctx.Err() == nil {
				s.Log.Warn("cannot apply the takedowns that a forced recovery gave up, and will keep trying", "file", entry.Name(), "error", err)
				again, pause = time.After(pause), min(2*pause, lastRecordCheck)
			}
		}
		select {
		case <-s.supersededDue:
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) deliverFile(ctx context.Context, path string) error {
	var saved protocol.SupersededWrites
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	for rest := saved.Writes; err == nil && len(rest) > 0 && !s.State.Catalog().Dropped(saved.Shard.Collection); {
		n := 0
		for keys := 0; n < min(len(rest), supersededWrites) && keys < supersededKeys; n++ {
			keys += len(rest[n].Deletes) + len(rest[n].Bans)
		}
		err = s.tellAGateway(ctx, protocol.SupersededWrites{Shard: saved.Shard, Writes: rest[:n]})
		rest = rest[n:]
	}
	if err != nil {
		return err
	}
	return os.Remove(path)
}

func (s *Server) tellAGateway(ctx context.Context, writes protocol.SupersededWrites) error {
	if !s.State.Catalog().Allows(compat.Fenced) {
		return errors.New("the upgrade of the cluster has not been finished")
	}
	err := errors.New("no gateway is running")
	for _, m := range s.Meta.Members() {
		if err != nil && m.Serves(meta.GatewayRole) {
			call, cancel := context.WithTimeout(ctx, supersededTimeout)
			_, err = protocol.SupersededMethod.Call(call, s.Net, m.Addr, writes)
			cancel()
		}
	}
	return err
}

// doubtEpoch says that the node may have missed a forced recovery, having been paused or cut off.
func (r *runner) doubtEpoch() {
	r.doubts.Add(1)
	r.doubtDue.Raise()
}

// settleDoubts reads the shard's record after each doubtEpoch, until ctx ends.
func (r *runner) settleDoubts(ctx context.Context) {
	for {
		select {
		case <-r.doubtDue:
		case <-ctx.Done():
			return
		}
		doubts := r.doubts.Load()
		before := r.server.State.View(r.id.Collection)
		err := r.syncRecord(ctx, raftlog.Record{})
		if err == nil && before != nil {
			r.sureFloor.Store(uint64(before.Floor))
			r.server.wake.Raise()
		}
		if err != nil || r.cutOff() {
			_ = wait.Sleep(ctx, firstRecordCheck)
			r.doubtDue.Raise()
		} else if r.doubts.CompareAndSwap(doubts, 0) {
			r.server.wake.Raise() // It passes on the floor again.
		}
	}
}

// ownFloor returns as much of a view's floor as is sure to be this log's. That of a later log does not say that this one's writes are sealed.
func (r *runner) ownFloor(replica *shard.Replica, floor hlc.Timestamp) hlc.Timestamp {
	if r.doubts.Load() > 0 {
		floor = min(floor, hlc.Timestamp(r.sureFloor.Load()))
	}
	if r.record.Load().Epoch > replica.Log.Report().Epoch {
		return 0
	}
	return floor
}
