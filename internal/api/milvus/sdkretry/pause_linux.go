package sdkretry

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// kernelTick is the coarsest resolution of the kernel's times.
const kernelTick = 10 * time.Millisecond

// lastSent returns a time just before a connection last sent data, or was established if it
// has sent none. It returns the zero time if the kernel does not say.
func lastSent(conn net.Conn) (at time.Time) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return at
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return at
	}
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		// Sandboxes that emulate the kernel leave most fields zero, the count of segments among them.
		if err == nil && info.Segs_in > 0 {
			at = time.Now().Add(-kernelTick - time.Duration(info.Last_data_sent)*time.Millisecond)
		}
	})
	return at
}
