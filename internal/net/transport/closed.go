package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
)

// PortIsClosed reports whether a peer's machine refuses a connection made now, which shows that no node runs at that address.
// A host name with several addresses must refuse at each. Silence, and a name that does not resolve, show nothing.
func PortIsClosed(ctx context.Context, peer Addr) bool {
	for _, direction := range []string{"to", "from"} {
		drop, _ := failpoint.Link(direction, string(peer))
		if drop {
			return false
		}
	}
	host, port, err := net.SplitHostPort(string(peer))
	if err != nil {
		return false
	}
	ips, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return false
	}
	for _, ip := range ips {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
		if err == nil {
			socket.Close()
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return false
		}
	}
	return len(ips) > 0
}
