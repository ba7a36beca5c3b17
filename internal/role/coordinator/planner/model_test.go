package planner

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

var modelSeeds = flag.Uint64("seeds", 12, "runs of TestModel")

// TestModel runs random writes and faults, under which the world compares every
// view with a map. Then it heals the faults and requires a tidy end.
func TestModel(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := stormyWorld(t, seed)
			for _, n := range w.nodes {
				w.join(string(n.addr))
			}
			w.slow = func(Call) time.Duration { return 0 }
			w.planners, w.flights = nil, nil
			w.elect()
			w.insert(0, 1)
			w.untilSealed(30 * time.Second)
			w.until("every region has two copies", time.Minute, w.replicated)
			w.untilTidy(3 * sweepEvery)
		})
	}
}

// TestModelInARush is TestModel with writes enough to keep waves overlapping, so that
// faults meet a wave that was begun on a view which is then withdrawn or overtaken.
func TestModelInARush(t *testing.T) {
	for seed := range *modelSeeds / 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.fill(1200)
			w.slow = func(c Call) time.Duration {
				if c.Kind == protocol.KindBacklog || c.Kind == protocol.KindSeal {
					return 0
				}
				return time.Duration(w.rand.IntN(1500)) * time.Millisecond
			}
			for range 40 {
				from := w.rand.Int64N(900)
				w.insert(from, from+600)
				w.delete(from, from+w.rand.Int64N(100))
				w.mischief()
				w.run(500 * time.Millisecond)
			}
			for _, n := range w.nodes {
				w.join(string(n.addr))
			}
			w.planners, w.flights = nil, nil
			w.elect()
			w.untilSealed(3 * time.Minute)
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	if a, b := stormyWorld(t, 99), stormyWorld(t, 99); !reflect.DeepEqual(a.published, b.published) {
		t.Fatal("two runs of one seed published different views")
	}
}

func stormyWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.slow = func(c Call) time.Duration {
		if w.rand.IntN(15) == 0 || c.Kind == protocol.KindCompactJob {
			return time.Duration(w.rand.IntN(4000)) * time.Millisecond
		}
		return 0
	}
	for range 200 {
		from := w.rand.Int64N(600)
		if to := from + w.rand.Int64N(60); w.rand.IntN(3) == 0 {
			w.delete(from, to)
		} else {
			w.insert(from, to)
		}
		w.mischief()
		w.run(time.Duration(w.rand.IntN(1200)) * time.Millisecond)
	}
	w.expect(w.view().Number > 10, "too little happened to prove anything")
	return w
}

func (w *world) mischief() {
	n := w.nodes[w.rand.IntN(len(w.nodes))]
	switch roll := w.rand.IntN(60); {
	case roll == 0:
		n.dead = true
	case roll == 1:
		n.paused = true
	case roll == 2:
		w.bury(n.addr)
	case roll == 3: // the coordinator stalls, and another is elected
		w.planner().paused = true
		w.elect()
	case roll == 4: // the stalled ones wake
		w.planners = slices.DeleteFunc(w.planners, (*running).Deposed)
		for _, p := range w.planners {
			p.paused = false
		}
	case roll == 5:
		w.planner().Upkeep(protocol.Upkeep{Compact: w.clock})
	case roll > 30 && (n.dead || n.paused):
		w.join(string(n.addr))
	}
}
