package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// These bound the wait for the gateway that keeps a client's records. They leave out this process's own stalls.
const (
	// challengeCallTimeout is for a call that is not known to have a record there.
	challengeCallTimeout = 250 * time.Millisecond
	// takeOverAfter is for one whose test can go on here. That fails if the call's next attempt reaches another gateway, so it is not done in haste.
	takeOverAfter = 750 * time.Millisecond
	// keeperTimeout is for any other call in the middle of a challenge, which would fail without its record.
	keeperTimeout = maxHold
)

// Challenge keeps and finds the records of challenged calls. One gateway, chosen by the client's hash, keeps
// a client's records. If it refuses, as when it is stopping, the next does. If it is slow, each gateway keeps those that it made.
func (g *Gateway) Challenge(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound {
	return challengeRouter{g, g.Net.Self(), &g.challenges, &g.lodged}.route(ctx, ask)
}

// homesOf ranks the gateways by rendezvous hashing, so that few clients move when one comes or goes.
func (g *Gateway) homesOf(client uint64) []transport.Addr {
	rank := func(addr transport.Addr) uint64 { return codec.Mix(client ^ xxhash.Sum64String(string(addr))) }
	homes := g.OtherGateways()
	if !g.challenges.draining.Load() {
		homes = append(homes, g.Net.Self())
	}
	slices.SortFunc(homes, func(a, b transport.Addr) int { return cmp.Compare(rank(b), rank(a)) })
	return homes
}

func (g *Gateway) callHome(ctx context.Context, home transport.Addr, timeout time.Duration, ask protocol.AskChallenge) (found protocol.ChallengeFound, err error) {
	err = g.CallPeer(ctx, home, timeout, func(ctx context.Context) (err error) {
		found, err = protocol.ChallengeMethod.Call(ctx, g.Net, home, ask)
		return err
	})
	return found, err
}

// challengeHomes is a gateway's view of the others.
type challengeHomes interface {
	homesOf(client uint64) []transport.Addr
	TooSlow(transport.Addr) bool
	callHome(ctx context.Context, home transport.Addr, timeout time.Duration, ask protocol.AskChallenge) (protocol.ChallengeFound, error)
}

// challengeRouter takes an operation to the table that has its request's records.
type challengeRouter struct {
	challengeHomes
	self   transport.Addr
	table  *ChallengeTable
	lodged *lodgedRequests
}

// route gives an operation to each table at most once. One that had it twice would count an answer that was never sent, and a retry could pass.
func (r challengeRouter) route(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound {
	began := time.Now()
	if r.table.has(ask, began) {
		r.lodged.forget(ask)
		return r.table.Answer(ctx, ask)
	}
	homes, last := r.homesOf(ask.Client), r.lodged.find(ask, began)
	// Records stay where they are when a better home joins, or their keeper turns slow.
	if !last.lost && slices.Contains(homes, last.keeper) && (last.pending || homes[0] != last.keeper) {
		found, err := r.askHome(ctx, last.keeper, last.timeout(ask), ask)
		if err == nil && (found.Found || makesRecord(ask) || ask.Op == protocol.NoteDeparture || homes[0] == last.keeper) || ctx.Err() != nil {
			return found
		}
		if err == nil {
			last.pending = false
			r.lodged.forget(ask)
		} else {
			r.lodged.lose(ask)
		}
		homes = slices.DeleteFunc(homes, func(home transport.Addr) bool { return home == last.keeper })
		if errors.Is(err, context.DeadlineExceeded) {
			homes = nil
		}
	}
	if last.continuesHere(ask) {
		homes = nil
		if ask.Op == protocol.AwaitRuling {
			r.lodged.forget(ask)
			if r.table.adopt(ask, last.nextRecord(ask.Challenge, time.Now())) {
				return protocol.ChallengeFound{Ruling: protocol.SendBack}
			}
		}
	}
	for _, home := range homes {
		if home == r.self || r.TooSlow(home) && (home != last.keeper || last.lost) {
			break
		}
		found, err := r.askHome(ctx, home, challengeCallTimeout, delayed(ask, time.Since(began)))
		if err == nil || ctx.Err() != nil {
			return found
		}
		if errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	return r.table.Answer(ctx, delayed(ask, time.Since(began)))
}

func (r challengeRouter) askHome(ctx context.Context, home transport.Addr, timeout time.Duration, ask protocol.AskChallenge) (protocol.ChallengeFound, error) {
	asked := time.Now()
	found, err := r.callHome(ctx, home, timeout, ask)
	if err == nil {
		r.lodged.note(home, ask, asked, found)
	} else if ask.Op == protocol.AwaitRuling && ctx.Err() == nil {
		ask.Op = protocol.Withdraw
		go r.callHome(context.WithoutCancel(ctx), home, keeperTimeout, ask)
	}
	return found, err
}

// delayed returns an operation as it is after a wait.
func delayed(ask protocol.AskChallenge, by time.Duration) protocol.AskChallenge {
	ask.Ago += by
	ask.Challenge.Elapsed += by
	return ask
}
