// Package raftlog is one replica of one shard's replicated log: Raft, its
// write-ahead storage, and the rules for coming back with a disk that may be
// old, empty or damaged. Entries and snapshots are opaque bytes.
//
// Invariant: an entry is handed out as committed only when a majority has
// synced it, and every replica hands out the same entry at each index.
//
// A Replica is a state machine with no goroutines, clock or sockets, and is not
// safe for concurrent use. Its owner feeds it events and then drains it:
//
//	for {
//		// Any number of Tick, Receive, Propose, ReadIndex, Written, ...
//		out := replica.Ready()
//		// Send out.Messages. Have another goroutine call out.Write.Do and
//		// bring it back to Written. Restore out.Snapshot, apply
//		// out.Committed, answer out.Reads.
//	}
//
// The more events go in before each Ready, the fewer messages and syncs result.
package raftlog

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// TickEvery is how often a Replica wants Tick.
const TickEvery = 50 * time.Millisecond

var (
	// ErrNotLeader means that the replica refused, and nothing was logged,
	// because it does not lead or has yet to apply its predecessors' entries.
	ErrNotLeader = errors.New("this replica does not lead the shard")
	// ErrBusy means that the replica refused, and nothing was logged, because
	// too much is waiting to commit.
	ErrBusy = errors.New("too many writes are waiting for the shard's log")
)

// Config describes one replica.
type Config struct {
	// Shard names the log, and is never reused. It may contain slashes.
	Shard string
	// Self is this node's address.
	Self transport.Addr
	// Founders are the shard's first members, the same list in the same order
	// on every node for ever. The first is the first leader, so rotate the
	// list from shard to shard. A node that is not listed joins empty, once
	// the leader's SetMembers names it.
	Founders []transport.Addr
	// FS is the replica's own folder.
	FS FS
	// Store remembers, under "logs/<Shard>/", which founders have ever started.
	// It is used only by Open, and only when the folder holds no log.
	Store blob.Store
	// Record is the shard's latest record, as ReadRecord returned it since this process started.
	Record Record
	// Rand gives timeouts, nonces and identities. Seed it afresh at each start.
	Rand *rand.Rand
	// Logger may be nil.
	Logger *slog.Logger
}

// Entry is a committed entry. Data is empty in the log's own entries, which are
// handed out too so that indexes have no gaps. It must not be changed.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Snapshot is what some replica gave to Trim. It stands for every entry up to
// and including Index.
type Snapshot struct {
	Index uint64
	Data  []byte
}

// Read is a confirmed ReadIndex: whatever was committed before that call is at
// or below Index.
type Read struct {
	Token, Index uint64
}

// Message is for the replica of the same shard at To. The network may lose,
// delay, reorder or duplicate it.
type Message struct {
	To   transport.Addr
	Data []byte
	// Late marks entries or a snapshot for a replica that is behind. They may be
	// megabytes, and no other message should wait for them.
	Late bool

	buffer *codec.Writer // that holds Data
}

var messageBuffers = sync.Pool{New: func() any { return new(codec.Writer) }}

// Release lets the memory of Data be used again. It is optional.
func (m Message) Release() { messageBuffers.Put(m.buffer) }

// Ready is the work that a Replica has for its owner, in the order of the
// fields. Its slices are valid until the next Ready; the bytes in them, for ever.
type Ready struct {
	Messages []Message
	// Write, if not nil, is disk work. Only one is out at a time; whatever
	// arrives meanwhile shares the next one's sync.
	Write *Write
	// Snapshot, if not nil, replaces all that was applied before. Its index may
	// be lower, and empty Data means the state of a new shard.
	Snapshot *Snapshot
	// Committed continues from the last entry or snapshot handed out. A new
	// shard's first entry has index 2.
	Committed []Entry
	// Reads never run ahead of Committed.
	Reads []Read
	// More asks for another Ready without waiting for an event.
	More bool
}

// Phase is how far a replica has come since it started.
type Phase uint8

const (
	// Recovering replicas wait for the other voters to say where they stand.
	Recovering Phase = iota
	// Joining replicas have a new identity, and wait for the leader to add it.
	Joining
	// CatchingUp replicas take part in the log but must not serve from it.
	CatchingUp
	// Serving replicas have applied all that was committed when they started.
	Serving
)

// String returns the phase's name.
func (p Phase) String() string {
	return [...]string{"recovering", "joining", "catching up", "serving"}[p]
}

// Member is one replica of the shard. A node that loses its disk comes back at
// the same address with another ID.
type Member struct {
	ID    uint64
	Addr  transport.Addr
	Voter bool
}

// Status describes a replica.
type Status struct {
	Phase Phase
	Term  uint64
	// Epoch rises with each Force. It is zero while this replica's own Force is not yet on its disk.
	Epoch uint64
	// Leader is empty if none is known.
	Leader transport.Addr
	// Leading means that this replica leads and has handed out every entry of
	// earlier terms. Propose and ReadIndex need it. When it ends or Term moves,
	// unanswered reads are void and the outcome of uncommitted proposals is unknown.
	Leading bool
	// Voter means that this replica is among the voting Members.
	Voter bool
	// Members must not be changed.
	Members []Member
	// Applied and Last are the indexes of the last entry handed out and the last held.
	Applied, Last uint64
	// RetainedBytes is the memory held by entries that are not trimmed.
	RetainedBytes int
	// DiskError is why the last Write failed, if it did.
	DiskError error
	// DiskFailed means that writes have failed or hung for DiskTimeout. It ends with the next that succeeds.
	DiskFailed bool
}

// Loss is what Force may have given up.
type Loss struct {
	// Kept is the survivor's last index. Entries after it, acknowledged or not,
	// are gone.
	Kept uint64
	// Committed is the last index that the survivor knew to be committed. The
	// entries from there to Kept had an unknown outcome, and now take effect.
	Committed uint64
	// Fenced are the other members. They discard their logs and join afresh.
	Fenced []transport.Addr
}
