//go:build !race

package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxDirect bounds the time for which a call keeps its processor from the scheduler.
const maxDirect = 64 << 10

// Direct returns a connection that makes its small reads and writes without telling the
// scheduler. Only one goroutine may read at a time, and one write. Any connection but a plain
// TCP one is returned as it is.
func Direct(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &directConn{Conn: conn, raw: raw, in: transfer{trap: unix.SYS_RECVFROM}, out: transfer{trap: unix.SYS_SENDTO, flags: unix.MSG_NOSIGNAL}}
	c.receive, c.send = c.in.try, c.out.try
	return c
}

type directConn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
	// These are made once, because a closure that is passed to raw is allocated.
	receive, send func(fd uintptr) bool
}

// transfer holds the arguments and results of one direction's system call.
type transfer struct {
	trap, flags uintptr
	buf         []byte
	n           int
	errno       syscall.Errno
}

// try makes the call, and returns false if the socket was not ready.
func (t *transfer) try(fd uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall6(t.trap, fd, uintptr(unsafe.Pointer(&t.buf[0])), uintptr(len(t.buf)), t.flags, 0, 0)
		if errno != syscall.EINTR {
			t.n, t.errno = int(n), errno
			return errno != syscall.EAGAIN
		}
	}
}

func (c *directConn) Read(p []byte) (int, error) {
	if len(p) == 0 || len(p) > maxDirect {
		return c.Conn.Read(p)
	}
	c.in.buf = p
	err := c.raw.Read(c.receive)
	c.in.buf = nil
	switch {
	case err != nil:
		return 0, err
	case c.in.errno != 0:
		return 0, os.NewSyscallError("recvfrom", c.in.errno)
	case c.in.n == 0:
		return 0, io.EOF
	}
	return c.in.n, nil
}

func (c *directConn) Write(p []byte) (int, error) {
	if len(p) == 0 || len(p) > maxDirect {
		return c.Conn.Write(p)
	}
	defer func() { c.out.buf = nil }()
	written := 0
	for written < len(p) {
		c.out.buf = p[written:]
		if err := c.raw.Write(c.send); err != nil {
			return written, err
		}
		if c.out.errno != 0 {
			return written, os.NewSyscallError("sendto", c.out.errno)
		}
		written += c.out.n
	}
	return written, nil
}
