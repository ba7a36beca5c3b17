package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// An Issuer names one Machine's copy of one set of logs. It changes when the process restarts, and when
// a shard is forced to go on from one replica. It is never zero.
type Issuer uint64

func (m *Machine) issuer() Issuer { return Issuer(uint64(m.holder)+2*m.forced) | 1 }

// A Ticket is a Snapshot as it is sent to a gateway that has no mirrors.
type Ticket struct {
	Issuer Issuer
	Time   hlc.Timestamp
	// Life is how long after it was issued a bounded query may still reply, or zero for no limit.
	Life time.Duration
}

// ErrTicket refuses a snapshot that other mirrors gave.
var ErrTicket = failure.NotServed.Errorf("the replica that gave this snapshot has restarted")

// Ticket returns s without its mirrors.
func (s *Snapshot) Ticket() Ticket {
	t := Ticket{Issuer: s.Issuer, Time: s.Time}
	if s.staleAt != 0 {
		t.Life = max(s.staleAt-s.taken, 1)
	}
	return t
}

// Snapshot returns the snapshot for which a gateway asked at an elapsed time of its own. Counting
// its life from then overstates its age, and needs no common clock.
func (t Ticket) Snapshot(asked time.Duration) Snapshot {
	s := Snapshot{Issuer: t.Issuer, Time: t.Time, taken: asked}
	if t.Life != 0 {
		s.staleAt = asked + min(t.Life, never-asked)
	}
	return s
}

// Redeem puts the present mirrors into a snapshot that this Machine gave. They have every delete that the
// original's had, or else a higher floor. Any other mirrors might be gapless through the snapshot, and
// still lack a later delete that was acknowledged before it was asked for. It is safe for concurrent use.
func (m *Machine) Redeem(t Ticket) (Snapshot, error) {
	h := m.horizon.Load()
	if h == nil || h.issuer != t.Issuer {
		return Snapshot{}, ErrTicket
	}
	return Snapshot{Issuer: t.Issuer, Time: t.Time, Shards: h.shards}, nil
}

// Redeem is Machine.Redeem.
func (f *Follower) Redeem(t Ticket) (Snapshot, error) { return f.machine.Redeem(t) }

// Encode implements codec.Encoder.
func (t *Ticket) Encode(w *codec.Writer) {
	w.Uint(uint64(t.Issuer))
	w.Uint(uint64(t.Time))
	w.Int(int64(t.Life))
}

// Decode implements codec.Decoder.
func (t *Ticket) Decode(r *codec.Reader) {
	*t = Ticket{Issuer(r.Uint()), hlc.Timestamp(r.Uint()), time.Duration(r.Int())}
}
