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
	for range b.dataFrames {
		c.payForReplyFrame()
	}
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
	begun := 0
	for ; begun < len(c.answered) && len(c.queued) < batchBytes/2; begun++ { // The other half is for long replies.
		c.answered[begun].begin(b)
	}
	c.answered = slices.Delete(c.answered, 0, begun)
	turns := 0
	for ; turns < len(c.sending) && len(c.queued) < batchBytes && c.sendWindow > 0; turns++ {
		c.sending[turns].sendFrame(b)
	}
	c.sending = slices.Delete(c.sending, 0, turns)
	if len(c.answered) > 0 || len(c.sending) > 0 && c.sendWindow > 0 {
		c.flush.Raise()
	}
	b.frames, c.queued = c.queued, own[:0]
	return !c.closed
}

// enlist adds a stream to one of the writer's lists. A stream that is reset stays there until the writer reaches it,
// which a client can prevent. So they are removed here once they are the majority. The caller of this and of the functions below holds mu.
func (c *conn) enlist(list *[]*Stream, s *Stream) {
	if len(*list) > 2*len(c.streams) {
		*list = slices.DeleteFunc(*list, func(s *Stream) bool { return s.closed })
	}
	*list = append(*list, s)
}

// queue hands a call that has ended to the writer.
func (s *Stream) queue(e *ending) {
	s.ending = e
	s.conn.enlist(&s.conn.answered, s)
	s.conn.flush.Raise()
}

func (s *Stream) sendWindow() int64 { return s.conn.streamWindow + s.credit }

func (s *Stream) resumeSending() {
	if s.blocked && s.sendWindow() > 0 {
		s.blocked = false
		s.conn.enlist(&s.conn.sending, s)
	}
}

// begin sends a stream's headers and its first frame, which is usually all of it.
func (s *Stream) begin(b *batch) {
	if s.closed {
		return
	}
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
		c.enlist(&c.sending, s)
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
	c.sending = append(c.sending, s)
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
