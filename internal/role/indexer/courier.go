package indexer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxParcelCalls is room for a large cluster's nodes, each asking for a few deltas.
	maxParcelCalls = 4096
	// maxHeld bounds the bytes of the deltas in hand: a bulk load's wave.
	maxHeld = 2 << 30
	// holdFor is how long a delta stays in hand once it was last asked for: until the
	// compactions that began before it have had their outputs loaded.
	holdFor = 20 * time.Second
	// readPatience gives up on an object store that has stopped answering.
	readPatience = 10 * time.Second
)

// courier reads each new delta once, and hands query nodes their parcels of it. Each
// of them would make a dozen requests of the object store.
type courier struct {
	store blob.Store

	mu   sync.Mutex // guards held, and when each was asked for
	held []*held    // the last asked for first
}

type held struct {
	read  func() (*segment.Parcels, error) // does its work once
	delta view.Delta
	asked time.Time
}

func (c *courier) parcel(_ context.Context, ask protocol.AskParcel) ([]byte, error) {
	h := c.hold(ask.Delta, time.Now())
	parcels, err := h.read()
	if err != nil {
		c.drop(func(other *held) bool { return other == h })
		return nil, err
	}
	return parcels.Pack(ask.Regions), nil
}

// hold makes room for a delta if it must, at the expense of the least wanted. To refuse
// a new one would send hundreds of nodes to the store.
func (c *courier) hold(delta view.Delta, now time.Time) *held {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := &held{delta: delta}
	if i := slices.IndexFunc(c.held, func(h *held) bool { return h.delta.File == delta.File }); i >= 0 {
		h = c.held[i]
		c.held = slices.Delete(c.held, i, i+1)
	} else {
		h.read = sync.OnceValues(func() (*segment.Parcels, error) {
			ctx, cancel := context.WithTimeout(context.Background(), readPatience) // others wait for it too
			defer cancel()
			return segment.ReadParcels(peercache.Fresh(ctx), c.store, delta.File)
		})
	}
	h.asked, c.held = now, slices.Insert(c.held, 0, h)
	bytes := 0
	c.held = slices.DeleteFunc(c.held, func(other *held) bool {
		bytes += other.delta.Bytes
		return bytes > maxHeld && other != h
	})
	return h
}

func (c *courier) drop(unwanted func(*held) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = slices.DeleteFunc(c.held, unwanted)
}

func (c *courier) expire(now time.Time) {
	c.drop(func(h *held) bool { return now.Sub(h.asked) > holdFor })
}
