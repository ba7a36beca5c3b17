package peercache

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// keepForGateways covers a batch of gateways that start together, and each read every region's centroids.
	keepForGateways = 2 * time.Minute
	// maxGatewayCalls is room for a hundred of them. More go to another index node.
	maxGatewayCalls = 4096
)

// GatewayCache keeps what an index node has lately read for the gateways whose Upstream it is.
type GatewayCache struct {
	capacity int
	reads    singleflight.Group

	mu      sync.Mutex // guards the fields below
	replies map[string][]byte
	order   []shelved // oldest first
	bytes   int
}

// ServeGateways returns a cache of so many bytes, and has net serve it.
func ServeGateways(net *transport.Network, store blob.Store, views func(catalog.ID) *view.Ledger, capacity int) *GatewayCache {
	c := &GatewayCache{capacity: capacity, replies: map[string][]byte{}}
	protocol.BaseHeadMethod.Serve(net, maxGatewayCalls, func(ctx context.Context, ask protocol.AskRange) ([]byte, error) {
		return c.get(ctx, ask.File, func(ctx context.Context) ([]byte, error) { return readHead(ctx, store, ask.File) })
	})
	protocol.ViewDiffMethod.Serve(net, maxGatewayCalls, func(ctx context.Context, ask protocol.AskViewDiff) ([]byte, error) {
		return c.get(ctx, fmt.Sprint(ask), func(ctx context.Context) ([]byte, error) { return readDiff(ctx, views(ask.Collection), ask) })
	})
	return c
}

// get returns a reply, which it reads only if it is neither kept nor being read.
func (c *GatewayCache) get(ctx context.Context, key string, read func(context.Context) ([]byte, error)) ([]byte, error) {
	reply, err, _ := c.reads.Do(key, func() (any, error) {
		c.mu.Lock()
		reply, kept := c.replies[key]
		c.mu.Unlock()
		if kept {
			return reply, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout) // Other callers may be waiting too.
		defer cancel()
		reply, err := read(ctx)
		if err == nil {
			c.keep(key, reply)
			c.Expire(time.Now())
		}
		return reply, err
	})
	return reply.([]byte), err
}

func (c *GatewayCache) keep(key string, reply []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replies[key], c.order, c.bytes = reply, append(c.order, shelved{key, time.Now().Add(keepForGateways)}), c.bytes+len(reply)
}

// Expire lets go of the replies that are too old to be wanted, or for which there is no room.
func (c *GatewayCache) Expire(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.order) > 0 && (c.bytes > c.capacity || now.After(c.order[0].expires)) {
		c.bytes -= len(c.replies[c.order[0].name])
		delete(c.replies, c.order[0].name)
		c.order = c.order[1:]
	}
}

func readDiff(ctx context.Context, views *view.Ledger, ask protocol.AskViewDiff) ([]byte, error) {
	from, err := views.Get(ctx, ask.From)
	if err != nil {
		return nil, err
	}
	to, err := views.Get(ctx, ask.To)
	if err != nil {
		return nil, err
	}
	return to.Since(from), nil
}

// readHead returns the start of a base file, as far as segment.OpenBase reads. That checks it too, so damage is never kept.
func readHead(ctx context.Context, store blob.Store, name string) ([]byte, error) {
	r := &recorder{Store: store}
	_, err := segment.OpenBase(ctx, r, name)
	return r.head, err
}

// recorder keeps the ranges that are read from one file, each in its place.
type recorder struct {
	blob.Store
	mu   sync.Mutex // guards head
	head []byte
}

// ReadAt implements blob.Store.
func (r *recorder) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := r.Store.ReadAt(ctx, name, p, offset); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.head = append(r.head, make([]byte, max(0, int(offset)+len(p)-len(r.head)))...)
	copy(r.head[offset:], p)
	return nil
}
