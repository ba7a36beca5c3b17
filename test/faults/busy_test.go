package faults

import (
	"context"
	"math/big"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// A busy node holds its calls for a flush clock, paces its reads from clients, and shares connections
// with its peers. The usual load is too light for any of that, so these scenarios add bursts of searches.

const (
	heldBatches = "tidewater_transport_held_batches_total"
	sharedCalls = "tidewater_transport_shared_calls_total"

	// Each gateway is sent burstSearches at once, and more burstPause after they have been answered.
	burstSearches, burstPause = 32, 50 * time.Millisecond
)

func busyScenarios() []scenario {
	return []scenario{
		{name: "busy-machines", alone: true, before: keepToFewCores, options: local.Options{Machines: 3}, seal: usualSeals, rows: 20_000,
			play: whileBusy(sharedCalls, cross([]harm{kill, pause, cutOff, mute, deafen}, leader, gateway)...)},
		{name: "busy-nodes", alone: true, before: keepToFewCores, seal: usualSeals,
			play: whileBusy(heldBatches, cross([]harm{kill, pause, cutOff}, leader, queryNode, gateway)...)},
	}
}

// keepToFewCores confines this process, and so the nodes that it starts, until the scenario ends.
// No node counts as busy while its machine has processor time to spare.
func keepToFewCores(r *run) {
	const cores = 3
	pid := strconv.Itoa(os.Getpid())
	out, err := exec.Command("taskset", "-p", pid).Output()
	r.must(err)
	words := strings.Fields(string(out))
	usual, ok := new(big.Int).SetString(words[len(words)-1], 16)
	if !ok {
		r.Fatalf("taskset printed no mask: %s", out)
	}
	few := new(big.Int)
	for core, kept := 0, uint(0); core < usual.BitLen() && kept < cores; core++ {
		few.SetBit(few, core, usual.Bit(core))
		kept += usual.Bit(core)
	}
	r.mustRun("taskset", "-a", "-p", few.Text(16), pid)
	r.Cleanup(func() { r.mustRun("taskset", "-a", "-p", usual.Text(16), pid) })
}

// whileBusy plays faults in turn under bursts of searches. Before each, a counter must be seen to rise.
func whileBusy(counter string, faults ...fault) func(*run) {
	return func(r *run) {
		defer r.searchInBursts()()
		for _, f := range faults {
			before := r.metric(counter, r.Nodes...)
			r.await(counter+" to rise", func() bool { return r.metric(counter, r.Nodes...) > before+burstSearches })
			r.suffer(hold, f)
			r.note("(the nodes now running have held %v batches, and shared %v calls)", r.metric(heldBatches, r.Nodes...), r.metric(sharedCalls, r.Nodes...))
		}
	}
}

// searchInBursts adds recorded searches through every gateway, until stop is called.
func (r *run) searchInBursts() (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var clients sync.WaitGroup
	for g := range r.Gateways {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(burstPause) {
				r.burst(context.WithoutCancel(ctx), g)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (r *run) burst(ctx context.Context, gateway int) {
	ctx, cancel := context.WithTimeout(ctx, outageLimit)
	defer cancel()
	var searches sync.WaitGroup
	for i := range burstSearches {
		service := checker.BoundedQueries
		if i%4 == 0 {
			service = checker.StrongQueries
		}
		searches.Go(func() { r.load.Try(ctx, gateway, service) })
	}
	searches.Wait()
}
