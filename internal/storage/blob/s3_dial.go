package blob

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsent is the most that may wait in a socket, beyond what is in flight. The kernel would take megabytes
// at once. An upload to a slow store would then seem silent for as long as those took to leave.
const maxUnsent = 256 << 10

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// limitingUnsent applies maxUnsent to dial's connections.
func limitingUnsent(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if socket, ok := conn.(syscall.Conn); ok {
			if raw, err := socket.SyscallConn(); err == nil { // A kernel without the option only shows progress later.
				_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
			}
		}
		return conn, err
	}
}
