package faults

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// These scenarios lose a whole zone of three, and hold the other two to promise 9's times.

func zoneScenarios() []scenario {
	// With two nodes in each zone, a placement that ignored zones would put some copies together.
	roles := local.Options{Zones: 3, Stream: 6, Query: 6, Index: 3, Gateways: 3}
	machines := local.Options{Zones: 3, Machines: 6}
	return []scenario{
		{name: "zone-long-outage", options: machines, shards: 4, play: longZoneOutage},
		{name: "zone-loss", options: roles, shards: 4, play: zoneLosses},
		{name: "zone-loss-machines", options: machines, shards: 4, play: zoneLosses},
		{name: "zone-isolated", options: machines, shards: 4, play: zoneIsolated},
		{name: "zones-added", options: local.Options{Machines: 6}, shards: 4, play: zonesAdded},
		{name: "zone-storm", options: roles, shards: 4, play: thenZoneSafety(storm("stream", "stream", "gateway", "query", "query", "meta", "index"))},
		{name: "zone-random", options: roles, shards: 4, play: thenZoneSafety(overlapping(10, stopsAt("pause")...))},
	}
}

func (r *run) zoneOf(n *local.Node) nodes {
	return slices.DeleteFunc(r.present(), func(other *local.Node) bool { return other.Zone != n.Zone })
}

// zoneFault aims a fault at every node in the zone of a target. Only the gateways of the other zones are timed.
func zoneFault(verb string, t target, do func(*run, nodes)) fault {
	victims := func(r *run) nodes { return r.zoneOf(t.victims(r)[0]) }
	return fault{verb + " the zone of " + t.name, true, victims, func(r *run, zone nodes) {
		for _, n := range zone {
			r.spare(nodes{n})
		}
		do(r, zone)
	}}
}

func killZone(t target) fault {
	return zoneFault("kill", t, func(r *run, zone nodes) { r.kill(zone...) })
}

func pauseZone(t target) fault {
	return zoneFault("pause", t, func(r *run, zone nodes) { r.pause(zone...) })
}

// partitionZone leaves the zone's nodes in touch with one another, and with etcd and the object store.
func partitionZone(t target) fault {
	return zoneFault("partition", t, func(r *run, zone nodes) {
		others := slices.DeleteFunc(r.present(), func(n *local.Node) bool { return slices.Contains(zone, n) })
		for _, n := range zone {
			r.split(n, others...)
		}
	})
}

// zoneIsolated partitions the coordinator's zone from etcd too, as when the majority of etcd is in the other zones.
func zoneIsolated(r *run) {
	f := partitionZone(coordinator)
	partition := f.strike
	f.name += ", and from etcd"
	f.strike = func(r *run, zone nodes) {
		partition(r, zone)
		for _, n := range zone {
			for _, member := range r.WithRole("meta") {
				addr := netip.MustParseAddrPort(member.Addr)
				r.set(n, "link/to/"+netip.AddrPortFrom(addr.Addr(), addr.Port()+2).String(), "fail") // See the node's --addr.
			}
		}
	}
	r.awaitZoneSafety()
	r.suffer(16*time.Second, f)
	r.awaitZoneSafety()
}

// destroyZone kills a zone, which comes back with empty disks.
func destroyZone(t target) fault {
	return zoneFault("destroy", t, func(r *run, zone nodes) {
		r.kill(zone...)
		for _, n := range zone {
			emptyDisk.do(r, n)
		}
	})
}

// zoneLosses loses a zone in each way. Half of the faults last until its regions have been given to other nodes.
func zoneLosses(r *run) {
	const long = 16 * time.Second
	for _, loss := range []struct {
		fault
		length time.Duration
	}{
		{killZone(leader), hold}, {pauseZone(coordinator), hold}, {partitionZone(leader), hold},
		{destroyZone(coordinator), long}, {pauseZone(leader), long}, {partitionZone(coordinator), long},
	} {
		r.awaitZoneSafety()
		loss.name += fmt.Sprint(" for ", loss.length)
		r.suffer(loss.length, loss.fault)
	}
	r.awaitZoneSafety()
}

// longZoneOutage loses a zone until the other two hold every replica and both copies of every region.
// When it returns they must move back, so that another zone can then be lost.
func longZoneOutage(r *run) {
	r.awaitZoneSafety()
	var lost nodes
	r.suffer(hold, zoneFault("kill for over a minute", leader, func(r *run, zone nodes) {
		r.kill(zone...)
		lost, r.current.Struck = zone, r.load.Now()
		time.Sleep(30 * time.Second)
		shards, regions := r.placement()
		if slices.ContainsFunc(shards, func(zones []string) bool { return !slices.Contains(zones, zone[0].Zone) }) {
			r.Errorf("BROKEN placement: replicas were doubled up within 30 s: %v", shards)
		}
		if slices.ContainsFunc(regions, func(zones []string) bool { return len(zones) < 2 || slices.Contains(zones, zone[0].Zone) }) {
			r.Errorf("BROKEN placement: not every region is in both of the zones that are left: %v", regions)
		}
		if !slices.ContainsFunc(r.WithRole("meta"), func(n *local.Node) bool { return !slices.Contains(zone, n) && r.reports(n, "zone_risk") }) {
			r.Errorf("BROKEN status: no node reports that a second zone cannot be lost")
		}
		r.await("the replicas to be replaced", func() bool {
			shards, _ := r.placement()
			return !slices.ContainsFunc(shards, func(zones []string) bool { return slices.Contains(zones, zone[0].Zone) })
		})
	}))
	r.awaitZoneSafety()
	r.suffer(hold, killZone(target{"a node that stayed up", func(r *run) nodes {
		return slices.DeleteFunc(r.shuffled("stream"), func(n *local.Node) bool { return slices.Contains(lost, n) })
	}}))
}

// zonesAdded restarts a cluster's nodes in turn, and gives them zones that its placement took no account of.
func zonesAdded(r *run) {
	// The first three nodes run etcd. The next three hold a shard together, and two of them get one zone.
	for i, zone := range []string{"a", "b", "c", "a", "a", "b"} {
		n := r.Nodes[i]
		r.suffer(0, fault{"restart a node with a zone", true, func(*run) nodes { return nodes{n} }, func(r *run, _ nodes) {
			r.kill(n)
			n.Zone, n.Argv = zone, append(n.Argv, "--zone", zone)
		}})
	}
	r.awaitZoneSafety()
	if r.metric("tidewater_coordinator_replicas_replaced_total", r.WithRole("meta")...) == 0 {
		r.Error("no replica had to move, so the scenario proves little")
	}
	r.suffer(hold, killZone(target{"the first node", func(r *run) nodes { return r.Nodes[:1] }}))
}

// thenZoneSafety plays faults that take no account of zones. Whatever repairs they cause, the
// placement must then become safe again, and survive the loss of a zone.
func thenZoneSafety(play func(*run)) func(*run) {
	return func(r *run) {
		play(r)
		r.awaitZoneSafety()
		r.suffer(hold, killZone(leader))
	}
}

// awaitZoneSafety waits until the coordinator reports no risk, and the object store bears that out.
func (r *run) awaitZoneSafety() {
	r.await("a placement that survives the loss of a zone", func() bool {
		status, err := coordinator.victims(r)[0].Status(r.Context())
		if err != nil || !status.Coordinator || slices.ContainsFunc(r.WithRole("meta"), func(n *local.Node) bool { return r.reports(n, "zone_risk") }) {
			return false
		}
		shards, regions := r.placement()
		fewerThan := func(n int) func([]string) bool { return func(zones []string) bool { return len(zones) < n } }
		return len(regions) > 0 && !slices.ContainsFunc(shards, fewerThan(3)) && !slices.ContainsFunc(regions, fewerThan(2))
	})
	r.note("every shard is in three zones, and every region in two")
}

// placement returns the distinct zones of each shard and of each region, as the object store records them.
func (r *run) placement() (shards, regions [][]string) {
	zonesOf := func(addrs []transport.Addr) (zones []string) {
		for _, n := range r.Nodes {
			if slices.Contains(addrs, transport.Addr(n.Addr)) && !slices.Contains(zones, n.Zone) {
				zones = append(zones, n.Zone)
			}
		}
		return zones
	}
	store, err := blob.Open(filepath.Join(r.dir, "store"))
	r.must(err)
	r.await("the newest catalog and view to be read", func() bool {
		c, err := catalog.NewLedger(store).Latest(r.Context())
		if err != nil {
			return false
		}
		v, err := view.NewLedger(store, c.Collections[0].ID).Latest(r.Context())
		if err != nil {
			return false
		}
		for _, shard := range c.Collections[0].Shards {
			shards = append(shards, zonesOf(shard.Members))
		}
		for _, region := range v.Regions {
			regions = append(regions, zonesOf(region.Owners))
		}
		return true
	})
	return shards, regions
}
