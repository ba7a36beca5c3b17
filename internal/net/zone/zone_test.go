package zone

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

type addrs = []transport.Addr

var zones = Map{"a1": "a", "a2": "a", "a3": "a", "b1": "b", "b2": "b", "c1": "c", "x": ""}

func TestNodesWithoutAZoneShareNone(t *testing.T) {
	nodes := addrs{"y", "x", "z"}
	_, count := zones.Fullest(nodes)
	if zones.Same("x", "y") || zones.Confined(nodes) || count != 0 || !slices.Equal(zones.Interleave(nodes), nodes) {
		t.Error("nodes without a zone were taken to be in one")
	}
}

func TestFullestAndConfined(t *testing.T) {
	if name, count := zones.Fullest(addrs{"b1", "a1", "x", "a2"}); name != "a" || count != 2 {
		t.Errorf("the fullest zone is %q, with %d", name, count)
	}
	if !zones.Confined(addrs{"a1", "a2"}) || !zones.Confined(addrs{"b1"}) || zones.Confined(addrs{"a1", "b1"}) || zones.Confined(nil) {
		t.Error("Confined is wrong")
	}
}

func TestInterleaveTakesTheZonesInTurn(t *testing.T) {
	got := zones.Interleave(addrs{"a1", "a2", "a3", "b1", "b2", "c1"})
	if !slices.Equal(got, addrs{"a1", "b1", "c1", "a2", "b2", "a3"}) {
		t.Errorf("got %v", got)
	}
}
