package serving

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/replicaclient"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A gateway without a replica routes approximate searches and asks the query nodes itself, so that
// this work is spread over all the gateways. It forwards every other read whole.

const (
	// spreadTime is how long such a gateway waits for every replica to hold a new view, before it uses those that do.
	spreadTime = time.Second
	// remoteViewGrace is how long a replica keeps a view that has been replaced, for gateways that have yet to hear of that.
	remoteViewGrace = 2 * time.Second
)

// onlySearches reports whether every request of a query begins with an ask that needs neither mirrors nor the directory of keys.
func (c *Collection) onlySearches(q *Query) bool {
	for i := range q.Requests {
		r := &q.Requests[i]
		if _, byKey, _ := r.Filter.Keys(); byKey || !r.Approximate() && !c.searchesLargeField(r) {
			return false
		}
	}
	return q.Page == nil
}

// searchesLargeField reports whether a request is an ordinary search of text or a further vector, in a large collection.
// Its fan-out is wide, and would otherwise fall on the few nodes that run read replicas.
func (c *Collection) searchesLargeField(r *read.Request) bool {
	held := c.views()
	return r.From == read.ByField && !r.Exact && len(held) > 0 && !held[0].CountsTermsExactly()
}

// forward has a replica's node answer a query.
func (c *Collection) forward(ctx context.Context, replicas *replicaclient.Collection, q Query) (Answer, error) {
	c.host.metrics.forwardedReads.Inc()
	m := replicarpc.Read{Freshness: q.Freshness, Recall: q.Recall, Requests: q.Requests}
	if q.Page != nil {
		m.Paged, m.Snapshot = true, q.Page.Snapshot
	}
	began := time.Now()
	answer, err := replicas.Read(ctx, m, q.Reserve)
	timing := reader.Timing{Forwarded: time.Since(began)}
	if err != nil {
		return Answer{Timing: timing}, c.host.Explain(c.Def().ID, err)
	}
	return Answer{Results: answer.Results, Snapshot: answer.Snapshot, Token: answer.Token, Epoch: replicas.Epoch(), Timing: timing}, nil
}

// usableViews returns the views that a read should try, in order. It is empty if no remote replica holds any.
func (c *Collection) usableViews() []*heldView {
	held := c.views()
	if c.remote == nil {
		return held
	}
	var partly []*heldView
	for i, v := range held {
		some, all := c.remote.Holds(v.ID())
		if all || some && partly == nil && wait.Elapsed()-v.adopted > int64(spreadTime) {
			return held[i:]
		}
		if some && partly == nil {
			partly = held[i:]
		}
	}
	return partly
}

// oldestShared returns the oldest of the views, newest first, that must be kept because a gateway and its replicas adopt them at different times.
func (c *Collection) oldestShared(held []*heldView) view.Number {
	if usable := c.usableViews(); c.remote != nil && len(usable) > 0 {
		return usable[0].Oldest
	}
	i := 0
	if c.host.modes.hosting(wait.Elapsed()) {
		for i+1 < len(held) && held[i+1].replacedFor() < remoteViewGrace {
			i++
		}
	}
	return held[i].Number
}

// checkRemoteView is limitBacklog for a gateway without mirrors. Once the replicas have let go of its newest view it
// can only forward its searches, so clients are better off at another gateway.
func (c *Collection) checkRemoteView() {
	if c.remote.Ready() && len(c.usableViews()) == 0 || c.supersededAt.Load() != nil {
		c.host.State.Poll() // A notice may have been lost.
	}
	if held := c.views(); len(held) > 0 && held[0].outdated.Load() && len(c.usableViews()) == 0 && c.remote.Ready() {
		held[0].givenUp.Store(true)
	}
}

// ViewsInUse implements replicaclient.User. It counts reads, samples and KeepChanges.
func (c *Collection) ViewsInUse() (stamps []uint64) {
	for _, v := range c.views() {
		if v.Readers.Load() > 0 {
			stamps = append(stamps, v.Stamp)
		}
	}
	return stamps
}
