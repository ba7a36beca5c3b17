// Package shardclient is a read replica's side of a collection's logs: it sends writes
// to them, follows their replication streams, and chooses the timestamp at which each query reads. To a shard, any
// node that does so is a gateway. A gateway without a replica uses only Ticket, Remote and Forwarding.
//
// Invariant: no level ever answers early. A snapshot is handed out only when
// every shard's replication stream is gapless through it, and it is as fresh as was asked.
package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Snapshot is where one query reads.
type Snapshot struct {
	// Time is at or after every write that the query's level owes it, except for
	// the deletes that a lease covers.
	Time hlc.Timestamp
	// Shards mirrors each shard's changes through Time and beyond. The query must
	// also hide every row that a mirror shows as deleted after Time.
	Shards []*growing.Segment
	// Issuer names the mirrors. A snapshot that came as a Ticket has no Shards.
	Issuer Issuer
	// Age is how long before the snapshot was taken its barrier began.
	Age time.Duration

	taken   time.Duration
	staleAt time.Duration // when a bounded query may no longer reply; 0 for never
	wait    SnapshotWait
}

// Taken reports whether s is a snapshot, and not the zero value.
func (s *Snapshot) Taken() bool { return s.Shards != nil || s.Issuer != 0 }

// Check fails if the snapshot has outlived its query's bound.
func (m *Machine) Check(now time.Duration, s Snapshot) error {
	return s.Check(now + m.suspendedSince(s.taken))
}

// Check is Machine.Check, by a clock that does not stop while the machine is suspended.
func (s *Snapshot) Check(now time.Duration) error {
	if s.staleAt != 0 && now > s.staleAt {
		return failure.Unavailable.Errorf("the snapshot passed the query's staleness bound %v before the answer "+
			"was ready; retry, or raise max_staleness_ms", (now - s.staleAt).Round(time.Millisecond))
	}
	return nil
}

// horizon is what the read replica knows of its replication streams and leases at one moment, and has nothing to do
// with the horizon of retries. It is immutable, so that queries can judge it without a lock.
type horizon struct {
	time   hlc.Timestamp // every replication stream is gapless through it
	began  time.Duration // when the newest barrier whose T is at or below time began
	lag    time.Duration // how much older than that barrier its timestamp makes it look; see maxLogLag
	leased time.Duration // when the first of the shards' leases ends
	// unrevoked is a moment at which none of them had been revoked.
	unrevoked time.Duration
	waived    bool // see Machine.waives
	shards    []*growing.Segment
	issuer    Issuer
}

// serve returns a snapshot for a query that arrived at or before now, if the
// horizon is fresh enough for it.
func (h *horizon) serve(want Freshness, arrived, now time.Duration) (Snapshot, bool) {
	if h.time < want.Token {
		return Snapshot{}, false
	}
	s := Snapshot{Time: h.time, Shards: h.shards, Issuer: h.issuer, Age: now - h.began, taken: now}
	if want.Level == Bounded && h.lag > 0 && max(arrived-h.began, 0)+h.lag > want.Bound {
		return Snapshot{}, false
	}
	if h.began > arrived {
		return s, true // Strong, which satisfies every level and needs no lease.
	}
	arrived -= want.Waited
	leased := now < h.leased && arrived < h.unrevoked+notice(h.waived) || h.began > arrived
	switch want.Level {
	case Session:
		return s, s.Age <= DefaultBound && leased
	case Bounded:
		s.staleAt = h.began + min(want.Bound, never-max(h.began, 0))
		return s, s.Age <= want.Bound && (leased || want.Bound > DefaultBound)
	}
	return s, want.Level == Eventually
}
