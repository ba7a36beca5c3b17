package faults

import (
	"context"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/history"
)

// reshardScenarios change the number of shards again and again while faults strike. Promise 9's
// times hold for a reshard by itself, and for a reshard together with any one fault.
func reshardScenarios() []scenario {
	all := []history.Workload{history.CatalogChanges, history.BulkDeletes, history.Iterators, history.Backups, history.SDKRetries}
	nothing := fault{"nothing", true, everyNode.victims, func(*run, nodes) {}}
	atEachStep := func(action string) func(*run) {
		return resharding(
			stopAt(action, "reshard/listed", gateway), stopAt(action, "reshard/close", every("stream")),
			stopAt(action, "reshard/open", every("stream")), stopAt(action, "reshard/retire", coordinator),
			stopAt(action, "seal/before", every("stream")))
	}
	return []scenario{
		{name: "reshard-every-workload", workloads: all, play: resharding(nothing, nothing, kill.to(leader), pause.to(gateway), cutOff.to(leader), nothing)},
		{name: "reshard-under-faults", play: resharding(cross([]harm{kill, pause, cutOff}, leader, gateway, coordinator)...)},
		{name: "reshard-kill-at-each-step", play: atEachStep("kill")},
		{name: "reshard-pause-at-each-step", play: atEachStep("pause")},
		{name: "reshard-held-at-each-step", play: resharding(
			at("fail", "reshard/close", every("stream")), at("fail", "reshard/open", every("stream")), at("fail", "reshard/retire", coordinator),
			storeFails.to(gateway), storeFails.toAll(everyNode), emptyDisk.to(leader), restartEverything)},
		{name: "reshard-unsealed", seal: rareSeals, rows: 100_000, play: resharding(nothing, nothing, kill.to(leader), kill.to(queryNode))},
		{name: "reshard", quick: true, play: resharding(nothing, nothing, kill.to(leader))},
	}
}

// resharding plays faults in turn, with one reshard after another during each. Healing kills the
// command, and the reshard that it had begun must finish without it.
func resharding(faults ...fault) func(*run) {
	return func(r *run) {
		counts, turn, finished := []int{5, 2, 1, 4, 3, 8, 1, 3}, 0, 0
		command := r.command(r.Security)
		reshard := func(ctx context.Context, r *run) {
			shards, began := counts[turn%len(counts)], time.Now()
			turn++
			if command(ctx, "reshard", r.load.Collection(), strconv.Itoa(shards)) == nil {
				finished++
				r.note("resharded to %d in %v", shards, time.Since(began).Round(time.Millisecond))
			}
		}
		for _, f := range faults {
			strike := f.strike
			f.name += " in a reshard"
			f.strike = func(r *run, victims nodes) {
				time.Sleep(time.Duration(r.rand.Int64N(int64(time.Second)))) // The fault may meet any step.
				strike(r, victims)
			}
			r.suffer(hold, during(f, 50*time.Millisecond, reshard))
			r.await("the last reshard to finish", func() bool { return r.metric("tidewater_resharding_collections", r.WithRole("gateway")...) == 0 })
		}
		if finished < 2 {
			r.Errorf("only %d reshards were seen through, so the scenario proves little", finished)
		}
	}
}
