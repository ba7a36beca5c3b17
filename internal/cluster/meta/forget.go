package meta

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ForgetDead deletes, from etcd and from every node's copy, the members that this node has known to be dead
// for a time, except those to keep. One that comes back registers as any new node does. Keep must not use c.
func (c *Client) ForgetDead(deadFor time.Duration, keep func(Member) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetting = nil
	for name, since := range c.deadSince {
		if time.Since(since) >= deadFor && !keep(c.members[name]) {
			c.forgetting = append(c.forgetting, c.members[name])
		}
	}
	c.wake.Raise()
}

// forgetDead deletes one of the members that ForgetDead has chosen, unless it has come back.
func (s *session) forgetDead(ctx context.Context) error {
	s.mu.Lock()
	if len(s.forgetting) == 0 {
		s.mu.Unlock()
		return nil
	}
	member := s.forgetting[0]
	s.forgetting = s.forgetting[1:]
	s.mu.Unlock()
	s.wake.Raise()

	stillDead := clientv3.Compare(clientv3.CreateRevision(member.key(liveKeys)), "=", 0)
	if _, err := s.kv.Txn(ctx).If(stillDead).Then(clientv3.OpDelete(member.key(knownKeys))).Commit(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropIfDead(member.Name) // No event comes for one that a rebuilt etcd never had.
	return nil
}

// dropIfDead removes a member from this node's copy. The caller holds mu.
func (s *session) dropIfDead(name string) {
	if _, dead := s.deadSince[name]; dead {
		delete(s.deadSince, name)
		delete(s.members, name)
		s.sorted = nil
		s.changed.raise()
	}
}
