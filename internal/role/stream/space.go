package stream

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

const (
	// If the object store is on the log's disk, as with "tidewater up", every other role is
	// taken to be there too. An inserted byte is then written logCopies times at once, and
	// sealCopies times more before the log lets go of it: a seal file, a delta and two query nodes.
	logCopies, sealCopies = 3, 4
	// storeCopies are those of them that go to the object store.
	storeCopies = 2
	// exhausted is the free space below which a disk counts as having none.
	exhausted = 128 << 10
)

// ballasts are given up when the disk fills in spite of the limit on inserts, because another
// program has filled it, or because the other replicas still have room.
type ballasts struct {
	// writes is for whatever comes next. If most replicas are full, that is deletes and ticks.
	writes disk.Ballast
	// trims is only for a checkpoint that lets the whole of an old log be removed.
	trims disk.Ballast
}

// watchSpace keeps the room for inserts up to date, and the ballasts allocated, until ctx ends.
func (s *Server) watchSpace(ctx context.Context) {
	defer s.ballasts.writes.Release()
	defer s.ballasts.trims.Release()
	for supported := true; s.Disk.Wait(ctx) == nil; {
		space := s.Disk.Space()
		s.room.Store(s.roomForInserts())
		if space.Free < exhausted && s.ballasts.writes.Release() {
			s.Log.Warn("the disk is full, so the space that was kept for deletes is now in use")
		}
		if !supported || len(s.all()) == 0 {
			continue
		}
		err := errors.Join(s.ballasts.trims.Acquire(s.Dir, space), s.ballasts.writes.Acquire(s.Dir, space))
		if errors.Is(err, errors.ErrUnsupported) {
			supported = false
			s.Log.Warn("this file system cannot set space aside, so deletes will fail if another program fills it", "error", err)
		}
	}
}

// watchMachines keeps the limit on backlogs in step with the size of the cluster, and tells quiet replicas of deaths, until ctx ends.
func (s *Server) watchMachines(ctx context.Context) {
	for s.Meta != nil { // A node without a membership, as in tests, stands alone.
		changed := s.Meta.Changed()
		s.backlogLimit.Store(int64(collectionBacklog(meta.Machines(s.Meta.Members()), cpu.Cores())))
		s.wakePeersOfDead(s.Meta.Members())
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// roomForInserts returns how many more bytes of inserts the disks can take, and then seal.
func (s *Server) roomForInserts() int64 {
	var unsealed int64
	for _, r := range s.all() {
		if segment := r.report().segment; segment != nil {
			unsealed += int64(segment.Size())
		}
	}
	return insertRoom(s.Disk.Space(), s.StoreDisk.Space(), unsealed)
}

// insertRoom returns the room for inserts on a log's disk and in the store, which must first take
// the unsealed bytes. Deletes are sealed after those, and could free no space if they did not fit.
func insertRoom(own, store disk.Space, unsealed int64) int64 {
	if own.Device != 0 && own.Device == store.Device {
		return (own.ForInserts() - sealCopies*unsealed) / (logCopies + sealCopies)
	}
	if store.Free < exhausted {
		// Another program has filled the store. That is an outage, which the logs ride out.
		return own.ForInserts()
	}
	return min(own.ForInserts(), store.ForInserts()/storeCopies-unsealed)
}

// writeLog does a log's write. If the disk is full, it gives up a ballast and tries again at once.
func (s *Server) writeLog(w *raftlog.Write) {
	w.Do()
	if errors.Is(w.Err(), syscall.ENOSPC) && (s.ballasts.writes.Release() || w.ReplacesLog() && s.ballasts.trims.Release()) {
		w.Do()
	}
}

// refusalProblems lists the shards that this node leads and that refuse inserts or large deletes.
func (s *Server) refusalProblems() (problems []protocol.Problem) {
	for _, r := range s.all() {
		if r.report().refusingDeletes {
			detail := fmt.Sprintf("shard %s refuses large deletes until more of the earlier ones have been sealed", r.name)
			problems = append(problems, protocol.Problem{Kind: "large_deletes_refused", Detail: detail})
		}
		var why string
		switch r.report().refusal {
		case shard.NotRefusing:
			continue
		case shard.DisksFull:
			why = "most of its log replicas are short of disk space, or the object store is"
		case shard.BacklogFull:
			why = "it holds too many unsealed writes"
		}
		if r.rollback.Load() != nil {
			why = "the object store was rolled back"
		}
		problems = append(problems, protocol.Problem{Kind: "inserts_refused", Detail: fmt.Sprintf("shard %s refuses inserts because %s", r.name, why)})
	}
	return problems
}
