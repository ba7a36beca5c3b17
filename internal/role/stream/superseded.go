package stream

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/ban"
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
	r.server.deliveryDue.Raise()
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

// savedFiles returns the paths of the files beside the replicas' folders that have a suffix.
func (s *Server) savedFiles(suffix string) (paths []string) {
	entries, _ := os.ReadDir(s.Dir) // A new node has no folder yet.
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(s.Dir, entry.Name()))
		}
	}
	return paths
}

// deliverSaved passes saved takedowns to gateways, and lodged filters to the store, until ctx ends.
func (s *Server) deliverSaved(ctx context.Context) {
	for _, suffix := range []string{supersededSuffix, filterSuffix} {
		for _, path := range s.savedFiles(suffix + ".new") { // A crash left it, and it may quote a deleted row.
			_ = os.Remove(path)
		}
	}
	for pause := reopenEvery; ; {
		_, err := s.storeFilters(ctx, struct{}{})
		for _, path := range s.savedFiles(supersededSuffix) {
			err = errors.Join(err, s.deliverFile(ctx, path))
		}
		var again <-chan time.Time
		if err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot pass on a delete's filter, or the takedowns that a forced recovery gave up, and will keep trying", "error", err)
			again, pause = time.After(pause), min(2*pause, lastRecordCheck)
		}
		select {
		case <-s.deliveryDue:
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
	for rest := liftsFirst(saved.Writes); err == nil && len(rest) > 0 && !s.State.Catalog().Dropped(saved.Shard.Collection); {
		n := 0
		for keys := 0; n < min(len(rest), supersededWrites) && keys < supersededKeys; n++ {
			keys += len(rest[n].Deletes) + len(rest[n].Bans) + len(rest[n].Written)
		}
		err = s.tellAGateway(ctx, protocol.SupersededWrites{Shard: saved.Shard, Writes: rest[:n]})
		rest = rest[n:]
	}
	if err != nil {
		return err
	}
	return os.Remove(path)
}

// liftsFirst reorders writes so that a ban which has been lifted deletes no later listing on its way.
func liftsFirst(writes []protocol.MirroredWrite) []protocol.MirroredWrite {
	var lifts, others []protocol.MirroredWrite
	for _, w := range writes {
		if slices.ContainsFunc(w.Bans, func(r ban.Record) bool { return r.Lifted }) {
			lifts = append(lifts, w)
		} else {
			others = append(others, w)
		}
	}
	return append(lifts, others...)
}

func (s *Server) tellAGateway(ctx context.Context, writes protocol.SupersededWrites) error {
	if !s.State.Catalog().Allows(compat.Attributed) {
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
