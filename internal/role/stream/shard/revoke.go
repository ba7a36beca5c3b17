package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A lease is long, so that it outlasts a leader. Lest a gateway that stalls hold up deletes
// for all of it, the leader revokes its lease in the log, and waits only for the notice. The
// gateway need not be told: it must keep showing that it is unrevoked, by a grant or by
// the word of a majority. journal/log/takedown-leases.md has the argument.

const (
	// noticeWait is the notice as the leader counts it, with the same allowance as leaseWait.
	noticeWait      = protocol.Notice + 5*time.Millisecond
	shortNoticeWait = protocol.ShortNotice + 5*time.Millisecond
	// overdueAfter is how long a delete waits before the leader looks for a gateway to
	// blame. Healthy ones take 5 ms, and one blamed in error loses a barrier's wait at most.
	overdueAfter = 30 * time.Millisecond
	// waivedOverdueAfter takes its place while waivers are asked for.
	waivedOverdueAfter = 20 * time.Millisecond
	// steadyAfter is how long a replication stream must have run unbroken to show that the leader is well.
	// After an election or a fault of the leader's, all gateways are back within this of the first.
	steadyAfter = rewindAfter + 200*time.Millisecond
	// promptAfter takes its place when a new leader has told all the gateways, which then come back together.
	promptAfter = 15 * time.Millisecond
	// revocationLife is how long a replica remembers a revocation: far longer than a lease.
	revocationLife = 30 * time.Second
)

// revocation says that the leases granted to a gateway before some entry are void.
type revocation struct {
	holder protocol.Holder
	time   hlc.Timestamp
}

// findLate notes the newest delete that is held up through no fault of the leader's: it
// is overdue, and some gateway has acknowledged an entry that came later still. A leader
// that the gateways cannot reach must revoke nothing, or bounded queries would stop.
func (l *leader) findLate(now Now) {
	var reached hlc.Timestamp
	for _, g := range l.gateways {
		if now.Elapsed >= g.started+steadyAfter {
			reached = max(reached, g.have)
		}
	}
	overdue := overdueAfter
	if l.asksWaivers() {
		overdue = waivedOverdueAfter
	}
	for i := range l.takedowns {
		t := &l.takedowns[i]
		if now.Elapsed < t.applied+overdue {
			return
		}
		if t.overdue == 0 {
			t.overdue = l.newest
		}
		if reached > t.overdue {
			l.late = max(l.late, t.time)
		}
	}
}

// blames reports whether the next entry should revoke g's lease. A slow gateway will get no
// other, and the one that it has would let it hold up deletes for over a second more.
func (l *leader) blames(g *gateway) bool { return g.revocable && (g.have < l.late || g.slow) }

// giveNotice acts on a revocation that has committed. Each lease so far was asked for
// before now, and no majority will vouch for any of them again.
func (l *leader) giveNotice(now Now, g *gateway) {
	g.leased = min(g.leased, now.Elapsed+noticeWait)
	g.shortNoticeEnds = now.Elapsed + shortNoticeWait
	l.Observer.Revoked(g.addr)
}

// cannotMiss returns the time up to which the gateway answers no query without the deletes, though its lease has yet to end.
func (g *gateway) cannotMiss(now Now) hlc.Timestamp {
	if g.shortNoticeEnds != 0 && now.Elapsed >= g.shortNoticeEnds {
		return max(g.have, g.waived)
	}
	return g.have
}

// asksWaivers reports whether the shard is under steady load, and has had a delete within the last second.
func (l *leader) asksWaivers() bool {
	return l.beats.steady >= steadyWindows-1 && (len(l.takedowns) > 0 || l.acknowledged.Add(time.Second) > l.newest)
}

// listWaivers returns the waivers that a successor could use.
func (l *leader) listWaivers() (waivers []protocol.Waiver) {
	for _, g := range l.gateways {
		if g.waived > l.newest {
			waivers = append(waivers, protocol.Waiver{Holder: g.id, Through: g.waived})
		}
	}
	return waivers
}

// revokedAfter reports whether the log is known to have revoked a gateway's lease after some time.
func (s *state) revokedAfter(holder protocol.Holder, t hlc.Timestamp) bool {
	for _, x := range slices.Backward(s.revocations) {
		if x.time <= t {
			break
		}
		if x.holder == holder {
			return true
		}
	}
	return false
}

// AskVouch answers a gateway, if this replica is sure that it holds no revocation of its lease.
func (r *Replica) AskVouch(from transport.Addr, ask *protocol.AskVouch) {
	t, ok := r.Log.Testify()
	if !ok || r.mayRevoke(ask, t.Pending) {
		return
	}
	r.post(from, protocol.KindVouch, &protocol.Vouch{
		AskVouch: *ask, Electorate: protocol.Electorate{Term: t.Term, Index: t.Index, Voters: uint64(t.Voters)},
	})
}

// mayRevoke reports whether the entries applied, or those pending, may revoke a lease.
func (s *state) mayRevoke(ask *protocol.AskVouch, pending []raftlog.Entry) bool {
	for _, held := range pending {
		var e entry
		e.decodeHead(codec.NewReader(held.Data)) // The log's own entries read as empty.
		if slices.Contains(e.revoked, ask.Holder) && e.time > ask.Since {
			return true
		}
	}
	return ask.Since < s.recalled ||
		slices.ContainsFunc(s.revocations, func(x revocation) bool { return x.holder == ask.Holder && x.time > ask.Since })
}

func (s *state) forgetRevocations() {
	for len(s.revocations) > 0 && s.revocations[0].time.Add(revocationLife) < s.newest {
		s.recalled, s.revocations = s.revocations[0].time, s.revocations[1:]
	}
}
