package replicaclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A quick call is hedged, by package fanout. A write or a long read is not worth doing twice merely
// because it is slow. It stays with one replica until the polls show that another is fitter.

const (
	// replicaWait is how long a call looks for a replica that will take it. It is as long as one waits for a snapshot.
	replicaWait = 3 * time.Second
	// retryPause separates the attempts at one call, after the first two.
	retryPause = 20 * time.Millisecond
)

var (
	errNoReplica = failure.Unavailable.Errorf("this gateway can reach no read replica of the collection; check the stream nodes")
	errOvertaken = failure.Unavailable.Errorf("a read replica has stopped answering, or has lost a shard's leader")
)

// Ask puts a question that may take long to one replica, and to another if that fails.
func (c *Collection) Ask(ctx context.Context, lane transport.Lane, kind transport.Kind, question, answer replicarpc.Message) error {
	_, err := c.ask(ctx, need{enough: ready}, lane, kind, c.marshal(ctx, question), answer)
	return err
}

// ask is Ask for some of the replicas. It returns the one that answered, if any did.
func (c *Collection) ask(ctx context.Context, n need, lane transport.Lane, kind transport.Kind, body []byte, answer replicarpc.Message) (r *replica, err error) {
	sent := c.newAttempts(n, lane, kind)
	defer sent.cancel()
	var refusal error
	_, err = c.retry(ctx, n, func(replicas []*replica) ([]byte, error) {
		sent.turnTo(replicas, func(*replica) []byte { return body })
		for {
			call, reply, err := sent.next(ctx)
			if err == nil {
				r, refusal = call.to, c.unmarshal(reply, answer)
			}
			if call == sent.current || err == nil && refusal == nil {
				return nil, err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return r, refusal
}

// askHedged is ask for a quick question. A replica that is waiting for the logs may be silent for as long as timeout.
func (c *Collection) askHedged(ctx context.Context, n need, timeout time.Duration, kind transport.Kind, body []byte, answer replicarpc.Message) error {
	reply, err := c.retry(ctx, n, func(replicas []*replica) ([]byte, error) {
		var h hedgedCall
		replies, err := h.call.AskAssigned(ctx, h.prepare(c, replicas, n.issuer, timeout, kind, body), nil)
		if err != nil {
			return nil, err
		}
		return replies[0], nil
	})
	if err != nil {
		return err
	}
	return c.unmarshal(reply, answer)
}

// retry makes attempts at a call, each with the replicas that are then the fittest, until one has a reply.
func (c *Collection) retry(ctx context.Context, n need, attempt func([]*replica) ([]byte, error)) (reply []byte, err error) {
	err = errNoReplica
	for attempts, end := 0, c.client.now()+replicaWait; c.client.now() < end; attempts++ {
		if err := c.errEnded(); err != nil {
			return nil, err
		}
		if replicas, _ := c.fittest(n); len(replicas) > 0 {
			reply, err = attempt(replicas)
			if !fanout.Retryable(err) {
				break
			}
			if errors.Is(err, errOvertaken) { // A replica is ready, however long the call has run.
				end = c.client.now() + replicaWait
			}
		}
		if c.pause(ctx, attempts) != nil {
			break
		}
	}
	if errors.Is(err, failure.NotServed) {
		err = errNoReplica
	}
	return reply, err
}

// pause follows a failed attempt, and has the replicas polled meanwhile.
func (c *Collection) pause(ctx context.Context, earlierAttempts int) error {
	c.client.hurry.Raise()
	if earlierAttempts == 0 {
		return ctx.Err()
	}
	return wait.Sleep(ctx, retryPause)
}

// hedgedCall is a call that any of some replicas can answer. It keeps its memory from one use to the next.
type hedgedCall struct {
	call       fanout.Call
	body       []byte
	part       [1]fanout.Part
	assignment [1]fanout.Assignment
}

// prepare sets h.call, and returns whom to ask first.
func (h *hedgedCall) prepare(c *Collection, replicas []*replica, issuer shardclient.Issuer, timeout time.Duration, kind transport.Kind, body []byte) []fanout.Assignment {
	h.body, h.call = body, fanout.Call{Client: c.client.fanout, Kind: kind, Class: fanout.Interactive, Encode: h.call.Encode, OwnersShareLoad: true}
	h.call.Class.Timeout = timeout
	if h.call.Encode == nil {
		h.call.Encode = func(w *codec.Writer, _ []fanout.Part) { w.Raw(h.body) }
	}
	h.part[0].Owners = appendPeers(h.part[0].Owners[:0], replicas)
	h.assignment[0] = fanout.Assignment{Peer: c.first(replicas, issuer).node.Peer, Parts: h.part[:]}
	return h.assignment[:]
}

func appendPeers(peers []*fanout.Peer, replicas []*replica) []*fanout.Peer {
	for _, r := range replicas {
		peers = append(peers, r.node.Peer)
	}
	return peers
}

// usualReplicas is room for the replicas of a collection.
const usualReplicas = 8

// first returns the replica that is an issuer, if that is among some replicas, and otherwise chooses one.
func (c *Collection) first(replicas []*replica, issuer shardclient.Issuer) *replica {
	if issuer == 0 {
		return choose(replicas)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(replicas, func(r *replica) bool { return r.remote.Issuer == issuer }); i >= 0 {
		return replicas[i]
	}
	return choose(replicas)
}

// choose returns one of some replicas, passing over any that reads have found to be slow.
func choose(replicas []*replica) *replica {
	return replicas[fanout.Choose(appendPeers(make([]*fanout.Peer, 0, usualReplicas), replicas))]
}

// call waits for one replica's reply, unless another becomes fitter for the need.
func (c *Collection) call(ctx context.Context, r *replica, n need, lane transport.Lane, kind transport.Kind, body []byte) ([]byte, error) {
	sent := c.newAttempts(n, lane, kind)
	defer sent.cancel()
	sent.turnTo([]*replica{r}, func(*replica) []byte { return body })
	_, reply, err := sent.next(ctx)
	return reply, err
}

func (c *Collection) marshal(ctx context.Context, question replicarpc.Message) []byte {
	const usualSize = 2 << 10
	return protocol.MarshalLarge(new(c.envelope(ctx, question)), usualSize)
}

func (c *Collection) envelope(ctx context.Context, question replicarpc.Message) replicarpc.Call {
	call := replicarpc.Call{Collection: c.id, Body: question}
	if deadline, ok := ctx.Deadline(); ok {
		call.Timeout = max(time.Until(deadline), 1)
	}
	return call
}

// unmarshal decodes a reply into answer, and returns the replica's error if it gave one.
func (c *Collection) unmarshal(body []byte, answer replicarpc.Message) error {
	reply := replicarpc.Reply{Body: answer}
	if err := codec.Unmarshal(body, &reply); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch = max(c.epoch, reply.Epoch)
	return reply.Err
}
