package console

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// patience is how long a node gets to answer before it is shown as silent.
	patience = 700 * time.Millisecond
	// crowdPatience takes its place in a large cluster, whose idle links go cold.
	crowdPatience = 3 * time.Second
	// askAllUpTo is the size of cluster beyond which query and index nodes are
	// not asked, so that an open page costs little however many there are.
	askAllUpTo = 100
	// stalledAfter is several missed ticks, and still short of the default bound.
	stalledAfter = 1.0 // seconds
	// commitPatience is how long such a shard's leader is watched for a commit, at intervals of lookEvery.
	commitPatience, lookEvery = 2 * time.Second, 100 * time.Millisecond
	// tickAge begins the name of a shard's value in Vitals: the age of its newest entry, in seconds.
	tickAge = "stream_tick_age_seconds:"
)

// Overview is the whole cluster at one moment, as one node sees it.
type Overview struct {
	Nodes       []Node       `json:"nodes"`
	Collections []Collection `json:"collections"`
	// ClusterVersion is the active one, which decides the formats that nodes write.
	ClusterVersion compat.Version `json:"cluster_version"`
}

// Node is one member.
type Node struct {
	meta.Member
	State   string  `json:"state"`  // "ready", "degraded" (it has problems), "catching up", "silent", "dead", or "alive" if not asked
	Vitals  *Vitals `json:"vitals"` // nil unless it answered
	Drained bool    `json:"drained"`

	stalled []string // the shards that it leads, and that commit nothing
}

// Collection is one collection's two sides.
type Collection struct {
	Name    string      `json:"name"`
	Label   string      `json:"label"` // by which metrics know it
	Aliases []string    `json:"aliases,omitempty"`
	Dim     int         `json:"dim"`
	Metric  string      `json:"metric"`
	Shards  []Shard     `json:"shards"`
	View    view.Number `json:"view"`
	Oldest  view.Number `json:"oldest"`
	Deltas  int         `json:"deltas"`
	Regions []Region    `json:"regions"`
	// Restoring says that a restore into it has not finished, so it refuses clients.
	Restoring bool `json:"restoring"`
}

// Shard is one log.
type Shard struct {
	Name     string   `json:"name"`
	Replicas []string `json:"replicas"`
	Leader   string   `json:"leader"` // or empty
	// Stalled says that no leader has lately committed anything, not even a tick.
	Stalled bool `json:"stalled"`
	Growing int  `json:"growing"` // changes above the frontier
}

// Region is one sealed segment. Its counts include dead rows.
type Region struct {
	ID     view.RegionID `json:"id"`
	Rows   int           `json:"rows"`
	Added  int           `json:"added"`
	Owners []string      `json:"owners"`
}

func (c *Console) overview(ctx context.Context) Overview {
	o := Overview{Nodes: c.survey(ctx), Collections: []Collection{}, ClusterVersion: c.node.State.Catalog().ClusterVersion}
	for _, def := range c.node.State.Catalog().Collections {
		if v := c.node.State.WholeView(ctx, def.ID); v != nil {
			o.Collections = append(o.Collections, c.describe(ctx, o.Nodes, def, v))
		}
	}
	return o
}

// isCharted reports whether a node has any of the charts' metrics.
func isCharted(m meta.Member) bool {
	return m.Has(meta.GatewayRole) || m.Has(meta.StreamRole) || m.Has(meta.MetaRole)
}

// survey asks the nodes how they are. It believes an answer over what etcd says.
func (c *Console) survey(ctx context.Context) []Node {
	members := c.node.Members(ctx)
	limit := patience
	if len(members) > askAllUpTo {
		limit = crowdPatience
	}
	nodes := make([]Node, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		n := &nodes[i]
		if *n = (Node{Member: m, State: "dead", Drained: c.node.State.Catalog().Drains(m.Addr)}); m.Alive {
			n.State = "alive"
		}
		if len(members) > askAllUpTo && !isCharted(m) {
			continue
		}
		ask := func() (Vitals, error) {
			ctx, cancel := context.WithTimeout(ctx, limit)
			defer cancel()
			return vitalsMethod.Call(ctx, c.node.Net, m.Addr, struct{}{})
		}
		asking.Go(func() {
			v, err := ask()
			n.stalled = stalledShards(ctx, v, ask)
			switch {
			case err == nil && len(v.Problems) > 0:
				n.State, n.Vitals = "degraded", &v
			case err == nil && v.Ready:
				n.State, n.Vitals = "ready", &v
			case err == nil:
				n.State, n.Vitals = "catching up", &v
			case m.Alive:
				n.State = "silent"
			}
		})
	}
	asking.Wait()
	return nodes
}

// stalledShards returns the shards that a node leads, whose newest entry is old and is not soon followed by another.
// That entry is also old in a working shard, if its disks are slow or it has only just woken.
func stalledShards(ctx context.Context, last Vitals, ask func() (Vitals, error)) []string {
	stalled := slices.DeleteFunc(slices.Clone(last.LeaderOf), func(name string) bool { return last.Values[tickAge+name] <= stalledAfter })
	ctx, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	for len(stalled) > 0 && wait.Sleep(ctx, lookEvery) == nil {
		next, err := ask()
		if err != nil {
			continue
		}
		stalled = slices.DeleteFunc(stalled, func(name string) bool {
			age, known := next.Values[tickAge+name]
			return known && age < last.Values[tickAge+name]
		})
		last = next
	}
	return stalled
}

func (c *Console) describe(ctx context.Context, nodes []Node, def *catalog.Collection, v *view.View) Collection {
	byAddr := make(map[transport.Addr]string, len(nodes))
	for _, n := range nodes {
		byAddr[n.Addr] = n.Name
	}
	names := func(addrs []transport.Addr) (names []string) {
		for _, addr := range addrs {
			names = append(names, cmp.Or(byAddr[addr], string(addr)))
		}
		return names
	}
	d := Collection{
		Name: def.Name, Label: def.RecordName(), Aliases: def.Naming.Aliases, Dim: def.Schema.Dim, Metric: def.Metric.String(),
		View: v.Number, Oldest: v.Oldest, Deltas: len(v.Deltas), Regions: []Region{},
	}
	d.Restoring = def.Restoring()
	for _, r := range v.Regions {
		d.Regions = append(d.Regions, Region{r.ID, r.Rows, r.Added, names(r.Owners)})
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i, placed := range def.Shards {
		s := Shard{Name: def.ShardName(i), Replicas: names(placed.Members), Stalled: true}
		for _, n := range nodes {
			if n.Vitals == nil || !slices.Contains(n.Vitals.LeaderOf, s.Name) || !s.Stalled {
				continue
			}
			s.Leader, s.Stalled = n.Name, slices.Contains(n.stalled, s.Name)
			ask := protocol.AskBacklog{Shard: catalog.ShardID{Collection: def.ID, Index: i}, After: v.Frontier}
			backlog, _ := protocol.BacklogMethod.Call(ctx, c.node.Net, n.Addr, ask) // none, if just sealed
			s.Growing = backlog.Changes
		}
		d.Shards = append(d.Shards, s)
	}
	return d
}
