package readreplica

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// Bug 353.
func TestTheFirstSearchOfAViewFindsItsRowsFiled(t *testing.T) {
	const backlog = 300 * time.Millisecond
	l, r, atlas := newFullLoad(), newReplica(shardclient.Snapshot{}), testAtlas(t, 1, fullCells)
	l.regions = 1
	search := func(v *View) { l.finish(t, r, v, l.search(l.rng)) }
	l.replicate(backlog)
	first := r.AddView(ViewID{Stamp: 1}, atlas)
	search(first)

	r.AddView(ViewID{Stamp: 2}, atlas)
	third := r.AddView(ViewID{Stamp: 3}, atlas)
	if !third.nearlyFiled(l.mirrors, l.newest()) {
		t.Error("a view that closely follows another has its rows unfiled")
	}

	for now := backlog; now < 2*backlog; now += 2 * time.Millisecond {
		l.replicate(now)
		search(first)
	}
	if !third.nearlyFiled(l.mirrors, l.newest()) {
		t.Error("a view has fallen behind while gateways were still using an older one")
	}
}
