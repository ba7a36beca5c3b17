package indexer

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

const (
	// maxReadBacks deltas may wait to be read back. Beyond that the store is struggling, and the rest go unread.
	maxReadBacks = 256
	// readBacksAtOnce keeps up with a few collections that each seal every second.
	readBacksAtOnce = 4
	// readBackTimeout covers the read, and the reports of any damage until the delta's view is published.
	readBackTimeout   = 30 * time.Second
	damageReportEvery = 500 * time.Millisecond
)

// storedDelta is a delta that the query nodes get from this node's memory, so that nobody else would read the store's copy.
type storedDelta struct {
	collection catalog.ID
	file       string
	unread     int64 // how many bytes, from its start, they get in that way
}

// readBackLater queues a delta for readBack.
func (s *Server) readBackLater(collection catalog.ID, file string, fanOut bool) {
	delta := storedDelta{collection, file, math.MaxInt64}
	if fanOut {
		delta.unread = peercache.HeadBytes
	}
	select {
	case s.stored <- delta:
	default:
	}
}

// readBack checks the queued deltas until ctx ends, so that one which the store has damaged is mended while the query nodes have its rows.
func (s *Server) readBack(ctx context.Context) {
	for {
		select {
		case delta := <-s.stored:
			s.verify(ctx, delta)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) verify(ctx context.Context, delta storedDelta) {
	ctx, cancel := context.WithTimeout(ctx, readBackTimeout)
	defer cancel()
	err := segment.VerifyDeltaHead(ctx, peercache.Direct(s.node.Store), delta.file, delta.unread)
	// A missing file may have been discarded, and the coordinator looks for those that it needs.
	if !errors.Is(err, segment.ErrDamaged) || errors.Is(err, blob.ErrNotFound) {
		return
	}
	// The coordinator ignores a report until a published view names the file.
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, damageReportEvery) {
		s.node.ReportDamage(ctx, delta.collection, []string{delta.file})
	}
}
