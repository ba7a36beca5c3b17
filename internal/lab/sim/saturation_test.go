package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

// Bug 347. As at the full load with seven read replicas, a node's network carries the leads of two shards, but not of three.
func TestABusyClusterRecoversFromEachFaultOfALeader(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates a gigabyte of traffic")
	}
	t.Parallel()
	delay := func(p *process) func() {
		out, _ := linksOf(p, "stream", "gateway")
		return setLinks(p.delays, out, slowDelay)
	}
	if err := playSaturation(1, pause, delay, isolate, cutPower); err != nil {
		t.Error(err)
	}
}

func playSaturation(seed uint64, faults ...func(*process) func()) (err error) {
	w := newWorld(seed, nil)
	defer w.recoverViolation(seed, &err)
	w.build(shape{
		shards: 3, streams: 3, gateways: 7, keys: 200, callEvery: 50 * time.Millisecond, busyBytes: 500 << 10,
		latency: time.Millisecond, sync: 2 * time.Millisecond, maxBacklog: 1 << 30, policy: planner.DefaultPolicy,
	})
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	l := w.startLoad()
	w.insertWideRows()
	w.runFor(3 * time.Second)
	sent := 0
	for _, n := range w.streams {
		sent += n.uplink.sent
	}
	for _, n := range w.streams {
		n.uplink.rate = sent / 3 * 9 / 10
	}
	for i, fault := range faults {
		undo := fault(w.leader(i % 3).process)
		w.runFor(5 * time.Second)
		undo()
		w.runUntil("each node leads one shard", 15*time.Second, func() bool {
			leaders := map[*streamNode]bool{w.leader(0): true, w.leader(1): true, w.leader(2): true}
			return len(leaders) == 3 && !leaders[nil] && w.whole()
		})
		l.expectPrompt()
	}
	if n := w.counts["elections"] - 3; n > 3*len(faults) {
		w.fail("%d faults cost %d elections", len(faults), n)
	}
	return nil
}

// insertWideRows keeps giving each shard 400 KB a second.
func (w *world) insertWideRows() {
	w.after(20*time.Millisecond, w.insertWideRows)
	var keys []schema.Key
	for len(keys) < w.shape.shards {
		key := schema.Key{Str: fmt.Sprint(w.rand.IntN(30), strings.Repeat("k", 8<<10))}
		if key.Shard(w.shape.shards) == len(keys) {
			keys = append(keys, key)
		}
	}
	pick(w, w.gateways...).write(w.model.newWrite(nil, keys), func(error) {})
}
