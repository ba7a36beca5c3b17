package milvus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// gRPC reads new calls however many replies are still unsent, and keeps each call's headers and
// buffered data until its last frame has been written. Fifteen bytes of request can so hold
// kilobytes, and many such calls never reach a handler that could charge them to a budget.
//
// A limit on concurrent streams would make a client's deletes wait behind its searches. Instead, the
// gateway follows the HTTP/2 frames in both directions, and stops reading from a connection that has
// too many streams which are open but not charged. Such a stream is about to reach its handler, or has
// only trailers left to send, or has a handler that no budget counts. None of those needs another frame from the client, so waiting cannot deadlock.

const (
	// maxUncharged is how many uncharged streams a connection that has shown a token may have.
	// One that has not may have a single stream, charged or not.
	maxUncharged = 256
	// maxUnchargedInAll is how many all connections may have before each is held to one.
	maxUnchargedInAll = 2048
	// unreadTimeout is how long a connection may go unread before it is closed.
	unreadTimeout = 20 * time.Second
	// A read of the socket that takes idleRead is taken to have waited for the client.
	idleRead = time.Millisecond
)

var errRepliesUnread = errors.New("the client does not read its replies")

// meteredConn is a gRPC connection whose reads wait while it has too many uncharged streams.
type meteredConn struct {
	net.Conn
	unchargedInAll *atomic.Int64
	throttled      *throttledConns
	limited        *connlimit.Conn // or nil
	authenticated  atomic.Bool
	room           wait.Signal // raised when a read that is waiting may be able to go on

	in       frameScanner // these belong to the goroutine that reads
	held     []byte       // read from the socket, and not yet given to gRPC
	heldErr  error        // what the socket said after those bytes
	turnOver bool         // the last read ended with the last call of the connection's turn

	mu         sync.Mutex // guards the fields below
	out        frameScanner
	open       map[uint32]struct{}
	charged    int
	unbudgeted int // handlers; see countHandler
	unsent     int // replies that gRPC has queued
	backlog    int // its share of throttled.backlog
	uncharged  int // its share of unchargedInAll
	closed     bool
	debt       frameDebt
}

func newMeteredConn(conn net.Conn, unchargedInAll *atomic.Int64, throttled *throttledConns) *meteredConn {
	const clientPreface = 24
	return &meteredConn{
		Conn: conn, unchargedInAll: unchargedInAll, room: wait.NewSignal(),
		open: map[uint32]struct{}{}, in: frameScanner{payload: clientPreface},
		debt: frameDebt{drained: time.Now(), tokenShare: tokenAllowance}, throttled: throttled,
	}
}

// recount brings the counts of uncharged streams and unsent replies up to date. The caller holds mu.
func (c *meteredConn) recount() {
	uncharged := max(0, len(c.open)-c.charged) + c.unbudgeted
	backlog := max(0, c.unsent-usualUnsent)
	if c.closed {
		uncharged, backlog = 0, 0
	}
	if backlog != c.backlog {
		c.throttled.backlog.Add(int64(backlog - c.backlog))
		c.backlog = backlog
	}
	if uncharged != c.uncharged {
		c.unchargedInAll.Add(int64(uncharged - c.uncharged))
		c.uncharged = uncharged
	}
}

// update runs a change that may make room for more calls.
func (c *meteredConn) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.recount()
	c.room.Raise()
}

// charge and discharge enclose the time from the start of a call's handler until its reply has been sent.
// The handler begins outside any budget.
func (c *meteredConn) charge(h *handlerState) {
	c.update(func() {
		c.charged++
		c.countHandler(h, true)
		c.payForCall()
	})
}

func (c *meteredConn) discharge(queued bool) {
	c.update(func() {
		c.charged--
		if queued {
			c.unsent--
		}
	})
}

// handlerState is what a connection has recorded about one call's handler. The connection's mu guards it.
type handlerState struct{ unbudgeted bool }

// countHandler records whether a handler is running outside any budget, as it does until it is admitted, and if it is
// refused or evicted. It then counts as an uncharged stream, even if its own has been reset. The caller holds mu.
func (c *meteredConn) countHandler(h *handlerState, unbudgeted bool) {
	if unbudgeted && !h.unbudgeted {
		c.unbudgeted++
	} else if !unbudgeted && h.unbudgeted {
		c.unbudgeted--
	}
	h.unbudgeted = unbudgeted
}

func (c *meteredConn) setUnbudgeted(h *handlerState, unbudgeted bool) {
	c.update(func() { c.countHandler(h, unbudgeted) })
}

// endHandler records the end of a handler. A call that had no request, or was reset before that had been read, was not served after all.
func (c *meteredConn) endHandler(h *handlerState, unserved bool) {
	c.update(func() {
		c.countHandler(h, false)
		if unserved && c.debt.units <= c.allowance() { // Any number of resets at once cause only one short pause.
			c.debt.units += callUnits
		}
	})
}

// queueReply counts a charged call's reply as unsent, until it is discharged.
func (c *meteredConn) queueReply() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent++
	c.recount()
}

// full reports whether the connection may not open another stream. The caller holds mu.
func (c *meteredConn) full() bool {
	if !c.authenticated.Load() {
		return len(c.open) > 0
	}
	return c.uncharged >= maxUncharged || c.uncharged > 0 && c.unchargedInAll.Load() >= maxUnchargedInAll
}

// awaitRoom waits until the connection is neither full nor throttled.
func (c *meteredConn) awaitRoom() error {
	var timeout <-chan time.Time
	for {
		c.mu.Lock()
		full, closed, pause := c.full(), c.closed, c.pause(time.Now)
		c.mu.Unlock()
		switch {
		case closed:
			return net.ErrClosed
		case pause > 0:
			c.sleep(pause)
			continue
		case !full:
			return nil
		case timeout == nil:
			timeout = time.After(unreadTimeout)
		}
		select {
		case <-c.room:
		case <-timeout:
			return errRepliesUnread
		}
	}
}

// Read implements net.Conn. It returns no bytes beyond the frame that makes the connection full, or ends its turn.
func (c *meteredConn) Read(p []byte) (int, error) {
	if c.turnOver {
		c.turnOver = false
		runtime.Gosched()
	}
	if err := c.awaitRoom(); err != nil {
		return 0, err
	}
	if len(c.held) > 0 {
		n := copy(p, c.held[:c.admit(c.held[:min(len(c.held), len(p))])])
		c.held = c.held[n:]
		return n, nil
	}
	if c.heldErr != nil {
		return 0, c.heldErr
	}
	began := time.Now()
	read, err := c.Conn.Read(p)
	if time.Since(began) >= idleRead {
		c.limited.NoteIdle()
	}
	n := c.admit(p[:read])
	if n < read {
		c.held, c.heldErr = bytes.Clone(p[n:read]), err
		return n, nil
	}
	c.held = nil
	return n, err
}

// admit notes the streams that the client's next bytes open and reset, and returns how many of the bytes gRPC may have.
func (c *meteredConn) admit(p []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.updateAllowance()
	return c.in.scan(p, func(f frameHeader) (more bool) {
		c.debt.units += c.cost(f)
		if f.kind == frameReset {
			delete(c.open, f.stream)
		} else if (f.kind == frameHeaders || f.kind == frameContinuation) && f.flags&flagEndHeaders != 0 {
			c.open[f.stream] = struct{}{}
			c.turnOver = c.limited.CountCall()
		}
		c.recount()
		return !c.turnOver && !c.full() && c.debt.units <= c.allowance()
	})
}

// Write implements net.Conn.
func (c *meteredConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.update(func() {
		c.closed = c.closed || err != nil // gRPC leaves it to the reader to notice.
		c.out.scan(p[:n], func(f frameHeader) (more bool) {
			if f.kind == frameReset || f.kind == frameHeaders && f.flags&flagEndStream != 0 {
				delete(c.open, f.stream)
			} else if f.kind == frameData {
				c.payForReplyFrame()
			}
			return true
		})
	})
	return n, err
}

// Close implements net.Conn.
func (c *meteredConn) Close() error {
	c.update(func() { c.closed = true })
	return c.Conn.Close()
}

// The kinds of frame that make up a stream, and their flags (RFC 9113, section 6).
const (
	frameData, frameHeaders, frameReset, frameContinuation = 0, 1, 3, 9
	flagEndStream, flagEndHeaders                          = 1, 4
)

type frameHeader struct {
	kind, flags byte
	stream      uint32
	size        int
}

// frameScanner finds the frames in one direction of an HTTP/2 connection.
type frameScanner struct {
	header  [9]byte
	filled  int // bytes of header
	payload int // bytes still to pass, of the current frame or of the preface
}

// size returns the length of the current frame's payload.
func (s *frameScanner) size() int { return int(binary.BigEndian.Uint32(s.header[:]) >> 8) }

// scan takes the next bytes, and calls ended for each frame whose last byte is among them.
// It stops after a frame for which that returns false, and returns how many bytes it took.
func (s *frameScanner) scan(p []byte, ended func(frameHeader) (more bool)) (taken int) {
	for taken < len(p) {
		if s.payload > 0 {
			n := min(len(p)-taken, s.payload)
			s.payload, taken = s.payload-n, taken+n
		} else {
			n := copy(s.header[s.filled:], p[taken:])
			s.filled, taken = s.filled+n, taken+n
			if s.filled == len(s.header) {
				s.payload = s.size()
			}
		}
		if s.filled == len(s.header) && s.payload == 0 {
			s.filled = 0
			if !ended(frameHeader{s.header[3], s.header[4], binary.BigEndian.Uint32(s.header[5:]) &^ (1 << 31), s.size()}) {
				break
			}
		}
	}
	return taken
}
