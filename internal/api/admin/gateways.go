package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// This file moves a command to another gateway when its own fails. A call may rightly
// take minutes, so none has a deadline. The gateway's probes show whether it is still at work.

const (
	probeEvery   = 500 * time.Millisecond
	probeTimeout = time.Second
	// restartPatience is how long a call waits for a gateway that no other can stand in for.
	restartPatience = 30 * time.Second
)

// ErrNodeLost is matched by the error of a call whose node could not be reached, or stopped answering.
var ErrNodeLost = errors.New("the node does not answer")

// unrepeatable has the routes whose second attempt would apply twice, or would misreport the first.
var unrepeatable = []string{"create", "insert", "release"}

// gateways has the status URLs of a cluster's gateways, and the index of the one in use.
type gateways struct {
	urls  []string
	inUse atomic.Int32
}

// AnyGateway returns a client of a live gateway, which moves to another if that one fails.
func (c Client) AnyGateway(ctx context.Context) (Client, error) {
	members, err := c.Members(ctx)
	if err != nil {
		return c, err
	}
	all := slices.DeleteFunc(slices.Clone(members), func(m meta.Member) bool { return !m.Has(meta.GatewayRole) })
	first := slices.IndexFunc(all, func(m meta.Member) bool { return m.Serves(meta.GatewayRole) })
	if first < 0 {
		return c, failure.NotFound.Errorf("there is no live gateway among %d nodes", len(members))
	}
	c = c.Of(all[first])
	c.gateways = &gateways{}
	c.gateways.inUse.Store(int32(first))
	for _, m := range all {
		c.gateways.urls = append(c.gateways.urls, m.StatusURL)
	}
	return c, nil
}

// call is callOnce at the gateway in use. If that is lost before visit has been shown anything, it tries again.
func (c Client) call(ctx context.Context, route string, request, answer any, visit func(chunk) error) error {
	if c.gateways == nil {
		return c.callOnce(ctx, route, request, answer, visit)
	}
	var repeatable atomic.Bool
	repeatable.Store(!slices.Contains(unrepeatable, route))
	noteAndVisit := func(next chunk) error {
		if visit == nil {
			return nil
		}
		repeatable.Store(false)
		return visit(next)
	}
	// For a restore's last step, its gateway keeps changes in memory that another may already have dropped.
	cheapToMove := func() bool { return repeatable.Load() && route != "finish-restore" }
	for giveUp := (time.Time{}); ; {
		index := c.gateways.inUse.Load()
		err := c.watched(ctx, index, cheapToMove, func(ctx context.Context) error {
			return c.at(c.gateways.urls[index]).callOnce(ctx, route, request, answer, noteAndVisit)
		})
		if errors.Is(err, failure.Unavailable) || errors.Is(err, failure.Unknown) {
			c.leaveIfUnready(ctx, index)
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(restartPatience)
		}
		if !errors.Is(err, ErrNodeLost) || !repeatable.Load() || time.Now().After(giveUp) || wait.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

// watched runs a call, and cuts it short if its gateway has failed. It is slow to do so unless the call is cheap to move.
func (c Client) watched(ctx context.Context, index int32, cheapToMove func() bool, call func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	failed := func() bool {
		if cheapToMove() {
			return c.leaveIfUnready(ctx, index) && cheapToMove()
		}
		return !c.passes(ctx, index, "/livez", restartPatience) && c.leaveIfUnready(ctx, index)
	}
	watcher.Go(func() {
		for wait.Sleep(ctx, probeEvery) == nil {
			if failed() {
				cancel()
			}
		}
	})
	return call(ctx)
}

// leaveIfUnready moves on from a gateway if it is not ready and another is. It reports whether another is now in use.
func (c Client) leaveIfUnready(ctx context.Context, index int32) bool {
	g, count := c.gateways, int32(len(c.gateways.urls))
	if count > 1 && g.inUse.Load() == index && !c.passes(ctx, index, "/readyz", probeTimeout) {
		for other := (index + 1) % count; other != index; other = (other + 1) % count {
			if c.passes(ctx, other, "/readyz", probeTimeout) {
				g.inUse.CompareAndSwap(index, other)
				break
			}
		}
	}
	return g.inUse.Load() != index
}

// passes reports whether a gateway passes one of its probes in time.
func (c Client) passes(ctx context.Context, index int32, probe string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.at(c.gateways.urls[index]).send(ctx, http.MethodGet, probe, nil, func(io.Reader) error { return nil }) == nil
}
