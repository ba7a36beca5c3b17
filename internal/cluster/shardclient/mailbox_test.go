package shardclient

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// followerOfNobody returns a Follower of one shard that has no replicas.
func followerOfNobody(t *testing.T) *Follower {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0", Cluster: "test", Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()})
	if err != nil {
		t.Fatal(err)
	}
	f := NewHub(net).Open(&catalog.Collection{ID: 1, Name: "c", Shards: make([]catalog.Shard, 1)}, 0, func(any) {})
	t.Cleanup(func() {
		f.Close()
		net.Close()
	})
	return f
}

func TestEventsDoNotWaitForABusyMachineAndKeepTheirOrder(t *testing.T) {
	f := followerOfNobody(t)
	busy, release, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go f.post(func(*Machine, time.Duration) {
		close(busy)
		<-release
	})
	<-busy
	var order []int
	for i := range 1000 {
		posted := f.now()
		f.post(func(_ *Machine, now time.Duration) {
			order = append(order, i)
			if now < posted { // A barrier from before a strong query arrived could then serve it.
				t.Errorf("an event that was posted at %v ran at %v", posted, now)
			}
		})
	}
	f.post(func(*Machine, time.Duration) { close(done) })
	close(release)
	<-done
	if len(order) != 1000 || !slices.IsSorted(order) {
		t.Errorf("the events ran in the order %v", order)
	}
}

func TestAWriteEndsHoweverItsCallDoes(t *testing.T) {
	f := followerOfNobody(t)
	takedown := Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}}
	if _, _, err := f.Write(t.Context(), Write{Parts: make([]schema.Write, 1)}); err != nil {
		t.Errorf("an empty write: %v", err)
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := f.Write(cancelled, takedown); !errors.Is(err, failure.Unavailable) {
		t.Errorf("a write whose caller has left: %v", err)
	}
	f.post(func(*Machine, time.Duration) { panic("a bug") })
	if _, _, err := f.Write(t.Context(), takedown); !errors.Is(err, failure.Unknown) {
		t.Errorf("a write after a panic: %v", err)
	}
}
