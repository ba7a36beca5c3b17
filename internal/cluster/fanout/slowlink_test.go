package fanout

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
)

func TestANodeIsPassedOverForAsLongAsItsLinkIsSlow(t *testing.T) {
	client := NewClient(listen(t), nil)
	far, near := client.QueryNodes.of(listen(t).Self()), &Peer{}
	ctx, stop := context.WithCancel(t.Context())
	var checking sync.WaitGroup
	checking.Go(func() { client.keepCheckingLinks(ctx) })
	defer checking.Wait()
	defer stop()
	setDelay := func(action string) {
		if err := failpoint.Set("link/to/"+string(far.Addr), action); err != nil {
			t.Fatal(err)
		}
	}
	defer setDelay("")
	await := func(slow bool) {
		for start := time.Now(); far.slowLink.Load() != slow; time.Sleep(time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("the link was never found to be slow: %v", slow)
			}
			client.checkLink(far)
		}
	}
	setDelay("sleep 100ms")
	await(true)
	if assignments, _ := Assign([]Part{{Owners: []*Peer{far, near}}}, nil, false); assignments[0].Peer != near {
		t.Error("the slow node was asked")
	}
	client.QueryNodes.extraDelay.Store(int64(time.Hour)) // Now the gateway is as slow itself.
	await(false)
}
