package operations

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestDrainedNodesCanBeStoppedAtNoCost(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Stream: 4, Query: 3, Index: 1})
	c := s.create("listings")
	filled := s.fill(c, 3000)
	stop := s.churn(c, 3000)

	streams, query := s.WithRole("stream"), s.WithRole("query")[0]
	leader := streams[slices.IndexFunc(streams, func(n *local.Node) bool {
		status, err := n.Status(t.Context())
		return err == nil && len(status.LeaderOf) > 0
	})]
	s.refuses("start another first", "drain", "query-2", "query-3") // so neither is drained
	s.run("drain", query.Name)
	s.refuses("start another first", "drain", "query-2")
	s.refuses("start another first", "drain", "index-1")
	s.refuses("there is no node", "drain", "nobody")
	s.run("drain", leader.Name)
	if status, err := leader.Status(t.Context()); err != nil || len(status.LeaderOf) > 0 {
		t.Fatalf("a drained node leads %v: %v", status.LeaderOf, err)
	}
	s.create("later")
	regions, replicas := s.placed()
	if regions[transport.Addr(query.Addr)]+replicas[transport.Addr(leader.Addr)] > 0 || len(regions) != 2 || len(replicas) != 3 {
		t.Fatalf("regions are on %v, and replicas on %v", regions, replicas)
	}

	// If nothing has lost a copy, one more node of each role can go too.
	spare := streams[slices.IndexFunc(streams, func(n *local.Node) bool { return n != leader })]
	for _, n := range []*local.Node{query, leader, spare, s.WithRole("query")[1]} {
		n.Kill()
	}
	s.expect("listings", filled.at(math.MaxUint64, stop()))

	s.run("drain", query.Name, "--undo")
	s.check(s.Launch(query))
	s.until(patience, func() []string {
		if regions, _ := s.placed(); regions[transport.Addr(query.Addr)] == 0 {
			return []string{"an empty " + query.Name}
		}
		return nil
	})
}

// placed counts the regions of the first collection, and all the replicas, on each node.
func (s *site) placed() (regions, replicas map[transport.Addr]int) {
	store, err := blob.Open(filepath.Join(s.Dir, "store"))
	s.check(err)
	c, err := catalog.NewLedger(store).Latest(s.t.Context())
	s.check(err)
	v, err := view.Latest(s.t.Context(), store, c.Collections[0].ID)
	s.check(err)
	regions, replicas = map[transport.Addr]int{}, map[transport.Addr]int{}
	for _, r := range v.Regions {
		for _, owner := range r.Owners {
			regions[owner]++
		}
	}
	for _, collection := range c.Collections {
		for _, shard := range collection.Shards {
			for _, member := range shard.Members {
				replicas[member]++
			}
		}
	}
	return regions, replicas
}
