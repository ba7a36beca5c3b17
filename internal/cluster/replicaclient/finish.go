package replicaclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// snapshotTimeout outlasts a replica's own wait for a snapshot, so that its error is the one reported.
	snapshotTimeout = replicaWait + 500*time.Millisecond
	// maxQuickBytes is the largest call that may use the fast lane, where it holds up barriers and searches.
	maxQuickBytes = 256 << 10
	// leasedTimeout bounds the round trip of Leased.
	leasedTimeout = 100 * time.Millisecond
)

// ErrSnapshotLost ends a read whose snapshot came from a replica that has failed since. The read must start again with
// a new snapshot. The error is not fanout.Retryable, because no other view would help.
var ErrSnapshotLost = errors.New("the read replica that gave the snapshot has failed")

// Check implements readreplica.Snapshots.
func (c *Collection) Check(s shardclient.Snapshot) error { return s.Check(c.client.ticketClock()) }

// Leased asks a replica whether it holds every lease. If so, Epoch covers every change that was acknowledged before the call.
func (c *Collection) Leased() bool {
	if !c.Ready() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), leasedTimeout)
	defer cancel()
	_, err := c.Acquire(ctx, shardclient.Freshness{Level: shardclient.Bounded, Bound: shardclient.DefaultBound})
	return err == nil
}

// Local implements readreplica.Finisher.
func (*Collection) Local() *readreplica.Replica { return nil }

// Finish implements readreplica.Finisher.
func (c *Collection) Finish(ctx context.Context, request *readreplica.Request, buf []readreplica.Outcome) (readreplica.Reply, error) {
	if !canSend(request) {
		return failEach(request, buf, readreplica.ErrNeedsMirrors), nil
	}
	asked := c.client.ticketClock()
	finished := replicarpc.Finished{Outcomes: buf[len(buf):]}
	err := c.sendFinish(ctx, request, &finished)
	return c.replyOf(ctx, request, asked, &finished, err)
}

func canSend(request *readreplica.Request) bool {
	for i := range request.Reads {
		if !replicarpc.CanFinish(&request.Reads[i]) {
			return false
		}
	}
	return true
}

// replyOf returns the outcome of a request that was sent at some time by the tickets' clock.
func (c *Collection) replyOf(ctx context.Context, request *readreplica.Request, asked time.Duration, finished *replicarpc.Finished, err error) (readreplica.Reply, error) {
	at := request.At
	if errors.Is(err, failure.Overloaded) { // Only its code and its text have crossed the network.
		err = admission.ErrReplicasBusy
	}
	switch {
	case err != nil && at.Taken():
		return failEach(request, nil, err), nil
	case err != nil && errors.Is(err, ctx.Err()):
		return readreplica.Reply{}, failure.Unavailable.Errorf("waiting for a read replica: %w", err)
	case err != nil:
		return readreplica.Reply{}, err
	case finished.Ticket.Issuer != at.Issuer:
		at = finished.Ticket.Snapshot(asked)
	}
	for i := range finished.Outcomes {
		replicarpc.RestoreRows(finished.Outcomes[i].Hits, request.Reads[i].Sealed)
	}
	return readreplica.Reply{At: at, Time: finished.Time, Epoch: c.Epoch(), Outcomes: finished.Outcomes}, nil
}

// sendFinish sends a request to the replica that gave its snapshot, or to any if it has none. One that may move is hedged on the others.
func (c *Collection) sendFinish(ctx context.Context, request *readreplica.Request, finished *replicarpc.Finished) error {
	body := c.marshal(ctx, new(finishMessage(request)))
	lane := transport.Fast
	if len(body) > maxQuickBytes || slices.ContainsFunc(request.Reads, mayBeLong) {
		lane = transport.Bulk
	}
	hedged := request.MayMove && lane == transport.Fast
	if request.At.Taken() && !hedged {
		return c.redeem(ctx, request.At.Issuer, lane, body, finished)
	}
	n := c.needOf(request)
	if lane == transport.Fast {
		return c.askHedged(ctx, n, snapshotTimeout, protocol.KindFinish, body, finished)
	}
	_, err := c.ask(ctx, n, lane, protocol.KindFinish, body, finished)
	return err
}

func finishMessage(request *readreplica.Request) replicarpc.Finish {
	return replicarpc.Finish{
		Ticket: request.At.Ticket(), MayMove: request.MayMove, Freshness: request.Freshness, View: request.View, Reads: request.Reads,
	}
}

// needOf says which replicas can take a request that is not bound to its ticket's.
func (c *Collection) needOf(request *readreplica.Request) need {
	n := need{enough: ready, issuer: request.At.Issuer}
	if some, _ := c.Holds(request.View); some {
		n.view = &request.View
	}
	return n
}

// mayBeLong reports whether a read may take long, or return many whole rows.
func mayBeLong(q readreplica.Read) bool {
	const fewRows = 128
	return q.Slow || q.Request.Limit > fewRows && q.Request.Projection != read.Projection{}
}

// redeem sends a Finish to the replica that issued its ticket.
func (c *Collection) redeem(ctx context.Context, issuer shardclient.Issuer, lane transport.Lane, body []byte, finished *replicarpc.Finished) error {
	issuers, _ := c.fittest(need{suits: func(r *replica) bool { return r.remote.Issuer == issuer }})
	if len(issuers) == 0 {
		c.client.hurry.Raise()
		return ErrSnapshotLost
	}
	reply, err := c.call(ctx, issuers[0], need{enough: ready}, lane, protocol.KindFinish, body)
	if fanout.Retryable(err) {
		return ErrSnapshotLost
	}
	if err == nil {
		err = c.unmarshal(reply, finished)
	}
	if errors.Is(err, shardclient.ErrTicket) {
		return ErrSnapshotLost
	}
	return err
}

// failEach returns a reply in which every read has failed.
func failEach(request *readreplica.Request, buf []readreplica.Outcome, err error) readreplica.Reply {
	outcomes := buf[len(buf):]
	for range request.Reads {
		outcomes = append(outcomes, readreplica.Outcome{Err: err})
	}
	return readreplica.Reply{At: request.At, Outcomes: outcomes}
}
