package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/test/regression"
)

// A failover needs five syncs in a row. With busySync they fit in promise 9's time, and with slowSync they may not.
const busySync, slowSync = 50 * time.Millisecond, 200 * time.Millisecond

// slowSyncs loses a shard's leader while every replica's disk is slow, as when other work shares those disks.
func slowSyncs(r *run) {
	r.suffer(hold, whileSyncsTake(busySync, kill.to(leader)))
	for _, h := range []harm{kill, pause} {
		f := whileSyncsTake(slowSync, h.to(leader))
		f.single = false // checkSlowFailovers judges its time.
		r.slowFailovers = append(r.slowFailovers, f.name)
		r.suffer(hold, f)
	}
}

func whileSyncsTake(each time.Duration, f fault) fault {
	strike := f.strike
	f.name += fmt.Sprintf(", syncs of %v", each)
	f.strike = func(r *run, victims nodes) {
		for _, n := range r.WithRole("stream") {
			r.set(n, "log/sync", fmt.Sprint("sleep ", each))
		}
		strike(r, victims)
	}
	return f
}

// checkSlowFailovers holds them to promise 9 in a test of its own, so that bug 184 excuses no other broken promise.
func (r *run) checkSlowFailovers(h checker.History) {
	if len(r.slowFailovers) == 0 {
		return
	}
	h.Faults = slices.Clone(h.Faults)
	for i, f := range h.Faults {
		h.Faults[i].Single = slices.Contains(r.slowFailovers, f.Name)
	}
	r.Run("failover-time", func(t *testing.T) {
		if report := checker.Check(&h); report.Broken()&checker.Recovery != 0 {
			regression.Fatalf(t, 184, "%v", report)
		}
	})
}
