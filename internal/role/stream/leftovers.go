package stream

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// leftoverCheckEvery is a small part of the shortest time that may be allowed for erasing a row.
const leftoverCheckEvery = 5 * time.Second

// Leftovers runs on a node that has logs but not the stream role. Nothing trims those, so they would keep deleted rows for ever.
// It removes a log only when a running replica would drop it too, and reports the others.
type Leftovers struct {
	cluster.Node
	self     transport.Addr
	logs     map[catalog.ShardID]*raftlog.Provenance // those read so far; only Run uses it
	problems atomic.Pointer[[]protocol.Problem]
}

// NewLeftovers returns the Leftovers of the stream folder of the node at self.
func NewLeftovers(node cluster.Node, self transport.Addr) *Leftovers {
	l := &Leftovers{Node: node, self: self, logs: map[catalog.ShardID]*raftlog.Provenance{}}
	l.problems.Store(new([]protocol.Problem))
	return l
}

// Run returns once no log is left, or ctx ends.
func (l *Leftovers) Run(ctx context.Context) error {
	done := make(chan struct{})
	go func() { // A node that is stopping does not wait for this, since a store in a folder that hangs ignores the context.
		defer close(done)
		for l.sweep(ctx, l.State.Catalog()) > 0 && wait.Sleep(ctx, leftoverCheckEvery) == nil {
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
	return nil
}

// sweep removes the logs that are of no more use, and returns how many are left.
func (l *Leftovers) sweep(ctx context.Context, c *catalog.Catalog) int {
	var problems []protocol.Problem
	for _, id := range foldersIn(l.Dir) {
		folder := folderIn(l.Dir, id)
		err := l.checkUnneeded(ctx, c, id)
		if err == nil {
			l.Log.Info("removing a log that its shard no longer needs", "folder", folder)
			err = os.RemoveAll(folder)
		}
		if err != nil {
			problems = append(problems, protocol.Problem{Kind: "logs_left_behind", Detail: fmt.Sprintf(
				"this node lacks the stream role, so deleted rows are not erased from %s, which is kept because %v; "+
					"if this lasts, give the node that role again, and drain it before taking the role away", folder, err)})
		}
	}
	l.problems.Store(&problems)
	return len(problems)
}

// checkUnneeded returns why a log may still be needed, or nil if it cannot be.
func (l *Leftovers) checkUnneeded(ctx context.Context, c *catalog.Catalog, id catalog.ShardID) (err error) {
	if c.Dropped(id.Collection) {
		return nil
	}
	def := c.Get(id.Collection)
	if def == nil || id.Index < 0 || id.Index >= len(def.Shards) {
		return errors.New("the catalog does not know its shard")
	}
	if slices.Contains(def.Shards[id.Index].Members, l.self) {
		return errors.New("no other stream node has taken this one's place in its shard")
	}
	log, read := l.logs[id]
	if !read {
		if log, err = raftlog.ReadProvenance(raftlog.Dir(folderIn(l.Dir, id))); err != nil {
			return fmt.Errorf("it cannot be read: %w", err)
		}
		l.logs[id] = log
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	record, err := raftlog.ReadRecord(ctx, l.Store, id.LogName())
	if err != nil {
		return fmt.Errorf("the record of its shard's members cannot be read: %w", err)
	}
	if log == nil || !log.RemovedBy(record) {
		return errors.New("the record of its shard's members does not show that it has been removed")
	}
	return nil
}

// Ready is always true, since nothing waits for the logs' removal.
func (l *Leftovers) Ready() bool { return true }

// Problems lists the logs that are left.
func (l *Leftovers) Problems() []protocol.Problem { return *l.problems.Load() }
