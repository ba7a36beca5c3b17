package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/cluster"
)

func TestANodeIsPassedOverForAsLongAsItsLinkIsSlow(t *testing.T) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}, linkChecks: make(chan *peer, 1)}
	far, near := g.peers.of(listen(t).Self()), &peer{}
	ctx, stop := context.WithCancel(t.Context())
	var checking sync.WaitGroup
	checking.Go(func() { g.keepCheckingLinks(ctx) })
	defer checking.Wait()
	defer stop()
	setDelay := func(action string) {
		if err := failpoint.Set("link/to/"+string(far.addr), action); err != nil {
			t.Fatal(err)
		}
	}
	defer setDelay("")
	await := func(slow bool) {
		for start := time.Now(); far.slowLink.Load() != slow; time.Sleep(time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("the link was never found to be slow: %v", slow)
			}
			g.checkLink(far)
		}
	}
	setDelay("sleep 100ms")
	await(true)
	if shares, _ := cover([]part{{owners: []*peer{far, near}}}, nil, false); shares[0].peer != near {
		t.Error("the slow node was asked")
	}
	g.peers.leeway.Store(int64(time.Hour)) // Now the gateway is as slow itself.
	await(false)
}
