package replicaclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// readTimeout outlasts a replica's own attempts at a quick read.
const readTimeout = 6 * time.Second

// Read has a replica's node answer a whole query. If the results turn out not to fit in a reply on
// one lane, it is asked again on a roomier one. Reserve, unless nil, is told their size first.
func (c *Collection) Read(ctx context.Context, q replicarpc.Read, reserve func(int64) error) (answer replicarpc.Answer, err error) {
	class := fanout.Scan
	if isQuick(&q) {
		class = fanout.Interactive
	}
	for {
		q.Room = class.MaxReply
		err = c.readIn(ctx, class, &q, &answer)
		if err == nil && reserve != nil {
			err = reserve(answer.Size)
		}
		switch {
		case err != nil || answer.Size <= q.Room:
			return answer, err
		case answer.Size <= fanout.Scan.MaxReply:
			class = fanout.Scan
		case answer.Size <= fanout.LargeReply.MaxReply:
			class = fanout.LargeReply
		default:
			return answer, read.ErrTooLarge
		}
		if q.Paged {
			q.Snapshot = answer.Snapshot
		}
	}
}

// isQuick reports whether a query reads a few keys, and cannot have to wait for the object store.
func isQuick(q *replicarpc.Read) bool {
	const fewKeys = 128
	if q.Paged || len(q.Requests) != 1 {
		return false
	}
	request := &q.Requests[0]
	keys, limited, _ := request.Filter.Keys()
	return limited && len(keys) <= fewKeys && !request.WantVector && !request.Ranked() && !request.Filter.Costly()
}

func (c *Collection) readIn(ctx context.Context, class fanout.Class, q *replicarpc.Read, answer *replicarpc.Answer) error {
	if class == fanout.LargeReply {
		if err := c.client.largeReads.Acquire(ctx, 0); err != nil {
			return err
		}
		defer c.client.largeReads.Release()
	}
	body := c.marshal(ctx, q)
	if class == fanout.Interactive && len(body) <= maxQuickBytes {
		return c.askHedged(ctx, need{enough: ready}, readTimeout, protocol.KindForwardRead, body, answer)
	}
	// A replica that has started since an iterator did lacks its snapshot, and another may have it.
	var lacking []*replica
	n := need{enough: ready, suits: func(r *replica) bool { return !slices.Contains(lacking, r) }}
	for {
		r, err := c.ask(ctx, n, transport.Bulk, protocol.KindForwardRead, body, answer)
		if !errors.Is(err, failure.NotPinned) {
			return err
		}
		lacking = append(lacking, r)
		if others, _ := c.fittest(n); len(others) == 0 {
			return err
		}
	}
}
