package raftlog

// Testimony is what a voter can say of the log with no leader's help.
//
// If a majority of Voters name the same roster, then each entry that had committed
// before any of them spoke has been handed out by one of them, or is in its Pending.
// The entries before the roster are in all their logs. Those after it, up to and
// including the next roster, needed a majority that shares a member with theirs.
type Testimony struct {
	// Term and Index name the last roster in the replica's log, committed or not.
	Term, Index uint64
	Voters      int
	// Pending are the entries that it holds and has yet to hand out.
	Pending []Entry
}

// Testify reports false unless the replica votes, and has made sure since it started
// that it has forgotten nothing that it acknowledged.
func (r *Replica) Testify() (Testimony, bool) {
	ro := r.log.lastRoster()
	if r.phase() != Serving || !ro.votes(r.id) {
		return Testimony{}, false
	}
	return Testimony{Term: ro.since.term, Index: ro.since.index, Voters: ro.voters(), Pending: r.Unapplied()}, true
}
