package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// This file is for an operator whose shard is waiting for replicas that will never return.
// The caller collects a Report from every replica that it can reach, and PlanRecovery chooses
// between ResumeWithout, which discards nothing, and Force. journal/log/force-recover.md has the argument.

// Report is what one replica says about its log.
type Report struct {
	Member
	Epoch uint64
	Phase Phase
	// LastTerm and LastIndex name its last entry, and Commit is the last that it knows to have committed.
	LastTerm, LastIndex, Commit uint64
	Leading, DiskFailed         bool
	// RolledBack means that a leader has shown it to lack entries that it once acknowledged.
	RolledBack bool
	// Committed is the newest membership that it knows to have committed, and Latest is the last in its log.
	Committed, Latest Membership
	// Record is the latest that it knows the object store to hold.
	Record Record
}

// Membership is the list of members from the entry at Index on.
type Membership struct {
	Index   uint64
	Members []Member
}

func (m Membership) roster() roster { return roster{members: m.Members} }

func (p Report) last() position { return position{p.LastTerm, p.LastIndex} }

// Empty reports whether the replica holds none of the log.
func (p Report) Empty() bool { return p.last() == origin }

// SameLog reports whether two reports are of one replica, whose log has not changed between them.
func (p Report) SameLog(q Report) bool {
	return p.ID == q.ID && p.Epoch == q.Epoch && p.last() == q.last()
}

// Report describes the replica.
func (r *Replica) Report() Report {
	last, latest := r.log.last(), r.log.lastRoster()
	return Report{
		Member: Member{ID: r.id, Addr: r.cfg.Self, Voter: r.known.votes(r.id)}, Epoch: r.known.epoch, Phase: r.phase(),
		LastTerm: last.term, LastIndex: last.index, Commit: r.log.hard.commit,
		Leading: r.leading(), DiskFailed: r.disk.broken(), RolledBack: r.recovery.disowned != 0 && !r.recovery.caughtUp,
		Committed: Membership{r.known.since.index, r.known.members}, Latest: Membership{latest.since.index, latest.members},
		Record: recordOf(r.record),
	}
}

// Base returns the snapshot from which the replica's log starts.
func (r *Replica) Base() Snapshot {
	return Snapshot{Index: r.log.base.through.index, Data: r.log.base.data}
}

// Unapplied returns the entries that the replica holds and has yet to hand out.
func (r *Replica) Unapplied() (entries []Entry) {
	for _, e := range r.log.entries[r.log.offset(r.applied.index):] {
		entries = append(entries, entryOf(e))
	}
	return entries
}

// OnSuperseded has the replica call notify just before it drops its log for that of a later epoch.
func (r *Replica) OnSuperseded(notify func()) { r.superseded = notify }

// Action is what a shard needs from its operator.
type Action uint8

const (
	// NoAction means that the shard has a leader and a majority.
	NoAction Action = iota
	// ActionResume means that a majority has its logs. Call ResumeWithout on every replica.
	ActionResume
	// ActionForce means that no majority has its logs. Call Force on the best replica.
	ActionForce
)

// Plan says how to bring a shard back.
type Plan struct {
	Action Action
	// Best is the replica with the most up-to-date log, by Raft's rule for elections.
	Best Report
	// Missing are the members that gave no report.
	Missing []transport.Addr
	// Complete means that Best holds every committed entry, provided that no disk
	// that reported is an old copy.
	Complete bool
	// Fenced means that the shard was once forced to go on without Best's log, and that no replica
	// of that later epoch has reported.
	Fenced bool
}

// PlanRecovery decides what to do, given the reports of all the replicas that can be reached.
// An error says why nothing can be done at present.
func PlanRecovery(all []Report) (Plan, error) {
	if len(all) == 0 {
		return Plan{}, errors.New("no replica answers")
	}
	// The logs from before the last Force are void, however long they are.
	var epoch uint64
	var record Record
	for _, p := range all {
		epoch = max(epoch, p.Epoch)
		if p.Record.Supersedes(record) {
			record = p.Record
		}
	}
	reports := slices.DeleteFunc(slices.Clone(all), func(p Report) bool { return p.Epoch < epoch })

	best, committed := reports[0], reports[0].Committed
	for _, p := range reports {
		if best.last().behind(p.last()) || best.last() == p.last() && best.DiskFailed {
			best = p
		}
		if p.Committed.Index > committed.Index {
			committed = p.Committed
		}
	}
	plan := Plan{Best: best, Fenced: record.Epoch > epoch}
	if plan.Fenced {
		plan.Missing = missingMembers(all, reports, committed, record.Members)
	} else {
		plan.Missing = missingMembers(all, reports, committed, nil)
	}

	// reported matches the members that reported under their own identity, and pass a test.
	reported := func(test func(Report) bool) func(Member) bool {
		return func(m Member) bool {
			return slices.ContainsFunc(reports, func(p Report) bool { return p.ID == m.ID && test(p) })
		}
	}
	intact := reported(func(p Report) bool { return !p.RolledBack })
	writable := reported(func(p Report) bool { return !p.RolledBack && !p.DiskFailed })
	voting := reported(func(p Report) bool { return p.Phase != Recovering && !p.DiskFailed })

	if i := slices.IndexFunc(reports, func(p Report) bool { return p.Leading }); i >= 0 && !plan.Fenced {
		if !committed.roster().majority(voting) {
			return plan, fmt.Errorf("%s leads, but no majority both answers and can write; repair or stop the nodes whose disks have failed", reports[i].Addr)
		}
		plan.Complete = true
		return plan, nil
	}

	// An entry commits on a majority of one of these memberships. So some intact replica holds it,
	// unless the others are a majority by themselves.
	memberships := []roster{committed.roster()}
	if best.Latest.Index > committed.Index {
		memberships = append(memberships, best.Latest.roster())
	}
	plan.Action, plan.Complete = ActionResume, best.LastIndex >= committed.Index && !plan.Fenced
	for _, ro := range memberships {
		if ro.majority(func(m Member) bool { return !intact(m) }) {
			plan.Complete = false
		}
		if !plan.Complete || !ro.majority(writable) {
			plan.Action = ActionForce
		}
	}
	if best.DiskFailed {
		return plan, fmt.Errorf("the best log is on %s, whose disk has failed; repair it, or stop the node to give that log up", best.Addr)
	}
	return plan, nil
}

// missingMembers lists the members, present, proposed or of a later epoch, that are not among all the replicas that reported.
func missingMembers(all, current []Report, committed Membership, later []Member) (missing []transport.Addr) {
	members := slices.Concat(committed.Members, later)
	for _, p := range current {
		if p.Latest.Index > committed.Index {
			members = append(members, p.Latest.Members...)
		}
	}
	for _, m := range members {
		if !slices.ContainsFunc(all, func(p Report) bool { return p.Addr == m.Addr }) {
			missing = append(missing, m.Addr)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

// ResumeWithout has a replica that is waiting to hear from every voter go on without some of them,
// as if they had answered from empty disks. It still needs a majority to have answered, and does
// nothing until they have. What follows is an ordinary Raft election, which loses nothing unless a
// disk in that majority is an old copy. The missing members stay members, and may return.
func (r *Replica) ResumeWithout(missing []transport.Addr) {
	if r.leader == raft.None {
		r.concludeWithout(missing)
	}
}

// Force makes this replica the shard's only member, whatever the others hold, and commits all that
// it holds, followed by first if that is not empty. It has taken effect once Status shows Leading.
//
// The epoch must be higher than that of any earlier Force, on any replica, and RecordForce must have recorded it.
// The others drop their logs as they hear of it, so a majority that is alive but cut off must be stopped first.
func (r *Replica) Force(epoch uint64, first []byte) (Loss, error) {
	last := r.log.last()
	if last == origin && !r.known.has(r.id) && !slices.Contains(r.wanted, r.cfg.Self) {
		return Loss{}, errors.New("this replica holds none of the shard's log, and is not meant to")
	}
	if epoch <= r.known.epoch {
		return Loss{}, fmt.Errorf("the log is already in epoch %d", r.known.epoch)
	}
	if epoch < r.record.epoch {
		return Loss{}, fmt.Errorf("the later epoch %d has been recorded", r.record.epoch)
	}
	loss := Loss{Kept: last.index, Committed: r.log.hard.commit}
	for _, m := range r.known.members {
		if m.Addr != r.cfg.Self {
			loss.Fenced = append(loss.Fenced, m.Addr)
		}
	}
	alone := roster{epoch: epoch, members: []Member{{ID: r.id, Addr: r.cfg.Self, Voter: true}}}
	var entries []*pb.Entry
	if len(first) > 0 {
		entries = append(entries, &pb.Entry{Data: first})
	}
	entries = append(entries, alone.entry())
	alone.since = position{term: r.log.hard.term + 1, index: last.index + uint64(len(entries))}
	for i, e := range entries {
		e.Term, e.Index = new(alone.since.term), new(last.index+1+uint64(i))
	}
	r.append(entries)
	r.log.hard = hardState{term: alone.since.term, commit: alone.since.index}
	r.known, r.committed, r.disk.held = alone, position{}, nil
	// If the others dropped their logs and this one then forgot why, all would be lost.
	r.recovery = recovery{muteUntil: r.disk.covering()}
	r.startRaft()
	r.logger.Warn("forced to continue alone", "kept", loss.Kept, "committed", loss.Committed, "fenced", loss.Fenced)
	return loss, nil
}
