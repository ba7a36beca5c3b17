// Package socket makes the small reads and writes of a busy TCP connection cheaper.
//
// The net package tells Go's scheduler about each system call, in case it blocks. That wakes the
// runtime's monitor thread if the process was idle, and the monitor may then hand the caller's
// processor to another thread. A small transfer on a non-blocking socket never blocks, so this
// package makes the call directly. journal/cluster/batching.md has the measurements.
//
// The monitor also preempts goroutines. It may now sleep until the process's next timer or
// ordinary system call, so connections that start long computations should not use this package.
package socket

import (
	"net"
	"time"
)

// smallRead is the size below which a read probably held a few calls and not part of a large one.
const smallRead = 16 << 10

// Paced returns a connection that follows each small read by waiting as long as pause says before
// the next, so that requests gather into batches. Only one goroutine may read at a time.
func Paced(conn net.Conn, pause func() time.Duration) net.Conn {
	return &pacedConn{Conn: conn, pause: pause}
}

type pacedConn struct {
	net.Conn
	pause   func() time.Duration
	drained bool // the last read was small, and took all that had arrived
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.drained {
		time.Sleep(c.pause())
	}
	n, err := c.Conn.Read(p)
	c.drained = n < min(len(p), smallRead)
	return n, err
}
