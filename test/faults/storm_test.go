package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// blow is one node's part in a storm.
type blow struct {
	node *local.Node
	undo []func()
}

// storm strikes and heals nodes of some roles at random, a few times a second,
// and never waits for a recovery. So faults land on elections, on catching up,
// and on leases about to run out. Collections come and go meanwhile.
func storm(roles ...string) func(*run) {
	const steps, mostAtOnce = 60, 3
	harms := []harm{kill, kill, pause, pause, cutOff, mute, deafen, delay, sever("stream", true), sever("stream", false), sever("gateway", false),
		slowDisk, syncsFail, storeFails, clockJump(3 * time.Second), clockJump(-3 * time.Second)}
	rage := fault{"storm", false, everyNode.victims, func(r *run, _ nodes) {
		var blows []blow
		for range steps {
			n := r.shuffled(roles[r.rand.IntN(len(roles))])[0]
			i := slices.IndexFunc(blows, func(b blow) bool { return b.node == n })
			if i < 0 && len(blows) < mostAtOnce {
				blows = append(blows, r.deal(harms[r.rand.IntN(len(harms))], n))
			} else {
				i = max(i, 0)
				r.mend(blows[i])
				blows = slices.Delete(blows, i, i+1)
			}
			time.Sleep(time.Duration(r.rand.Int64N(int64(700 * time.Millisecond))))
		}
		for _, b := range blows {
			r.undo = append(r.undo, b.undo...)
		}
	}}
	return func(r *run) {
		for range 3 {
			r.suffer(0, during(rage, time.Second, passingCollection))
		}
	}
}

func (r *run) deal(h harm, n *local.Node) blow {
	r.note(h.name, n.Name)
	r.faults++
	before := len(r.undo)
	h.do(r, n)
	b := blow{n, slices.Clone(r.undo[before:])}
	r.undo = r.undo[:before]
	return b
}

func (r *run) mend(b blow) {
	r.note("mending %s", b.node.Name)
	r.resume(b.node)
	for _, undo := range b.undo {
		undo()
	}
	r.relaunch(b.node)
}

// passingCollection creates a collection, writes to it and drops it, as far as
// the faults allow. It is there to disturb the recorded one.
func passingCollection(ctx context.Context, r *run) {
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	c, err := client.DialTLS(r.admin.TLS, r.admin.Token, r.Gateways...)
	if err != nil {
		return
	}
	defer c.Close()
	if passing, err := client.Create[string](ctx, c, client.Spec{Name: "passing", Dim: 2, Shards: 1}); err == nil {
		_, _ = passing.Insert(ctx, client.Row[string]{Key: fmt.Sprint(r.load.Now()), Vector: []float32{1, 2}})
	}
	_ = c.Drop(ctx, "passing")
}
