package milvus

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// An insert that stalls in a gateway must not undo a delete that is acknowledged meanwhile, even within protocol.RaceWindow.
//
//   - An insert that is made to wait its turn is stopped by any delete since it was sent.
//   - A gateway that has a read replica holds leases, so no delete is acknowledged while it stalls briefly.
//   - A stateless gateway holds none. So in a cluster that has one, the first rule covers any stall of
//     protocol.MinStall, and the reply to a delete is held until a shorter stall would have ended.
//   - A replica that is idle or has lost a lease holds up no delete either, so the first rule covers its stalls of protocol.MinStall too.
//     It cannot be sure that it had no lease, so the shard leaves out the deletes that it has yet to acknowledge.
//
// journal/api/stalled-inserts.md has the alternatives.

// commitWait is how long that reply is held. Its margin is the time that an insert takes to reach its shard's leader.
const commitWait = protocol.MinStall + 10*time.Millisecond

// datingError exceeds the most by which a REST connection dates a request too early, which is two of the kernel's ticks.
const datingError = 25 * time.Millisecond

// watchForStall says when an attempt that has just arrived will count as stalled.
func (c *writeCall) watchForStall(target *collection) {
	g := c.server.gateway
	stateless := g.HasStatelessGateways()
	if !stateless && !g.LatelyUnleased(target.ID) {
		return
	}
	received := earlier(c.Received, c.opened)
	c.Earliest = earlier(c.Earliest, received)
	if stateless || !g.Allows(compat.Attributed) {
		c.StallsAt = received.Add(protocol.MinStall)
	} else {
		c.LapsesAt = received.Add(protocol.MinStall)
	}
}

// outwaitStalls holds the reply to a delete, if no lease does. It is also held just after this gateway has
// stalled, until a relisting that follows the reply can be told from one that waited for the stall.
func (s *server) outwaitStalls(ctx context.Context) {
	if s.gateway.HasStatelessGateways() {
		_ = wait.Sleep(ctx, commitWait) // The delete stands even if its caller has gone.
	} else if s.callers.JustStalled() {
		_ = wait.Sleep(ctx, datingError)
	}
}

// pace charges some rows to their quotas, and waits until the limiter lets them in. If they had to wait, the call and the guard of its present step count as stalled.
func (c *writeCall) pace(ctx context.Context, to *collection, rows *schema.Rows, step *shardclient.Retry) error {
	if err := c.server.layer.Charge(ctx, to.Collection, catalog.InsertedBytes, rows.Size()); err != nil {
		return err
	}
	waited, err := c.server.limiter.Pace(ctx, rows)
	if err != nil {
		return err
	}
	if waited {
		c.StallsAt, step.StallsAt = c.Arrived, c.Arrived
	}
	c.server.limiter.Charge(rows.Len(), time.Now())
	return nil
}

// carryStall makes the later steps of an insert allow for a stall in its first, which ended with conflict.
// A challenge passes on only the age of a call, so the attempt is held until that alone rules out a race.
func (c *writeCall) carryStall(ctx context.Context, conflict error) {
	if errors.Is(conflict, shardclient.ErrStalled) {
		c.StallsAt = c.Arrived
	}
	if c.Stalled(time.Now()) && !c.Takedown && !c.OfCatalog && c.SDK.AnswersChallenges() && !c.Waiting {
		_ = wait.Sleep(ctx, time.Until(c.Arrived.Add(protocol.RaceWindow+sdkretry.TransitJitter))) // The next step fails if ctx has ended.
	}
}
