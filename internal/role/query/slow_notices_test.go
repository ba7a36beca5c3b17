package query

import (
	"context"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A read that is stuck on a disk never stops its notices, even after the gateway has cancelled it.
func TestACancelledReadSendsNoStoreNotices(t *testing.T) {
	h := start(t, 0, schema.Int64, vector.L2)
	notices := func(ctx context.Context) chan struct{} {
		gateway, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
		h.must(err)
		t.Cleanup(func() { gateway.Close() })
		heard := make(chan struct{}, 100)
		gateway.Handle(protocol.KindAwaitingStore, func(transport.Request) {
			select {
			case heard <- struct{}{}:
			default:
			}
		})
		t.Cleanup(h.server.reads.sendStoreNotices(ctx, gateway.Self()))
		return heard
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	cancelled, waiting := notices(ended), notices(t.Context())
	h.await("the notices of a read that is waiting", func() bool { return len(waiting) >= 3 })
	if n := len(cancelled); n > 0 {
		t.Errorf("a cancelled read sent %d notices in %v", n, time.Duration(len(waiting))*protocol.StoreNoticeEvery)
	}
}
