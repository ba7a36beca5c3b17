package rpcserver

import (
	"errors"
	"net"
	"time"
)

// Fifteen bytes of request can hold kilobytes of headers, and a client need never read its replies. A limit on
// concurrent streams would make a client's deletes wait behind its searches. Instead, a connection is not read while it
// has too many streams that no budget counts. Such a stream is about to reach its handler, or has only trailers left
// to send, or has a handler that is outside any budget. None of those needs another frame from the client, so waiting cannot deadlock.
//
// A reply that waits for the client's window must never slow the reading, since the update of that window comes
// behind every request that the client has queued (bug 1440). Its budget alone bounds it, through Stream.Discard.

const (
	// maxUncharged is how many uncharged streams a connection that has shown a token may have.
	// One that has not may have a single stream, charged or not.
	maxUncharged = 256
	// maxUnchargedInAll is how many all connections may have before each is held to one.
	maxUnchargedInAll = 2048
	// maxQueuedBytes bounds the answers to pings and the like that wait for the writer.
	maxQueuedBytes = 8 << 10
	// unreadTimeout is how long a connection may go unread before it is closed.
	unreadTimeout = 20 * time.Second
)

var errRepliesUnread = errors.New("the client does not read its replies")

// limits is what a connection counts in order to decide whether it may be read.
type limits struct {
	uncharged   int // its share of Server.uncharged
	unbegun     int // replies that the writer has yet to reach
	backlog     int // its share of throttledConns.backlog
	debt        frameDebt
	readerWaits bool
}

// recount brings the count of uncharged streams up to date. A handler outside any budget counts even if
// its stream has been reset. The caller holds mu.
func (s *Stream) recount() {
	uncharged := !s.closed && s.progress == nil
	if s.handling {
		uncharged = !s.budgeted
	}
	if uncharged == s.counted {
		return
	}
	change := 1
	if !uncharged {
		change = -1
		s.conn.wakeReader()
	}
	s.counted = uncharged
	s.conn.uncharged += change
	s.conn.server.uncharged.Add(int64(change))
}

// setUnbegun says whether a stream has a reply that the writer has yet to reach. The caller holds mu.
func (s *Stream) setUnbegun(unbegun bool) {
	c := s.conn
	switch {
	case unbegun == s.unbegun:
		return
	case unbegun:
		c.unbegun++
	default:
		c.unbegun--
	}
	s.unbegun = unbegun
	if backlog := max(0, c.unbegun-usualUnbegun); backlog != c.backlog {
		c.server.throttled.backlog.Add(int64(backlog - c.backlog))
		c.backlog = backlog
	}
}

// wakeReader follows a change that may make room for more calls. The caller holds mu.
func (c *conn) wakeReader() {
	if c.readerWaits {
		c.room.Raise()
	}
}

// full reports whether the connection may not open another stream. The caller holds mu.
func (c *conn) full() bool {
	switch {
	case len(c.queued) >= maxQueuedBytes:
		return true
	case !c.authenticated:
		return len(c.streams) > 0
	}
	return c.uncharged >= maxUncharged || c.uncharged > 0 && c.server.uncharged.Load() >= maxUnchargedInAll
}

// awaitRoom waits until the connection is neither full nor throttled.
func (c *conn) awaitRoom() error {
	var timeout <-chan time.Time
	for {
		c.mu.Lock()
		c.authenticated = c.authenticated || c.vouchedFor
		full, closed, pause := c.full(), c.closed, c.pause(time.Now)
		c.readerWaits = full || pause > 0
		c.mu.Unlock()
		if closed {
			return net.ErrClosed
		}
		if !full && pause == 0 {
			return nil
		}
		c.startHandlers()
		if pause > 0 {
			c.sleep(pause)
			continue
		}
		if timeout == nil {
			timeout = time.After(unreadTimeout)
		}
		select {
		case <-c.room:
		case <-timeout:
			return errRepliesUnread
		}
	}
}
