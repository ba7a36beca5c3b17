package sim

import (
	"io"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// RunDrop simulates one seed in which the collection is changed again and again under faults, and
// then dropped. No node ever reads the new catalog, so all that the gateways learn comes from the logs.
func RunDrop(seed uint64, trace io.Writer) (result Result, err error) {
	w := newWorld(seed, trace)
	defer w.recoverViolation(seed, &err)
	w.build(w.drawShape(false))
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	load := w.startLoad()
	w.changeDefinition(1, w.now+w.upTo(stutterTime))
	if seed%2 == 0 {
		w.storm()
	} else {
		w.stutter()
	}
	w.runUntil("every shard has confirmed the drop", healTime, func() bool {
		for _, h := range w.model.logs {
			if h.fenced != catalog.DropEpoch {
				return false
			}
		}
		return true
	})
	w.runFor(6 * time.Second) // The clients go on calling.
	load.stop()
	return Result{Digest: w.digest.Sum64(), Counts: w.counts}, nil
}

// changeDefinition fences an epoch, and then the next. From dropAt on, the next is the drop.
func (w *world) changeDefinition(epoch catalog.Epoch, dropAt time.Duration) {
	if w.now >= dropAt {
		epoch = catalog.DropEpoch
	}
	for shard := range w.shape.shards {
		w.fence(shard, epoch)
	}
	if epoch != catalog.DropEpoch {
		w.after(w.upTo(time.Second), func() { w.changeDefinition(epoch+1, dropAt) })
	}
}

// fence asks every replica of a shard to commit an epoch, until one confirms it or a later one.
func (w *world) fence(shard int, epoch catalog.Epoch) {
	h := &w.model.logs[shard]
	if h.fenced >= epoch {
		return
	}
	confirmed := func() {
		w.note("shard %d confirms epoch %d", shard, epoch)
		w.counts["fences confirmed"]++
		h.fenced = max(h.fenced, epoch)
		for _, g := range w.gateways {
			g.checkLeases()
		}
	}
	for _, n := range w.streams {
		if r := n.replicas[shard]; r != nil && !n.paused {
			r.Fence(epoch, func(ok bool) {
				if ok {
					w.after(0, confirmed) // The model must first see the entries of this step.
				}
			})
			n.wakeSoon()
		}
	}
	w.after(w.upTo(500*time.Millisecond), func() { w.fence(shard, epoch) })
}

// fenced returns the highest epoch that any shard has confirmed. A gateway needs
// every shard's lease to answer, so one shard's confirmation already binds it.
func (m *model) fenced() (epoch catalog.Epoch) {
	for _, h := range m.logs {
		epoch = max(epoch, h.fenced)
	}
	return epoch
}

// checkEpoch checks a gateway that has been given a snapshot for a query, which was sent when an
// epoch had been confirmed. Only a query that opts out of takedowns may be unaware of it.
func (g *gatewayNode) checkEpoch(want shardclient.Freshness, confirmed catalog.Epoch) {
	if want.Level == shardclient.Eventually || want.Level == shardclient.Bounded && want.Bound > shardclient.DefaultBound {
		return
	}
	if confirmed == catalog.DropEpoch {
		g.fail("promise 6: %s would answer a query for %+v after the drop", g.addr, want)
	}
	if g.machine.Epoch() < confirmed {
		g.fail("promise 6: %s would answer a query for %+v at epoch %d, after %d was confirmed", g.addr, want, g.machine.Epoch(), confirmed)
	}
}
