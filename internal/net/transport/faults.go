package transport

import (
	"bytes"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
)

// faultyStream is a socket that obeys the link failpoints. While none is set it
// costs one atomic load for each read or write.
type faultyStream struct {
	socket  io.ReadWriter
	conn    *conn
	running *sync.WaitGroup
	in, out faultyDirection
	unread  []byte // the rest of a delayed read
}

type faultyDirection struct {
	holed   bool         // bytes have been dropped
	delayed chan delayed // nil until the first delay; used from then on, to keep the order
}

type delayed struct {
	data []byte
	due  time.Time
}

// delayedChunks bounds a delay line, well above a second's worth of batches.
const delayedChunks = 1 << 13

// errHoled ends a connection when its link heals. A real one would resend what
// was lost or else break, and calls rely on that to end.
var errHoled = fmt.Errorf("%w: bytes were dropped", failpoint.ErrInjected)

// fate decides what becomes of the next bytes in a direction.
func (s *faultyStream) fate(d *faultyDirection, direction string) (drop bool, delay time.Duration, err error) {
	drop, delay = failpoint.Link(direction, string(s.conn.peer))
	if d.holed && !drop {
		return false, 0, errHoled
	}
	d.holed = drop
	return drop, delay, nil
}

func (s *faultyStream) Write(p []byte) (int, error) {
	drop, delay, err := s.fate(&s.out, "to")
	switch {
	case drop || err != nil:
		return len(p), err
	case s.out.delayed == nil && delay == 0:
		return s.socket.Write(p)
	case s.out.delayed == nil:
		s.out.delayed = make(chan delayed, delayedChunks)
		s.running.Go(func() { s.conn.close(s.writeDelayed()) })
	}
	return len(p), s.hold(&s.out, p, delay)
}

func (s *faultyStream) writeDelayed() error {
	for {
		data, err := s.release(&s.out)
		if err == nil {
			_, err = s.socket.Write(data)
		}
		if err != nil {
			return err
		}
	}
}

func (s *faultyStream) Read(p []byte) (n int, err error) {
	if s.in.delayed == nil {
		n, delay, err := s.readUndropped(p)
		if delay == 0 || err != nil {
			return n, err
		}
		s.in.delayed = make(chan delayed, delayedChunks)
		s.hold(&s.in, p[:n], delay)
		s.running.Go(func() { s.conn.close(s.readAhead()) })
	}
	if len(s.unread) == 0 {
		s.unread, err = s.release(&s.in)
	}
	n = copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, err
}

func (s *faultyStream) readUndropped(p []byte) (int, time.Duration, error) {
	for {
		n, err := s.socket.Read(p)
		if n == 0 {
			return 0, 0, err
		}
		if drop, delay, err := s.fate(&s.in, "from"); err != nil {
			return 0, 0, err
		} else if !drop {
			return n, delay, nil
		}
	}
}

func (s *faultyStream) readAhead() error {
	p := make([]byte, fullBatch)
	for {
		n, delay, err := s.readUndropped(p)
		if err == nil {
			err = s.hold(&s.in, p[:n], delay)
		}
		if err != nil {
			return err
		}
	}
}

func (s *faultyStream) hold(d *faultyDirection, p []byte, delay time.Duration) error {
	select {
	case d.delayed <- delayed{bytes.Clone(p), time.Now().Add(delay)}:
	case <-s.conn.ctx.Done():
	}
	return s.conn.ctx.Err()
}

func (s *faultyStream) release(d *faultyDirection) ([]byte, error) {
	select {
	case next := <-d.delayed:
		select {
		case <-time.After(time.Until(next.due)):
			return next.data, nil
		case <-s.conn.ctx.Done():
		}
	case <-s.conn.ctx.Done():
	}
	return nil, s.conn.ctx.Err()
}
