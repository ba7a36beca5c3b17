package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A scan may take longer than any call may last. This file keeps it going between the calls that reach one gateway.

const (
	// unattendedLife is how long a handover goes on with no call waiting for it.
	unattendedLife = time.Hour
	// unattendedPause separates its rounds once the scan has ended, or while it fails.
	unattendedPause = time.Second
)

// unattended is a handover that runs in the background. After stop has returned, the caller owns it.
type unattended struct {
	*handover
	stop func()
}

// takeHandover returns the handover that an earlier call left, or begins one. The caller must close it or leave it.
func (g *Gateway) takeHandover(ctx context.Context, from, to catalog.ID) (*handover, error) {
	if left, found := g.handovers.LoadAndDelete([2]catalog.ID{from, to}); found {
		u := left.(*unattended)
		u.stop()
		return u.handover, nil
	}
	following, cancel := context.WithCancel(context.Background())
	var followers sync.WaitGroup
	h := &handover{g: g, from: from, to: to, knowsCauses: g.Allows(compat.Attributed), differing: map[schema.Key]bool{}, close: func() {
		cancel()
		followers.Wait()
	}}
	for i, id := range []catalog.ID{from, to} {
		changed, err := g.watchKeys(ctx, id)
		if err != nil {
			h.close()
			return nil, err
		}
		h.changed[i] = changed
		followers.Go(func() { changed.follow(following) })
	}
	return h, nil
}

// canResume reports whether a scan that ended with an error, or with none, can go on from where it was.
func canResume(err error) bool {
	return !errors.Is(err, errChangesLost) && !errors.Is(err, failure.Invalid) && !errors.Is(err, failure.NotFound)
}

// leave has h go on in the background until another call takes it, or it can be of no more use.
func (h *handover) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), unattendedLife)
	key, done := [2]catalog.ID{h.from, h.to}, make(chan struct{})
	u := &unattended{h, func() {
		cancel()
		<-done
	}}
	if _, another := h.g.handovers.LoadOrStore(key, u); another {
		cancel()
		h.close()
		return
	}
	go func() {
		defer close(done)
		defer cancel()
		for canResume(h.scan(ctx)) {
			if wait.Sleep(ctx, unattendedPause) != nil {
				break
			}
		}
		if h.g.handovers.CompareAndDelete(key, u) {
			h.close()
		}
	}()
}
