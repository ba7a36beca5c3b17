package keydir

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// errandsAtOnce gets round a thousand nodes in a tenth of a second, and holds at
	// most 128 MiB of their replies.
	errandsAtOnce = 64
	// errandPatience is how long a silent node holds up an edition. Reads meanwhile
	// use the view before, which gateways keep for longer than this.
	errandPatience = 500 * time.Millisecond
	// retryPause follows a round that gained nothing.
	retryPause = 100 * time.Millisecond
)

// follower keeps a directory at the newest view.
type follower struct {
	*directory
	wake wait.Signal
	stop context.CancelFunc
}

func (f *follower) run(ctx context.Context, net *transport.Network, newest func() *view.View) {
	for ctx.Err() == nil {
		v := newest()
		if v == nil {
			return // the collection has been dropped
		}
		progress := f.round(ctx, net, v)
		whole, sweeping := f.publish(v, time.Now()), f.sweep()
		var again <-chan time.Time
		switch {
		case sweeping || progress && !whole:
			continue
		case !whole:
			again = time.After(retryPause)
		case len(f.editions) > 1: // their slots are to be swept when they lapse
			again = time.After(editionGrace)
		}
		select {
		case <-f.wake:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// round asks each query node once, and reports whether any had something to tell.
func (f *follower) round(ctx context.Context, net *transport.Network, v *view.View) (progress bool) {
	var learning sync.Mutex // guards progress, and the directory
	var group panics.Group
	group.SetLimit(errandsAtOnce)
	for _, e := range f.plan(v, time.Now()) {
		group.Go(func() error {
			reply := fetch(ctx, net, e)
			learning.Lock()
			defer learning.Unlock()
			progress = f.learn(v, e, reply, time.Now()) || progress
			return nil
		})
	}
	_ = group.Wait()
	return progress
}

// fetch returns nothing if the node fails. Whatever the cause, the cure is to ask again.
func fetch(ctx context.Context, net *transport.Network, e errand) protocol.Keys {
	ctx, cancel := context.WithTimeout(ctx, errandPatience)
	defer cancel()
	reply, err := protocol.KeysMethod.Call(ctx, net, e.to, e.ask)
	if err != nil {
		return protocol.Keys{}
	}
	return reply
}
