package planner

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The kinds of ZoneRisk, named for what each counts.
const (
	ShardsAtRisk  = "shards"
	RegionsAtRisk = "regions"
	RolesAtRisk   = "roles"
	UnzonedNodes  = "unzoned_nodes"
)

// ZoneRisk is a reason why the cluster might not survive the loss of one zone.
type ZoneRisk struct {
	Kind   string
	Count  int
	Detail string // a sentence for the operator
}

// Deployment is where everything is at one moment.
type Deployment struct {
	Members []meta.Member
	Catalog *catalog.Catalog
	Views   map[string]*view.View // by the collection's name
	// Voters are each shard's, as its leader last reported them. They trail the catalog during a replacement.
	Voters map[catalog.ShardID][]transport.Addr
	// EmbeddedEtcd says that the meta nodes run etcd, and so need a majority.
	EmbeddedEtcd bool
}

// ZoneRisks lists what the loss of one zone would stop now, counting only the nodes that are alive.
// A cluster that has never had two zones does not aim to survive that, so its placement is not judged.
func (d Deployment) ZoneRisks() (risks []ZoneRisk) {
	names, alive := map[string]bool{}, map[transport.Addr]bool{}
	var unzoned []string
	for _, m := range d.Members {
		alive[m.Addr] = alive[m.Addr] || m.Alive
		if m.Zone != "" {
			names[m.Zone] = true
		} else if m.Alive {
			unzoned = append(unzoned, m.Name)
		}
	}
	if len(names) > 0 && len(unzoned) > 0 {
		risks = append(risks, ZoneRisk{UnzonedNodes, len(unzoned), fmt.Sprintf(
			"%d nodes have no --zone although others do, so copies on them may share a zone; one is %s", len(unzoned), unzoned[0])})
	}
	if len(names) < 2 {
		return risks
	}
	a := zoneAudit{meta.Zones(d.Members), alive}
	for _, c := range d.Catalog.Collections {
		risks = append(risks, a.shards(c, d.Voters)...)
		if v := d.Views[c.RecordName()]; v != nil {
			risks = append(risks, a.regions(c.Name, v)...)
		}
	}
	return append(risks, a.roles(d.Members, d.EmbeddedEtcd)...)
}

type zoneAudit struct {
	zones zone.Map
	alive map[transport.Addr]bool
}

// fatalZone returns a zone whose loss would leave fewer than needed of the nodes alive, or "".
func (a zoneAudit) fatalZone(nodes []transport.Addr, needed int) string {
	live := make([]transport.Addr, 0, 8)
	for _, node := range nodes {
		if a.alive[node] {
			live = append(live, node)
		}
	}
	name, count := a.zones.Fullest(live)
	if len(live)-count >= needed {
		return ""
	}
	return name
}

func (a zoneAudit) shards(c *catalog.Collection, voters map[catalog.ShardID][]transport.Addr) []ZoneRisk {
	count, example := 0, ""
	for i, shard := range c.Shards {
		for _, replicas := range [][]transport.Addr{shard.Members, voters[catalog.ShardID{Collection: c.ID, Index: i}]} {
			if name := a.fatalZone(replicas, len(replicas)/2+1); name != "" {
				count, example = count+1, fmt.Sprintf("%s with zone %s", c.ShardName(i), name)
				break
			}
		}
	}
	if count == 0 {
		return nil
	}
	return []ZoneRisk{{ShardsAtRisk, count, fmt.Sprintf(
		"%d shards of %q would lose their majority with one zone, such as %s; logs need live stream nodes in three zones", count, c.Name, example)}}
}

func (a zoneAudit) regions(collection string, v *view.View) []ZoneRisk {
	count, example := 0, ""
	for i := range v.Regions {
		if name := a.fatalZone(v.Regions[i].Owners, 1); name != "" {
			count, example = count+1, name
		}
	}
	if count == 0 {
		return nil
	}
	return []ZoneRisk{{RegionsAtRisk, count, fmt.Sprintf(
		"%d regions of %q have live copies in only one zone, such as %s; if this lasts, add query nodes in other zones", count, collection, example)}}
}

// roles checks the roles whose nodes the operator alone places.
func (a zoneAudit) roles(members []meta.Member, embeddedEtcd bool) (risks []ZoneRisk) {
	for _, role := range []string{meta.MetaRole, meta.IndexRole, meta.GatewayRole} {
		var nodes []transport.Addr
		for _, m := range members {
			if m.Has(role) && !slices.Contains(nodes, m.Addr) {
				nodes = append(nodes, m.Addr)
			}
		}
		needed, left := 1, "no"
		if role == meta.MetaRole && embeddedEtcd {
			needed, left = len(nodes)/2+1, "no majority of the"
		}
		if name := a.fatalZone(nodes, needed); name != "" {
			risks = append(risks, ZoneRisk{RolesAtRisk, 1, fmt.Sprintf("the loss of zone %s would leave %s %s nodes", name, left, role)})
		}
	}
	return risks
}
