//go:build !linux || race

package socket

import "net"

// Direct returns conn. The race detector needs the ordinary system calls, since they are
// how it learns that a read happens after the write that it received.
func Direct(conn net.Conn) net.Conn { return conn }
