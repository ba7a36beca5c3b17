package planner

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Making a seal file takes next to no time, so one that is slow on two nodes shows that the store is starved.
// A hedge would then only take from the upload that it repeats, and a timeout would waste it, so both come later.

// maxStretch bounds how much later a node that really has stopped is found out.
const maxStretch = 5

// noteUpload learns from the time that a winning attempt took. The call's other attempts are still open.
func (d *dispatcher) noteUpload(e *hedgedCall, took time.Duration) {
	slow := took > e.hedgeDelay
	switch {
	case e.kind != protocol.KindSeal:
	case !slow:
		d.slowness = 0
	case len(e.attempts) > 0 && d.now.Sub(d.open[e.attempts[0]].began) > e.hedgeDelay:
		d.slowness = float64(took) / float64(e.hedgeDelay)
	}
	if slow && (e.kind == protocol.KindSeal || e.kind == protocol.KindSealJob) {
		d.slowly()
	}
}

func (d *dispatcher) storeIsStarved() bool { return d.slowness > 0 }

// stretched returns how long a hedge that is usually sent after some delay should wait now.
func (d *dispatcher) stretched(e *hedgedCall, delay time.Duration) time.Duration {
	if !d.storeIsStarved() || e.kind == protocol.KindBacklog {
		return delay
	}
	return time.Duration(float64(delay) * min(2*d.slowness, maxStretch))
}
