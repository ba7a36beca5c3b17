package admin

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

type drainRequest struct {
	Nodes   []meta.Member
	Drained bool
}

// SetDrained begins to empty some nodes, or lets them be used again. It refuses a drain
// that would leave anything with fewer copies.
func (c Client) SetDrained(ctx context.Context, drained bool, nodes ...meta.Member) error {
	return c.call(ctx, "drain", drainRequest{nodes, drained}, nil, nil)
}

func (s *Server) drain(ctx context.Context, r drainRequest, _ reply) error {
	members := s.Members(ctx)
	return s.State.Update(ctx, func(c *catalog.Catalog) error {
		for _, node := range r.Nodes {
			c.Drained = slices.DeleteFunc(c.Drained, func(addr transport.Addr) bool { return addr == node.Addr })
			if !r.Drained {
				continue
			}
			c.Drained = append(c.Drained, node.Addr)
			if err := checkRoom(c, node, members); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkRoom says why the cluster cannot do without a node that c drains.
func checkRoom(c *catalog.Catalog, node meta.Member, members []meta.Member) error {
	needed := map[string]int{meta.StreamRole: 1, meta.QueryRole: 2, meta.IndexRole: 1, meta.GatewayRole: 1}
	for _, collection := range c.Collections {
		for _, shard := range collection.Shards {
			needed[meta.StreamRole] = max(needed[meta.StreamRole], len(shard.Members))
		}
	}
	listed, staying := map[string]int{}, map[string]int{}
	for _, m := range members {
		for _, role := range m.Roles {
			if listed[role]++; m.Alive && !c.Drains(m.Addr) && (role != meta.StreamRole || !c.DiskFailed(m.Addr) && !m.Retiring) {
				staying[role]++
			}
		}
	}
	needed[meta.MetaRole] = listed[meta.MetaRole]/2 + 1
	for _, role := range node.Roles {
		if staying[role] < needed[role] {
			return failure.Invalid.Errorf("without %s there would be %d %s nodes in service, and the cluster needs %d; start another first",
				node.Name, staying[role], role, needed[role])
		}
	}
	return nil
}

// Holdings is what the cluster still relies on a node for.
type Holdings struct{ Regions, Replicas int }

// Holdings asks the node what it holds.
func (c Client) Holdings(ctx context.Context) (h Holdings, err error) {
	err = c.call(ctx, "holdings", nil, &h, nil)
	return h, err
}

func (s *Server) holdings(ctx context.Context, _ struct{}, out reply) error {
	var h Holdings
	for _, c := range s.State.Catalog().Collections {
		// Until the newest view has all its copies, gateways may fall back on the oldest.
		newest, err := s.State.Views(c.ID).Latest(ctx)
		if err != nil {
			return err
		}
		oldest, err := s.State.Views(c.ID).Get(ctx, newest.Oldest)
		if err != nil {
			return err
		}
		h.Regions += max(s.owned(newest), s.owned(oldest))
	}
	if s.Replicas != nil {
		h.Replicas = s.Replicas()
	}
	return out.answer(h)
}

func (s *Server) owned(v *view.View) (n int) {
	for _, r := range v.Regions {
		if slices.Contains(r.Owners, s.Net.Self()) {
			n++
		}
	}
	return n
}
