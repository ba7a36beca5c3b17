package meta

import "net"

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
