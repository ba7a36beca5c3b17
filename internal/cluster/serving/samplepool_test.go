package serving

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestGatewaysWithTheirOwnReplicasCountEachOthersSamplesOnce(t *testing.T) {
	const id = catalog.ID(7)
	start := func() *Collection {
		c := newCollection(t)
		c.host.open.Store(&map[catalog.ID]*Collection{id: c})
		protocol.RecallSamplesMethod.Serve(c.host.Net, maxSampleCalls, c.host.serveRecallSamples)
		c.poolSamples(t.Context(), id, nil)
		return c
	}
	sample := func(c *Collection, n int) {
		for range n {
			s := c.reader.Calibrator().Begin(recall.Kind{Limit: 10, Target: recall.Default}, 2*pooledCells)
			s.Finish(500, false, time.Second)
			s.BeginSample(time.Second)
			s.AddSample(0)
		}
		c.poolSamples(t.Context(), id, nil)
	}
	a, b, unready := start(), start(), listen(t) // The last does not know the call.
	expect := func(c *Collection, samples int) {
		t.Helper()
		peers := []transport.Addr{a.host.Net.Self(), unready.Self(), b.host.Net.Self()}
		for deadline := time.Now().Add(time.Minute); c.reader.Estimates()[0].Samples < samples && time.Now().Before(deadline); {
			c.poolSamples(t.Context(), id, peers)
		}
		c.poolSamples(t.Context(), id, peers)
		if got := c.reader.Estimates()[0].Samples; got != samples {
			t.Fatalf("a gateway has %d samples, want %d", got, samples)
		}
	}
	sample(a, 3)
	sample(b, 4)
	expect(a, 7)
	expect(b, 7)
	sample(b, 2)
	expect(a, 9)

	late := start()
	sample(late, 1)
	expect(late, 10)
}

func TestAGatewayPoolsWithTheNextFewInARing(t *testing.T) {
	members := []meta.Member{{Addr: "k1", Alive: true, Roles: []string{meta.QueryRole}}, {Addr: "k2", Roles: []string{meta.GatewayRole}}}
	for _, name := range "lkjihgfedcba" {
		members = append(members, meta.Member{Addr: transport.Addr(name), Alive: true, Roles: []string{meta.GatewayRole}})
	}
	want := []transport.Addr{"k", "l", "a", "b", "c", "d", "e", "f"}
	if got := poolPeers(members, "j"); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
