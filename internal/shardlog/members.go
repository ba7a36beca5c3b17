package shardlog

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/transport"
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
func (r *Replica) nextMembers() []Member {
	now := r.known
	for _, f := range r.office.followers {
		m, isMember := now.byAddr(f.addr)
		reborn := f.offer != 0 && f.offer != m.ID
		switch {
		case !r.wants(f.addr):
			if isMember && !m.Voter {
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

// Force makes this replica the shard's only member, whatever the others hold. It
// is the operator's last resort for a shard that has lost its majority for good,
// and should be used on the survivor with the longest log. It has taken effect
// once Status shows Leading. The others are fenced as they hear of it, so any
// that are alive but cut off must be stopped first.
func (r *Replica) Force() (Loss, error) {
	if !r.log.lastRoster().has(r.id) {
		return Loss{}, errors.New("this replica holds none of the shard's log; choose another survivor")
	}
	last := r.log.last()
	loss := Loss{Kept: last.index, Committed: r.log.hard.commit}
	for _, m := range r.known.members {
		if m.Addr != r.cfg.Self {
			loss.Fenced = append(loss.Fenced, m.Addr)
		}
	}
	alone := roster{
		// The random half decides between two survivors that were both forced.
		epoch:   (r.known.epoch>>32+1)<<32 | uint64(r.cfg.Rand.Uint32()),
		since:   position{term: r.log.hard.term + 1, index: last.index + 1},
		members: []Member{{ID: r.id, Addr: r.cfg.Self, Voter: true}},
	}
	entry := alone.entry()
	entry.Term, entry.Index = &alone.since.term, &alone.since.index
	r.append([]*pb.Entry{entry})
	r.log.hard = hardState{term: alone.since.term, commit: alone.since.index}
	r.known, r.committed, r.disk.held = alone, position{}, nil
	// If the others dropped their logs and this one then forgot why, all would be lost.
	r.recovery = recovery{muteUntil: r.disk.covering()}
	r.startRaft()
	r.logger.Warn("forced to continue alone", "kept", loss.Kept, "committed", loss.Committed, "fenced", loss.Fenced)
	return loss, nil
}
