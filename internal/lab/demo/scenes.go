package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

const (
	// counterfeit is the key of a listing that the churn never touches.
	counterfeit = 1 << 60
	// intermission lets a few lines of figures go by between scenes.
	intermission = 5 * time.Second
)

// stage is a seller and a buyer, who use different gateways.
type stage struct {
	*demo
	seller, buyer *client.Collection[int64]
	listing       client.Row[int64]
}

// play runs the scenes, beside the churn.
func (d *demo) play(ctx context.Context) error {
	s := stage{demo: d, listing: client.Row[int64]{Key: counterfeit, Vector: make([]float32, dim)}}
	s.listing.Vector[0] = 1000 // far from every other listing, so that no checked answer holds it
	for i, who := range []**client.Collection[int64]{&s.seller, &s.buyer} {
		c, err := client.Dial(d.cluster.Gateways[i])
		if err != nil {
			return err
		}
		defer c.Close()
		if *who, err = client.Open[int64](ctx, c, collection); err != nil {
			return err
		}
	}
	for _, scene := range []func(context.Context) error{s.takedown, s.failover} {
		if wait.Sleep(ctx, intermission) != nil {
			return ctx.Err()
		}
		if err := scene(ctx); err != nil {
			return err
		}
	}
	return nil
}

// listed reports whether the buyer's ordinary search finds the listing.
func (s *stage) listed(ctx context.Context, level client.Level) (bool, error) {
	found, err := s.buyer.Search(ctx, s.listing.Vector, 10, client.Options{Level: level})
	return slices.ContainsFunc(found.Hits, func(hit client.Hit[int64]) bool { return hit.Key == counterfeit }), err
}

func (s *stage) takedown(ctx context.Context) error {
	if _, err := s.seller.Insert(ctx, s.listing); err != nil {
		return err
	}
	if listed, err := s.listed(ctx, client.Strong); err != nil || !listed {
		return errors.Join(err, errors.New("a new listing was not found"))
	}
	began := time.Now()
	if _, err := s.seller.Delete(ctx, counterfeit); err != nil {
		return err
	}
	took := time.Since(began)
	if listed, err := s.listed(ctx, client.Bounded); err != nil || listed {
		return errors.Join(err, errors.New("a takedown was not honoured"))
	}
	s.say("\n> A seller lists a counterfeit. A buyer's next search, through the other gateway, finds it.\n"+
		"> The takedown is confirmed in %v. The buyer's next search, which may be 2 s stale, does not show it.\n", took.Round(time.Millisecond))
	return nil
}

func (s *stage) failover(ctx context.Context) error {
	leader, shard, err := s.leader(ctx)
	if err != nil {
		return err
	}
	s.say("\n> Killing %s (process %d), which leads shard %s.", leader.Name, leader.PID, shard)
	leader.Kill()
	killed := time.Now()
	if _, err := s.listed(ctx, client.Strong); err != nil {
		return err
	}
	s.say("> A new leader was elected, and strong queries resumed after %v.\n", time.Since(killed).Round(time.Millisecond))

	restarted := time.Now()
	if err := errors.Join(s.cluster.Launch(leader), s.cluster.AwaitReady(ctx, leader)); err != nil {
		return err
	}
	s.say("> %s was started again, and caught up in %v.\n", leader.Name, time.Since(restarted).Round(time.Millisecond))
	return nil
}

func (s *stage) leader(ctx context.Context) (*local.Node, string, error) {
	for _, n := range s.cluster.WithRole("stream") {
		if status, err := n.Status(ctx); err == nil && len(status.LeaderOf) > 0 {
			return n, status.LeaderOf[0], nil
		}
	}
	return nil, "", fmt.Errorf("no stream node leads a shard of %s", collection)
}
