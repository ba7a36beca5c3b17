package query

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// removalPause follows a failure to remove the folder.
const removalPause = 5 * time.Second

// Leftovers runs on a node without the query role, and removes the folder that the role may have left.
// That has only copies of what is in the object store, and they may be of rows that have since been deleted.
type Leftovers struct {
	dir     string
	failure atomic.Pointer[error]
}

// NewLeftovers returns the Leftovers of a node's query folder.
func NewLeftovers(node cluster.Node) *Leftovers { return &Leftovers{dir: node.Dir} }

// Run returns once the folder is gone, or ctx ends.
func (l *Leftovers) Run(ctx context.Context) error {
	// A gateway needs no disk, so a folder that cannot even be seen is no problem.
	if _, err := os.Lstat(l.dir); err != nil {
		return nil
	}
	for {
		err := os.RemoveAll(l.dir)
		l.failure.Store(&err)
		if err == nil || wait.Sleep(ctx, removalPause) != nil {
			return nil
		}
	}
}

// Ready is always true, since nothing waits for the removal.
func (l *Leftovers) Ready() bool { return true }

// Problems reports a folder that cannot be removed.
func (l *Leftovers) Problems() []protocol.Problem {
	if err := l.failure.Load(); err != nil && *err != nil {
		return []protocol.Problem{{Kind: "erasure_stuck", Detail: "cannot remove the files of the query role, which this node no longer has: " + (*err).Error()}}
	}
	return nil
}
