package raftlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Replicas alone cannot remember that a shard has moved on: a removed member deletes its folder, a dead one
// never hears of its removal, and a disk may be old. So the object store has a record of the shard's
// members and of its epoch, and every replica reads it before it starts. Two rules keep the record useful:
//
//   - A leader removes a member only when the present members are recorded. So all but one of the recorded
//     members are still members, and can tell a starting replica of anything later.
//   - An epoch is recorded before it is forced. A replica of an earlier epoch is then fenced: it takes no part
//     in Raft. It keeps its log until it hears from the new epoch, whose only copy may have been lost.

const (
	recordVersion = 1
	// spareSuffix names a second copy of each record. No replica starts without the latest, so one damaged object must not lose it.
	spareSuffix = ".spare"
	// keptRecords counts spares too. Only the latest is read, and the others let a slow reader find the one that it listed.
	keptRecords = 32
	// PauseCheckTimeout is how long a replica that has been paused waits for the record, or for word from a later epoch,
	// before it may lead again. It cannot wait for ever, because writes must go on without the object store.
	PauseCheckTimeout = 5 * time.Second
)

// Record is a committed list of members. If Index is zero, it is instead the decision to force its
// one member into Epoch. The zero value stands for a shard whose founders are still its members.
type Record struct {
	Epoch, Term, Index uint64
	Members            []Member
}

func recordOf(ro roster) Record {
	return Record{Epoch: ro.epoch, Term: ro.since.term, Index: ro.since.index, Members: ro.members}
}

func (rec Record) roster() roster {
	return roster{epoch: rec.Epoch, since: position{rec.Term, rec.Index}, members: rec.Members}
}

// Supersedes reports whether rec is later than other.
func (rec Record) Supersedes(other Record) bool { return rec.roster().supersedes(other.roster()) }

func recordFolder(shard string) string { return "logs/" + shard + "/members/" }

// ReadRecord returns a shard's latest record.
func ReadRecord(ctx context.Context, store blob.Store, shard string) (Record, error) {
	objects, err := store.List(ctx, recordFolder(shard))
	if err != nil || len(objects) == 0 {
		return Record{}, err
	}
	name := strings.TrimSuffix(objects[len(objects)-1].Name, spareSuffix)
	rec, err := readRecord(ctx, store, name)
	if err == nil {
		return rec, nil
	}
	rec, spareErr := readRecord(ctx, store, name+spareSuffix)
	if spareErr != nil {
		return Record{}, errors.Join(err, spareErr)
	}
	return rec, nil
}

func readRecord(ctx context.Context, store blob.Store, name string) (Record, error) {
	data, err := store.Get(ctx, name)
	if err != nil {
		return Record{}, err
	}
	end := len(data) - 4
	if end < 1 || binary.LittleEndian.Uint32(data[end:]) != codec.Checksum(data[:end]) {
		return Record{}, fmt.Errorf("%s in the object store is damaged; put it back, or start every stream node and then delete it", name)
	}
	if data[0] != recordVersion {
		return Record{}, fmt.Errorf("%s has version %d, and this program reads only %d", name, data[0], recordVersion)
	}
	var ro roster
	if err := codec.Unmarshal(data[1:end], &ro); err != nil {
		return Record{}, fmt.Errorf("%s: %w", name, err)
	}
	return recordOf(ro), nil
}

func writeRecord(ctx context.Context, store blob.Store, shard string, rec Record) error {
	data := append([]byte{recordVersion}, codec.Marshal(rec.roster())...)
	name := fmt.Sprintf("%s%020d-%020d", recordFolder(shard), rec.Epoch, rec.Index)
	data = binary.LittleEndian.AppendUint32(data, codec.Checksum(data))
	if err := store.Put(ctx, name, data); err != nil {
		return err
	}
	_ = store.Put(ctx, name+spareSuffix, data) // The record stands without it.
	return nil
}

// ForceRecord returns the record of the decision to force a replica into an epoch.
func ForceRecord(epoch uint64, survivor Member) Record {
	survivor.Voter = true
	return Record{Epoch: epoch, Members: []Member{survivor}}
}

// RecordForce records that a replica is about to be forced into an epoch. It must succeed before Force is called.
func RecordForce(ctx context.Context, store blob.Store, shard string, epoch uint64, survivor Member) error {
	return writeRecord(ctx, store, shard, ForceRecord(epoch, survivor))
}

// SyncRecord writes what a replica's Unrecorded returned, unless that is the zero value, and returns the latest record.
func SyncRecord(ctx context.Context, store blob.Store, shard string, unrecorded Record) (Record, error) {
	if len(unrecorded.Members) > 0 {
		if err := writeRecord(ctx, store, shard, unrecorded); err != nil && !errors.Is(err, blob.ErrExists) {
			return Record{}, err
		}
		_ = pruneRecords(ctx, store, shard) // The next change of members tries again.
	}
	return ReadRecord(ctx, store, shard)
}

// pruneRecords deletes all but the last keptRecords objects. A decision to force an epoch stays, so that no other can take its name.
func pruneRecords(ctx context.Context, store blob.Store, shard string) error {
	objects, err := store.List(ctx, recordFolder(shard))
	if err != nil || len(objects) <= keptRecords {
		return err
	}
	return blob.DeleteAll(ctx, store, slices.DeleteFunc(objects[:len(objects)-keptRecords], func(object blob.Object) bool {
		return strings.HasSuffix(object.Name, fmt.Sprintf("-%020d", 0))
	}))
}

// Unrecorded returns the members if this replica leads and they have yet to be recorded, or else the zero value.
// The owner should pass it to SyncRecord at once, and the result to NoteRecord.
func (r *Replica) Unrecorded() Record {
	if !r.leading() || r.recorded() {
		return Record{}
	}
	return recordOf(r.known)
}

// OutOfTouch reports whether the shard may have moved on without this replica, because it has no leader,
// or leads and misses a node. While that lasts, the owner should pass the latest record to NoteRecord now and then.
func (r *Replica) OutOfTouch() bool {
	if r.office != nil {
		return slices.ContainsFunc(r.office.followers, (*follower).silent)
	}
	return r.leader == raft.None
}

// NoteRecord tells the replica of a record that the object store holds.
func (r *Replica) NoteRecord(rec Record) {
	if rec.roster().supersedes(r.record) {
		r.record = rec.roster()
		r.obeyRecord()
	}
}

// NotePause tells the replica that its process has not been running, for so long that the shard may have been forced to go
// on without it. The owner should pass a record that it reads afterwards to the function returned. Until it has, or until
// PauseCheckTimeout has passed, the replica follows and votes, but gives up the lead at the next Ready and does not campaign.
func (r *Replica) NotePause() (note func(Record)) {
	r.pauses++
	r.barredFor = PauseCheckTimeout
	pause := r.pauses
	return func(rec Record) {
		r.NoteRecord(rec)
		if pause == r.pauses {
			r.barredFor = 0
		}
	}
}

// SetBarred says whether the replica is barred from leading. If so, it follows and votes, but gives up the lead at the next Ready and does not campaign.
func (r *Replica) SetBarred(barred bool) { r.barred = barred }

func (r *Replica) obeyRecord() {
	switch {
	case !r.fenced():
		r.learn(r.record)
		r.conclude()
	case r.known.has(r.id):
		r.logger.Warn("the shard was forced to go on without this log, which is kept until a replica of the new epoch answers",
			"epoch", r.record.epoch, "members", r.record.members)
		r.node, r.leader, r.office, r.disk.held = nil, raft.None, nil, nil
		r.inquire()
	}
}

// recorded reports whether the object store has the members that this replica knows of, or later ones.
func (r *Replica) recorded() bool { return !r.known.supersedes(r.record) }

// fenced reports whether a later epoch than this replica's has been recorded.
func (r *Replica) fenced() bool { return r.record.epoch > r.known.epoch }
