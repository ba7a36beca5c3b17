package raftlog

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// SetMembers names the nodes that should hold the shard. Tell every replica:
// whichever leads moves the membership there, a step at a time. Until it is
// called, the members stay where they are.
func (r *Replica) SetMembers(wanted []transport.Addr) { r.wanted = slices.Clone(wanted) }

func (r *Replica) wants(addr transport.Addr) bool {
	return len(r.wanted) == 0 || slices.Contains(r.wanted, addr)
}

// nextMembers returns the leader's next step toward the wanted members, or nil.
// A step changes one voter at most.
//
// A voter leaves only when its successor can vote, even if it seems dead: were
// three to pass through two, one lost disk could strand the shard for good.
// No member leaves until the present ones are in the object store's record.
func (r *Replica) nextMembers() []Member {
	now := r.known
	for _, f := range r.office.followers {
		m, isMember := now.byAddr(f.addr)
		reborn := f.offer != 0 && f.offer != m.ID
		switch {
		case !r.wants(f.addr):
			if isMember && !m.Voter && r.recorded() {
				return now.without(m)
			}
		case reborn && (!isMember || f.silent() && r.canSpare(m)):
			return now.with(Member{ID: f.offer, Addr: f.addr})
		case isMember && !m.Voter && r.keepsPace(f):
			return now.with(Member{ID: m.ID, Addr: m.Addr, Voter: true})
		}
	}
	if now.voters() <= len(r.wanted) {
		return nil
	}
	if m, ok := now.find(func(m Member) bool { return !r.wants(m.Addr) && m.ID != r.id && r.canSpare(m) }); ok {
		if !r.recorded() {
			return nil
		}
		return now.without(m)
	}
	if !r.wants(r.cfg.Self) {
		r.retire()
	}
	return nil
}

// retire has a leader that is no longer wanted hand over, so that its heir can remove it.
// The first wanted member differs from shard to shard, so it gets a second to draw level.
// Otherwise the quickest node would inherit every lead of a drained one.
func (r *Replica) retire() {
	o := r.office
	if o.retiring++; r.Level(r.wanted[0]) {
		r.HandOver(r.wanted[0])
	} else if o.retiring > paceTicks {
		r.StepDown()
	}
}

// canSpare reports whether a majority of the voters other than m is in touch.
func (r *Replica) canSpare(m Member) bool {
	return roster{members: r.known.without(m)}.majority(func(other Member) bool {
		return other.ID == r.id || r.office.follower(other.Addr).active()
	})
}
