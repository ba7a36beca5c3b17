package planner

import (
	"math"
	"time"
)

// A seal never waits for compaction, because the logs would fill and refuse inserts outright, and every
// search would get dearer meanwhile. When the sealed side cannot keep up, the planner asks the shards'
// leaders to slow inserts down instead. Deletes are never slowed.
const (
	// Inserts are slowed from a pressure of 1, and are down to minInsertRate at 2. From
	// warningPressure, compaction has no budget, stops yielding to seals, and has its slow jobs hedged.
	warningPressure = 0.5
	// minInsertRate is in bytes a second. It is 4,000 rows of 128 dimensions, so light traffic never waits.
	minInsertRate = 2 << 20

	// A backlog of over backlogSeals full seals, which is 5 s at the full load, slows inserts to backlogShare of
	// the rate of sealing. Seals first get backlogGrace to show that they are not catching up.
	backlogSeals, backlogShare = 2, 0.8
	backlogGrace               = 5 * time.Second
	// Seals have stopped if none of their steps has ended for so long. On a starved store, one may queue behind a checkpoint.
	stoppedAfter, starvedStoppedAfter = 10 * time.Second, 30 * time.Second
	// starvedUploads that are slow while the seals are late show that the store is starved. One may be its node's fault.
	starvedUploads = 2
)

// throttle decides how fast a collection may take inserts.
type throttle struct {
	limit int // bytes a second, or 0 for no limit

	debtBaseline float64 // the highest rate of writes since the debt passed its limit, or 0
	backlogged   bool    // the backlog has stopped shrinking by itself, and is still too large
}

// update sets the limit, given the pressure of compaction's debt.
func (t *throttle) update(in *ingest, pressure float64) {
	limit := min(t.debtLimit(in, pressure), t.backlogLimit(in))
	if math.IsInf(limit, 1) {
		t.limit = 0
	} else {
		t.limit = max(minInsertRate, int(limit))
	}
}

// debtLimit falls in proportion to the excess, so that inserts settle at the rate that compaction can follow.
func (t *throttle) debtLimit(in *ingest, pressure float64) float64 {
	if pressure <= 1 {
		t.debtBaseline = 0
		return math.Inf(1)
	}
	// A new planner has seen no writes, and a limit that began at the minimum would keep it from ever seeing more.
	oneFullSeal := float64(in.sealBytes()) / in.policy.SealAge.Seconds()
	t.debtBaseline = max(t.debtBaseline, in.writeRate(), oneFullSeal)
	return t.debtBaseline * (2 - pressure)
}

// backlogLimit protects searches, which must scan the backlog. Without them a long one only speeds up a bulk load.
// It does not apply while seals have stopped altogether: the logs are there to ride out such an outage.
func (t *throttle) backlogLimit(in *ingest) float64 {
	behind, silence := in.behindFor(), stoppedAfter
	if in.catchUp.slowUploads >= starvedUploads { // The next step may be long in ending, so the wait for it counts.
		behind, silence = in.now.Sub(in.catchUp.first), starvedStoppedAfter
	}
	excessive := in.searched && behind > backlogGrace && in.backlog() > backlogSeals*in.sealBytes()
	stopped := in.now.Sub(in.catchUp.last) > silence
	t.backlogged = excessive && !stopped && (t.backlogged || in.backlog() >= in.catchUp.backlog)
	if !t.backlogged {
		return math.Inf(1)
	}
	if in.catchUp.sealed == 0 { // The rate of sealing is not known yet.
		return in.writeRate() / 2
	}
	return backlogShare * float64(in.catchUp.sealed) / behind.Seconds()
}
