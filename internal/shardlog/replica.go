package shardlog

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/transport"
)

// Replica is one replica of a shard's log.
type Replica struct{}

// Write is a batch of disk work.
type Write struct{}

// Do writes and syncs the batch, on any goroutine. Pass w to Written afterwards.
func (w *Write) Do() {}

// Open reads the replica's folder. After an error, try again later.
func Open(ctx context.Context, cfg Config) (*Replica, error) { return &Replica{}, nil }

// Close releases the files. No Write may be running.
func (r *Replica) Close() error { return nil }

// Tick tells the replica how much time has passed since the last Tick.
func (r *Replica) Tick(elapsed time.Duration) {}

// Receive takes a peer's message, and keeps references into data.
func (r *Replica) Receive(from transport.Addr, data []byte) error { return nil }

// Propose appends data, which is not empty. It has committed if the entry later
// handed out at index has the Term of the present Status.
func (r *Replica) Propose(data []byte) (index uint64, err error) { return 0, ErrNotLeader }

// ReadIndex asks a majority to confirm that this replica still leads. All the
// calls before one Ready share one round.
func (r *Replica) ReadIndex(token uint64) error { return ErrNotLeader }

// ShareCommit tells followers now of commits that they would otherwise learn
// from the next append, read or Tick. It costs one message each, and no reply.
func (r *Replica) ShareCommit() {}

// Trim replaces this replica's entries up to index, which it has handed out,
// with the state that they produced. An index already trimmed is ignored.
func (r *Replica) Trim(index uint64, snapshot []byte) {}

// SetMembers names the nodes that should hold the shard. Tell every replica:
// whichever leads moves the membership there, a step at a time.
func (r *Replica) SetMembers(wanted []transport.Addr) {}

// StepDown hands the lead to the best-placed follower.
func (r *Replica) StepDown() {}

// Force makes this replica the shard's only member, and fences the others.
func (r *Replica) Force() (Loss, error) { return Loss{}, nil }

// Written takes back a Write whose Do has returned.
func (r *Replica) Written(w *Write) {}

// Ready returns the work that events have caused since the last Ready.
func (r *Replica) Ready() Ready { return Ready{} }

// Status describes the replica. It does not allocate.
func (r *Replica) Status() Status { return Status{} }
