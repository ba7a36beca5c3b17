package fanout

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Class says how long a kind of read may reasonably take on one node.
type Class struct {
	Lane transport.Lane
	// HedgeAfter is how long to wait before also asking the other owners.
	HedgeAfter time.Duration
	// Timeout is how long to wait for a node that has gone silent and has no
	// backup, before giving up on this view.
	Timeout time.Duration
	// MaxReply is the longest reply. A lane queues eight quick or slow ones,
	// or one bulky one, and breaks if it is given more.
	MaxReply int64
}

// The classes. A quick read, of class Interactive, is hedged at a quarter of the latency target, which leaves its backups
// time to meet it. A slow one may be an exact search of a whole node.
var (
	Interactive = Class{transport.Fast, 20 * time.Millisecond, 400 * time.Millisecond, 4 << 20}
	Scan        = Class{transport.Bulk, 250 * time.Millisecond, 5 * time.Minute, 32 << 20}
	LargeReply  = Class{Scan.Lane, Scan.HedgeAfter, Scan.Timeout, read.MaxBytes}
)

// Caller is the read for which a Call is made. Its methods run within the steps of its Exchange.
type Caller interface {
	// Receive is given the replies so far, to account for their memory. An error ends the call.
	Receive(replies [][]byte) error
	// ReleaseSlot says that the call is only waiting, and should not keep other reads from starting.
	ReleaseSlot()
}

// Call asks one question of many parts.
type Call struct {
	Client *Client
	Kind   transport.Kind
	Keyed  prometheus.Counter // counts the calls of a read by key; nil for any other
	Class  Class
	Encode func(*codec.Writer, []Part)
	Prune  bool   // leaves out the nodes that are not worth a visit, backups too
	Caller Caller // or nil
	// CanRestart says that the read will be tried again, with an older view first, if this fails.
	CanRestart bool
	// MayUseStore says that a node may have to wait for the object store, so that a late reply
	// says nothing about the node.
	MayUseStore bool
	// OwnersShareLoad says that every owner is asked the same calls, so one that is overloaded shows that the others are.
	OwnersShareLoad bool
	// Urgent says that the read has waited for the nodes once already, so its calls do not wait for a batch. Nor do hedges.
	Urgent bool
	// Assigned is set by Ask, to what was first asked of each node. It lacks any part that was left out.
	Assigned []Assignment
	// Sources grows with the replies of each Exchange, by the assignment that each answers. It is zero for a backup's reply.
	Sources []Assignment
	// Straggler is set when an Exchange ends.
	Straggler Straggler
	Room      Room
}

// ErrNoOwner means that every owner of some part has failed, or that it has none.
var ErrNoOwner = failure.NotServed.Errorf("no replica is left to ask")

// Read returns results that together cover parts.
func (s *Call) Read(ctx context.Context, parts []Part) ([]read.Result, error) {
	return DecodeResults(s.Ask(ctx, parts, nil))
}

// DecodeResults turns the replies of query nodes into results. It passes on an error.
func DecodeResults(replies [][]byte, err error) ([]read.Result, error) {
	results := make([]read.Result, len(replies))
	for i := 0; i < len(replies) && err == nil; i++ {
		err = codec.Unmarshal(replies[i], &results[i])
	}
	return results, err
}

// Ask is Read for replies of any kind, from nodes not in avoid.
func (s *Call) Ask(ctx context.Context, parts []Part, avoid []*Peer) ([][]byte, error) {
	assignments, ok := s.Assign(parts, avoid)
	if !ok {
		return nil, ErrNoOwner
	}
	if avoid == nil {
		s.Assigned = assignments
	}
	return s.AskAssigned(ctx, assignments, avoid)
}

// Assign chooses the nodes to ask, as the function of that name does.
func (s *Call) Assign(parts []Part, avoid []*Peer) ([]Assignment, bool) {
	return s.Room.assign(parts, avoid, s.Prune, s.Client.now())
}

// AskAssigned asks each node for its assignment, and the other owners, except those in avoid, if it fails.
func (s *Call) AskAssigned(ctx context.Context, assignments []Assignment, avoid []*Peer) (replies [][]byte, err error) {
	var x *Exchange
	defer func() { // even if the caller's methods panic
		if x != nil {
			replies, err = x.End(nil)
		}
	}()
	task.Run(ctx, task.Func(func(t *task.Task) task.Status {
		if x == nil {
			x = s.Start(ctx, t, assignments, avoid)
		}
		return x.Step(t)
	}))
	return replies, err
}
