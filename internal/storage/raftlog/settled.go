package raftlog

// Settled reports whether this replica leads, and has nothing to do until the next proposal: the members
// are the wanted ones, and each is in touch and holds the whole log.
func (r *Replica) Settled() bool {
	if !r.leading() || r.office.resign || r.office.yielding || r.log.hard.commit < r.log.last().index || !r.Wanted() {
		return false
	}
	r.listFollowers()
	for _, f := range r.office.followers {
		if !r.CaughtUp(f.addr) {
			return false
		}
	}
	return true
}

// Synced reports whether the disk has the whole log and its commit index, so that no Tick can cause a write.
func (r *Replica) Synced() bool {
	d := &r.disk
	return d.synced == d.issued && !d.due && !d.trimmed && d.commit == r.log.hard.commit
}

// Erased reports whether every entry up to index has left the disk. A trimmed entry stays until its whole file can be removed.
func (r *Replica) Erased(index uint64) bool { return index < r.disk.firstStored }

// Wanted reports whether this node should hold the shard. See SetMembers.
func (r *Replica) Wanted() bool { return r.wants(r.cfg.Self) }

// AskToJoin greets the other wanted nodes, if this replica is wanted and is not a member. A leader that keeps time finds it unasked.
func (r *Replica) AskToJoin() {
	if r.phase() == Joining && r.Wanted() {
		for _, addr := range r.wanted {
			r.greet(addr, 0, 0)
		}
	}
}
