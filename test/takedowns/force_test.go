package takedowns

import (
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// forceRecovery leaves every shard with one replica, which lacks the last few steps. Their listings
// and edits may be lost. Their takedowns may not, since the gateways that saw them keep running.
func (h *history) forceRecovery() {
	streams, index := h.WithRole("stream"), h.WithRole("index")[0]
	h.dice.Shuffle(len(streams), func(i, j int) { streams[i], streams[j] = streams[j], streams[i] })
	lagging, lost := streams[0], streams[1:]
	h.stop(lagging)
	if h.oneIn(2) {
		h.step("stop sealing")
		index.Kill()
	}
	states, stopped := []map[*collection]rows{h.state()}, h.now
	for range 8 {
		pick(h, []func(){h.list, h.list, h.edit, h.deleteKeys, h.deleteSeller, h.ban})()
		states = append(states, h.state())
	}

	want := h.step("lose %s and %s, and force %s", lost[0].Name, lost[1].Name, lagging.Name)
	h.force(lagging, lost)
	for _, c := range h.live() {
		for key, at := range c.deleted {
			if at > stopped {
				h.repeated = append(h.repeated, key)
			}
		}
		for _, state := range states {
			for key := range state[c] {
				want[place{c, key}] = sinceLastTakedown(states, c, key)
			}
		}
	}
	h.settle(want)
	h.succeeded["forced recovery"]++

	// The old replicas hand over their takedowns, which must spare what has been listed since.
	h.list()
	want = h.step("start the stopped nodes")
	for _, n := range append(lost, index) {
		if !n.Running() {
			h.check(h.Launch(n))
		}
	}
	h.check(h.AwaitReady(h.ctx(), h.Nodes...))
	h.awaitHealth()
	h.settle(want)
	h.backUp() // Earlier backups now need consent.
}

// stop kills a stream node, once all that it might lack is sealed.
func (h *history) stop(n *local.Node) {
	want := h.step("seal everything, and kill %s", n.Name)
	h.awaitHealth()
	for _, c := range h.live() {
		h.check(h.session(c.name).Flush(h.ctx()))
	}
	n.Kill()
	h.settle(want)
}

// force has one of the lost nodes die, or only fall silent. Silence proves nothing, so the operator must then stop or name it.
func (h *history) force(survivor *local.Node, lost []*local.Node) {
	command, silent := []string{"force-recover", "--accept-data-loss"}, h.oneIn(2)
	lost[0].Kill()
	lost[1].Pause()
	h.check(h.Launch(survivor))
	h.eventually(func() error {
		_, err := survivor.Status(h.ctx())
		return err
	})
	if silent {
		if _, status := h.run(command...); status != refused {
			h.t.Fatalf("the command went ahead while %s was only silent", lost[1].Name)
		}
	}
	destroyed := silent && h.oneIn(2)
	if destroyed {
		command = append(command, "--destroyed", lost[1].Name)
	} else {
		lost[1].Kill()
	}
	h.mustRun(command...)
	if destroyed {
		lost[1].Kill()
		h.check(os.RemoveAll(lost[1].Dir))
	}
}

func (h *history) awaitHealth() {
	h.t.Helper()
	h.eventually(func() error {
		if out, err := h.command("status").CombinedOutput(); err != nil {
			return errors.New(string(out))
		}
		return nil
	})
}

func (h *history) state() map[*collection]rows {
	state := map[*collection]rows{}
	for _, c := range h.live() {
		state[c] = maps.Clone(c.rows)
	}
	return state
}

// sinceLastTakedown returns what a row has been in some states, back to the last in which it was absent.
func sinceLastTakedown(states []map[*collection]rows, c *collection, key int64) (options []row) {
	for _, state := range slices.Backward(states) {
		options = append(options, state[c][key])
		if state[c][key] == (row{}) {
			break
		}
	}
	return options
}
