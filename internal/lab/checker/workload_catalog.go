package checker

import (
	"context"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

const (
	// livesPerName is how often a name is created and dropped before the next is taken.
	livesPerName = 4
	// changePause is long enough for rows to be sealed between changes, where seals are tiny.
	changePause = 200 * time.Millisecond
)

func createIndex(metric Definition) catalogCall {
	return func(g *gateway, ctx context.Context) (*commonpb.Status, error) {
		return g.api.CreateIndex(ctx, &milvuspb.CreateIndexRequest{
			CollectionName: g.collection, FieldName: "vector", ExtraParams: pairs("metric_type", string(metric)),
		})
	}
}

func dropIndex(g *gateway, ctx context.Context) (*commonpb.Status, error) {
	return g.api.DropIndex(ctx, &milvuspb.DropIndexRequest{CollectionName: g.collection, IndexName: "vector"})
}

func releaseCollection(g *gateway, ctx context.Context) (*commonpb.Status, error) {
	return g.api.ReleaseCollection(ctx, &milvuspb.ReleaseCollectionRequest{CollectionName: g.collection})
}

func loadCollection(g *gateway, ctx context.Context) (*commonpb.Status, error) {
	return g.api.LoadCollection(ctx, &milvuspb.LoadCollectionRequest{CollectionName: g.collection})
}

// catalogClient changes one collection's definition, and uses it through every gateway after each change.
type catalogClient struct {
	*session
	episode *episode
	callers sync.WaitGroup
}

// changeCatalog runs two clients, so that their changes to the catalog contend.
func (r *Recorder) changeCatalog(ctx context.Context) {
	var clients sync.WaitGroup
	for range 2 {
		c := &catalogClient{session: r.newSession()}
		clients.Go(func() {
			for ctx.Err() == nil {
				c.useName(ctx)
			}
		})
	}
	clients.Wait()
}

// useName gives a name up after a change with an unknown outcome. That change may apply at
// any later time, and so would excuse nearly any reply.
func (c *catalogClient) useName(ctx context.Context) {
	c.episode = c.newEpisode(CatalogChanges)
	defer c.callers.Wait()
	inUse, stop := context.WithCancel(ctx)
	defer stop()
	c.callers.Go(func() { c.keepInUse(inUse) })
	for range livesPerName {
		if !c.live(ctx) {
			for ctx.Err() == nil && !c.change(ctx, dropCollection, Absent) {
			}
			return
		}
	}
}

// keepInUse inserts and searches until ctx ends, so that each change meets unsealed rows and calls in flight.
func (c *catalogClient) keepInUse(ctx context.Context) {
	for n := 0; sleep(ctx, pace); n++ {
		g := n % len(c.gateways)
		c.episode.insertFresh(ctx, g, 4)
		c.episode.once(ctx, Call{Kind: Search, Gateway: g, Level: Strong, Near: Row{Key: 1}, K: 3})
	}
}

// live takes the collection from its creation to its drop, and reports whether it got there.
func (c *catalogClient) live(ctx context.Context) bool {
	first, second := pick(c.rand, IP, Cosine), pick(c.rand, L2, IP, Cosine)
	// The pause lets the first rows be clustered for L2 before the metric changes.
	ok := c.change(ctx, createCollection, L2) && sleep(ctx, 2*changePause) && c.change(ctx, createIndex(first), first)
	switch c.rand.IntN(3) {
	case 0:
		ok = ok && c.change(ctx, dropIndex, first) && c.change(ctx, createIndex(second), second)
	case 1:
		ok = ok && c.change(ctx, releaseCollection, Released) && c.change(ctx, loadCollection, first)
	}
	return ok && c.change(ctx, dropCollection, Absent)
}

// change repeats a catalog call while it is refused, and reports whether it succeeded.
func (c *catalogClient) change(ctx context.Context, request catalogCall, result Definition) bool {
	for {
		call := &Call{Kind: Define, Gateway: c.anyGateway(), Definition: result}
		bounded, cancel := context.WithTimeout(ctx, callTimeout)
		c.episode.timed(call, func() { call.fold(request(c.through(call.Gateway, c.episode.collection), bounded)) })
		cancel()
		c.useEverywhere(ctx)
		if !sleep(ctx, changePause) || call.Outcome != Refused {
			return call.Outcome == OK && ctx.Err() == nil
		}
	}
}

// useEverywhere reads and writes through every gateway. It does not wait, so a paused gateway
// wakes to calls from several definitions ago.
func (c *catalogClient) useEverywhere(ctx context.Context) {
	e := c.episode
	for g := range c.gateways {
		level, other := readLevel(c.rand), c.anyGateway()
		c.callers.Go(func() { e.once(ctx, Call{Kind: Get, Gateway: g, Level: level, To: 1 << 30}) })
		c.callers.Go(func() { e.once(ctx, Call{Kind: Search, Gateway: g, Level: level, Near: Row{Key: 1}, K: 3}) })
		c.callers.Go(func() {
			keys := e.insertFresh(ctx, g, 20).Keys
			e.once(ctx, Call{Kind: Delete, Gateway: g, Keys: keys[:4]})
			e.once(ctx, Call{Kind: Get, Gateway: other, Level: Strong, Keys: keys})
		})
	}
}
