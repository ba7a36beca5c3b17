package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Inspect describes all that the replica holds. One that has just restarted has applied none of it.
func (r *Replica) Inspect() protocol.Inspection {
	r.Wake()
	in := protocol.Inspection{Log: r.Log.Report(), Certain: r.newest, Newest: r.newest}
	for _, held := range r.Log.Unapplied() {
		if len(held.Data) == 0 {
			continue
		}
		var e entry
		if held.Index <= in.Log.Commit {
			e.decodeHead(codec.NewReader(held.Data))
			in.Certain, in.Newest = e.time, e.time
			continue
		}
		r.must(held.Index, codec.Unmarshal(held.Data, &e))
		in.Newest = e.time
		for i := range e.writes {
			in.Unconfirmed = append(in.Unconfirmed, e.writes[i].Time)
		}
	}
	return in
}

// Unsealed returns the writes that the replica holds above the floor, without their rows.
// They include those that it does not know to have committed, since a restart forgets that.
func (r *Replica) Unsealed() (writes []protocol.MirroredWrite) {
	add := func(c *growing.Change) {
		writes = append(writes, protocol.MirroredWrite{Time: c.Time, Rows: c.Rows.Len(), Written: c.Rows.Keys, Deletes: c.Deletes, Bans: c.Bans, Audit: c.Audit})
	}
	for _, c := range r.segment.Since(0) {
		add(c)
	}
	ahead := state{stagedKeys: slices.Clip(r.stagedKeys)}
	for _, held := range r.Log.Unapplied() {
		var e entry
		if len(held.Data) == 0 || codec.Unmarshal(held.Data, &e) != nil || ahead.unstage(&e) != nil {
			continue
		}
		for i := range e.writes {
			add(&e.writes[i].Change)
		}
	}
	return writes
}

// Force makes this replica the shard's only member. The entry that repeats the lost deletes and bans, and
// moves the log's time past the lost writes, reaches the disk in the same write as that decision.
func (r *Replica) Force(order *protocol.Force) error {
	in := r.Inspect()
	if in.Log.Leading || !in.Log.SameLog(order.Inspected) {
		return failure.Unavailable.Errorf("the log on %s has changed since it was inspected", r.Self)
	}
	e := entry{time: max(in.Newest, order.After, order.Sealed) + 1, floor: order.Sealed, epoch: order.Epoch}
	if len(order.Deletes) > 0 {
		e.writes = append(e.writes, write{Change: growing.Change{Time: e.time, Write: schema.Write{Deletes: order.Deletes}, Audit: r.auditOfForce()}})
	}
	if len(order.Bans) > 0 {
		e.time++
		e.writes = append(e.writes, write{Change: growing.Change{Time: e.time, Bans: order.Bans}})
	}
	r.RaiseEpoch(order.Epoch) // A leader may admit writes before it has applied the entry.
	_, err := r.Log.Force(order.LogEpoch, codec.Marshal(&e))
	return err
}

// auditOfForce returns what the audit log says of the deletes that a force repeats.
func (r *Replica) auditOfForce() audit.Cause {
	if r.Allows == nil || !r.Allows(compat.Audited) {
		return ""
	}
	return audit.NewCause(audit.Recovery, "", "repeats a delete that the lost log had committed")
}
