package faults

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// withoutMajority marks a fault as leaving no shard a majority. Once the
// cluster has had time to notice, it must turn writes away by itself.
func withoutMajority(f fault) fault {
	strike := f.strike
	f.single, f.strike = false, func(r *run, victims nodes) {
		strike(r, victims)
		r.current.NoMajority, r.current.Struck = true, r.load.Now()
		time.Sleep(hold)
		ctx, cancel := context.WithTimeout(r.Context(), recoveryTime)
		defer cancel()
		if c := r.load.Try(ctx, 0, checker.Inserts); c.Outcome != checker.Refused {
			r.Errorf("BROKEN %v: during %q, %v was not refused: %s", checker.Majority, f.name, c, c.Error)
		}
	}
	return f
}

// lostMajority holds promise 5, and then promise 1's "on a majority": no write
// may be acknowledged before a second replica has synced it.
func lostMajority(r *run) {
	apart := harm{"split %s from all other replicas", false, func(r *run, n *local.Node) { r.split(n, r.WithRole("stream")...) }}
	for _, h := range []harm{kill, pause, apart} {
		r.suffer(0, withoutMajority(h.toAll(twoReplicas)))
	}
	f := slowDisk.toAll(twoReplicas)
	strike := f.strike
	f.strike = func(r *run, victims nodes) {
		strike(r, victims)
		r.current.SyncTime = 2 * time.Second
	}
	r.suffer(hold, f)
}

// oldDiskMajority holds promise 10. Writes reach replicas A and B alone. Then A
// dies, and B returns without them. B and C look like a majority, and are not one.
func oldDiskMajority(r *run) {
	for _, disk := range []string{"old", "empty"} {
		r.suffer(0, withoutMajority(fault{disk + " disk while the other holder is down", false, every("stream").victims, func(r *run, all nodes) {
			a, b, c := all[0], all[1], all[2]
			cutOff.do(r, c)
			forget := func() { emptyDisk.do(r, b) }
			if disk == "old" {
				forget = r.backUp(b)
			}
			r.await("writes on two replicas", func() bool { return r.load.Try(r.Context(), 0, checker.Inserts).Outcome == checker.OK })
			time.Sleep(calm)
			r.kill(a, b)
			forget()
			r.release()
			r.revive(b)
		}}))
	}
}
