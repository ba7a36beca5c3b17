package indexer

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// maxParcelCalls is room for a large cluster's nodes, each asking for a few deltas.
	maxParcelCalls = 4096
	// maxHeld bounds the bytes of the deltas in hand: a bulk load's wave.
	maxHeld = 2 << 30
	// holdFor is how long a delta stays in hand once it was last asked for. It is also
	// how long one may take to read.
	holdFor = 10 * time.Second
)

// courier reads each new delta once, and hands query nodes their parcels of it. Each
// of them would make a dozen requests of the object store.
type courier struct {
	store blob.Store

	mu    sync.Mutex // guards the rest
	held  map[string]*held
	bytes int
}

type held struct {
	read   func() (*segment.Parcels, error) // does its work once
	expiry *time.Timer
}

func (c *courier) parcel(_ context.Context, body []byte) ([]byte, error) {
	var ask protocol.AskParcel
	if err := codec.Unmarshal(body, &ask); err != nil {
		return nil, failure.Invalid.Errorf("asking for a parcel: %w", err)
	}
	h, err := c.hold(ask.Delta)
	if err != nil {
		return nil, err
	}
	parcels, err := h.read()
	if err != nil {
		c.drop(ask.Delta, h)
		return nil, err
	}
	return parcels.Pack(ask.Regions), nil
}

func (c *courier) hold(delta view.Delta) (*held, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h := c.held[delta.File]; h != nil {
		h.expiry.Reset(holdFor)
		return h, nil
	}
	if c.bytes+delta.Bytes > maxHeld {
		return nil, failure.Overloaded.Errorf("this node already holds %d bytes of deltas", c.bytes)
	}
	h := &held{read: sync.OnceValues(func() (*segment.Parcels, error) {
		ctx, cancel := context.WithTimeout(context.Background(), holdFor) // others wait for it too
		defer cancel()
		return segment.ReadParcels(ctx, c.store, delta.File)
	})}
	h.expiry = time.AfterFunc(holdFor, func() { c.drop(delta, h) })
	c.held[delta.File], c.bytes = h, c.bytes+delta.Bytes
	return h, nil
}

func (c *courier) drop(delta view.Delta, h *held) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held[delta.File] == h {
		delete(c.held, delta.File)
		c.bytes -= delta.Bytes
	}
}
