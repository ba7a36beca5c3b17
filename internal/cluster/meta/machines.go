package meta

import (
	"net"

	"github.com/parcelbright/tidewater/internal/net/zone"
)

// Machines returns how many hosts the members are on, going by their addresses. It is at least one.
// Dead members count, so that limits which follow it do not tighten during an outage.
func Machines(members []Member) int {
	hosts := map[string]bool{}
	for _, m := range members {
		host, _, _ := net.SplitHostPort(string(m.Addr))
		hosts[host] = true
	}
	return max(1, len(hosts))
}

// Zones returns the zone of each member. If a node has changed its name, its live entry counts.
func Zones(members []Member) zone.Map {
	zones := make(zone.Map, len(members))
	for _, m := range members {
		if _, listed := zones[m.Addr]; m.Alive || !listed {
			zones[m.Addr] = m.Zone
		}
	}
	return zones
}
