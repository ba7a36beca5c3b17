package rpcserver

import (
	"runtime"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// batchBytes is the size from which a batch takes no further frame. Streams take turns by the frame, so a
// short reply waits for little more than this behind long ones.
const batchBytes = 40 << 10

// frameBuffer is where a framer writes. That cannot fail, and every frame here is valid, so the framer's errors are ignored.
type frameBuffer []byte

func (b *frameBuffer) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

// batch is what one system call writes. Idle connections keep none.
type batch struct {
	frames     frameBuffer
	finished   []*Stream // those whose last frames it has
	advanced   []advance
	begun      int // calls whose first frames it has
	dataFrames int
}

// advance is a part of a reply that is not its last.
type advance struct {
	progress Progress
	bytes    int
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// writeAll writes until the connection is closed, and then closes its socket.
func (c *conn) writeAll() {
	defer c.socket.Close()
	defer c.limited.Close() // first, or TLS might wait for the client
	for open := true; open; {
		<-c.flush
		if c.othersMayReply() {
			runtime.Gosched() // The answers of one batch of searches come together.
		}
		b := batches.Get().(*batch)
		open = c.write(b)
		clear(b.finished)
		clear(b.advanced)
		*b = batch{frames: b.frames[:0], finished: b.finished[:0], advanced: b.advanced[:0]}
		batches.Put(b)
	}
}

func (c *conn) othersMayReply() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.answered) > 0 && len(c.streams) > len(c.answered)
}

// write sends one batch, and reports whether the connection is still open.
func (c *conn) write(b *batch) bool {
	open := c.fill(b)
	for _, a := range b.advanced {
		a.progress.Sending(a.bytes)
	}
	if len(b.frames) == 0 {
		return open
	}
	if _, err := c.socket.Write(b.frames); err != nil {
		c.close(err)
		return false
	}
	c.mu.Lock()
	c.payForWrite(b)
	for i, s := range b.finished {
		b.finished[i] = s.close()
	}
	c.wakeReader()
	c.mu.Unlock()
	for _, s := range b.finished {
		s.release()
	}
	return open
}

// fill takes the frames that are queued, and as much of the replies as the windows and the batch allow.
func (c *conn) fill(b *batch) (open bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-c.flush: // This batch answers it.
	default:
	}
	own := c.queued
	c.queued = append(b.frames, own...)
	c.takeTurns(&c.urgent, b, batchBytes/4)
	for ; b.begun < len(c.answered) && len(c.queued) < batchBytes/2; b.begun++ { // The other half is for long replies.
		c.answered[b.begun].begin(b)
	}
	c.answered = slices.Delete(c.answered, 0, b.begun)
	c.takeTurns(&c.urgent, b, batchBytes)
	c.takeTurns(&c.sending, b, batchBytes)
	if len(c.answered) > 0 || c.awaitsWindow() && c.sendWindow > 0 {
		c.flush.Raise()
	}
	b.frames, c.queued = c.queued, own[:0]
	return !c.closed
}

// takeTurns sends a frame for each stream of a list, while the window has room and the batch is
// under some size. The caller of this and of the functions below holds mu.
func (c *conn) takeTurns(list *[]*Stream, b *batch, size int) {
	turns := 0
	for ; turns < len(*list) && len(c.queued) < size && c.sendWindow > 0; turns++ {
		(*list)[turns].sendFrame(b)
	}
	*list = slices.Delete(*list, 0, turns)
}

// awaitsWindow reports whether any reply needs only room in the connection's window.
func (c *conn) awaitsWindow() bool { return len(c.urgent)+len(c.sending) > 0 }

// prune removes the streams that have been reset from the writer's lists, once they are the majority.
// They would otherwise stay until the writer reached them, which a client can prevent.
func (c *conn) prune() {
	for _, list := range [...]*[]*Stream{&c.answered, &c.urgent, &c.sending} {
		if len(*list) > 2*len(c.streams) {
			*list = slices.DeleteFunc(*list, func(s *Stream) bool { return s.closed })
		}
	}
}

// awaitTurn lists a stream that has a frame to send.
func (s *Stream) awaitTurn() {
	c := s.conn
	if s.urgent {
		c.urgent = append(c.urgent, s)
	} else {
		c.sending = append(c.sending, s)
	}
}

// queue hands a call that has ended to the writer.
func (s *Stream) queue(e *ending) {
	s.ending = e
	s.conn.prune()
	s.conn.answered = append(s.conn.answered, s)
	s.conn.flush.Raise()
}

func (s *Stream) sendWindow() int64 { return s.conn.streamWindow + s.credit }

func (s *Stream) resumeSending() {
	if s.blocked && s.sendWindow() > 0 {
		s.blocked = false
		s.awaitTurn()
	}
}

// begin sends a stream's headers and its first frame, which is usually all of it.
func (s *Stream) begin(b *batch) {
	if s.closed {
		return
	}
	s.setUnbegun(false)
	c := s.conn
	c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: s.ending.httpStatus})
	c.encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: grpcContent})
	if !s.ending.trailersOnly {
		s.writeBlock(false)
	}
	switch {
	case len(s.unsent) == 0:
		s.finish(b)
	case c.sendWindow > 0:
		s.sendFrame(b)
	default:
		s.awaitTurn()
	}
}

// sendFrame sends the next frame of a reply. The connection's window must have room.
func (s *Stream) sendFrame(b *batch) {
	if s.closed {
		return
	}
	c := s.conn
	n := min(int64(len(s.unsent)), frameBytes, c.sendWindow, s.sendWindow())
	if n <= 0 {
		s.blocked = true
		return
	}
	c.out.WriteData(s.id, false, s.unsent[:n])
	s.unsent, s.credit, c.sendWindow = s.unsent[n:], s.credit-n, c.sendWindow-n
	b.dataFrames++
	if len(s.unsent) == 0 {
		s.finish(b)
		return
	}
	b.advanced = append(b.advanced, advance{s.progress, int(n)})
	s.awaitTurn()
}

// finish sends a stream's trailers.
func (s *Stream) finish(b *batch) {
	c := s.conn
	c.encoder.WriteField(hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(s.ending.code))})
	c.encoder.WriteField(hpack.HeaderField{Name: "grpc-message", Value: s.ending.message})
	s.writeBlock(true)
	if !s.inputEnded {
		c.out.WriteRSTStream(s.id, http2.ErrCodeNo) // The client need not send the rest.
	}
	b.finished = append(b.finished, s)
}

// writeBlock sends the headers that have been encoded.
func (s *Stream) writeBlock(last bool) {
	c := s.conn
	c.out.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.block.Bytes(), EndHeaders: true, EndStream: last})
	c.block.Reset()
}
