package rpcserver

import (
	"context"
	"errors"
	"io"
	"math"
	"runtime"
	"time"

	"golang.org/x/net/http2"
)

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// readAll reads frames until the connection fails, and returns why it did.
func (c *conn) readAll() error {
	c.socket.SetReadDeadline(time.Now().Add(handshakeTimeout))
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.in, preface); err != nil || string(preface) != http2.ClientPreface {
		return errProtocol
	}
	err := c.readFrame()
	c.socket.SetReadDeadline(time.Time{})
	for err == nil {
		if c.turnOver {
			c.turnOver = false
			c.startHandlers()
			runtime.Gosched()
		}
		err = c.awaitRoom()
		if err == nil {
			err = c.readFrame()
		}
	}
	return err
}

// A read of the socket that takes idleRead is taken to have waited for the client.
const idleRead = time.Millisecond

// socketReader fills a connection's read buffer. The reader has used up all that had arrived by then, so this is where a batch of calls starts.
type socketReader struct{ *conn }

func (r socketReader) Read(p []byte) (int, error) {
	r.startHandlers()
	began := time.Now()
	n, err := r.socket.Read(p)
	if time.Since(began) >= idleRead {
		r.limited.NoteIdle()
	}
	r.heard.Store(true)
	return n, err
}

// startHandlers must be called before the reader waits for anything. A call that has been reset already gets no handler.
func (c *conn) startHandlers() {
	if len(c.arrived) == 0 {
		return
	}
	c.mu.Lock()
	wanted := c.arrived[:0]
	for _, s := range c.arrived {
		if s.closed {
			s.endHandling()
		} else {
			c.payForCall()
			s.request = s.wholeRequest()
			wanted = append(wanted, s)
		}
	}
	c.mu.Unlock()
	c.server.handlers.Add(len(wanted))
	underWay := int(c.server.underWay.Add(int64(len(wanted))))
	start, arrived := c.server.config.Start, c.server.config.Arrived
	for _, s := range wanted {
		if arrived != nil {
			arrived(underWay)
		}
		request := s.request
		s.request = nil
		if request == nil || start == nil || !start(s, request) {
			c.server.workers.Go(s)
		}
	}
	clear(c.arrived)
	c.arrived = c.arrived[:0]
}

// readFrame reads one frame and acts on it. An error ends the connection.
func (c *conn) readFrame() error {
	header, err := c.frames.ReadFrameHeader()
	if errors.Is(err, http2.ErrFrameTooLarge) {
		return http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if err != nil {
		return err
	}
	frame, err := c.frames.ReadFrameForHeader(header)
	if breach, ok := err.(http2.StreamError); ok {
		return http2.ConnectionError(breach.Code) // No honest client sends such a frame.
	}
	if err != nil {
		return err
	}
	var reset *Stream
	c.mu.Lock()
	c.addDebt(header)
	switch f := frame.(type) {
	case *http2.DataFrame:
		reset = c.takeData(f)
	case *http2.RSTStreamFrame:
		reset = c.streams[f.StreamID].close()
	case *http2.WindowUpdateFrame:
		err = c.takeWindowUpdate(f)
	case *http2.SettingsFrame:
		err = c.takeSettings(f)
	case *http2.PingFrame:
		c.takePing(f)
	case *http2.PushPromiseFrame:
		err = errProtocol
	}
	if len(c.queued) > 0 {
		c.flush.Raise()
	}
	c.mu.Unlock()
	reset.release()
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		c.headers.begin(f)
		return c.takeHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.takeHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	}
	return err
}

// takeHeaders takes a fragment of a header block, and opens a stream after the last.
func (c *conn) takeHeaders(fragment []byte, last bool) error {
	block := &c.headers
	if err := block.decode(fragment, last); err != nil || !last {
		return err
	}
	headers := block.result()
	authenticated := c.authenticated || c.identify(headers.ctx) // Only the reader changes the field.
	timeout, validTimeout := parseTimeout(block.timeout)

	c.mu.Lock()
	defer c.mu.Unlock()
	if block.stream%2 == 0 || block.stream <= c.lastStream {
		return errProtocol // A gRPC client sends no trailers.
	}
	c.authenticated, c.turnOver = authenticated, c.limited.CountCall()
	c.debt.units += max(0, block.count-freeHeaders) / unitHeaders
	if c.closed || c.drained {
		return nil
	}
	c.lastStream = block.stream
	s := &Stream{conn: c, id: block.stream, method: headers.path, inputEnded: block.endsStream, receiveWindow: defaultWindow}
	c.streams[s.id] = s
	switch {
	case block.tooLong():
		s.reset(http2.ErrCodeFrameSize)
	case headers.malformed:
		s.reset(http2.ErrCodeProtocol)
	case headers.refusal != nil:
		s.queue(headers.refusal)
	case !validTimeout:
		s.queue(badTimeout)
	case timeout == 0:
		s.queue(expired)
	default:
		s.ctx.Init(headers.ctx, time.Now().Add(min(timeout, c.server.config.MaxCallTime)))
		s.hasHandler = true
		s.clientsDeadline, s.handling = timeout <= c.server.config.MaxCallTime, true
		c.arrived = append(c.arrived, s)
	}
	s.recount()
	return nil
}

// identify reports whether a call has a valid token, and tells the port if so.
func (c *conn) identify(call context.Context) bool {
	caller, valid := c.server.config.Identify(call)
	if valid {
		c.limited.SetCaller(caller)
		c.limited.Authenticated()
	}
	return valid
}

// takeData returns the frame's stream if it had to be reset. The caller of this and of the functions below holds mu.
func (c *conn) takeData(f *http2.DataFrame) (reset *Stream) {
	c.consumed += f.Length
	if c.consumed >= connWindow/4 {
		c.out.WriteWindowUpdate(0, c.consumed)
		c.consumed = 0
	}
	switch s := c.streams[f.StreamID]; {
	case s == nil:
	case s.inputEnded:
		return s.reset(http2.ErrCodeStreamClosed)
	case int(f.Length) > s.receiveWindow:
		return s.reset(http2.ErrCodeFlowControl)
	default:
		s.receiveWindow -= int(f.Length)
		s.receive(f.Data(), f.StreamEnded())
	}
	return nil
}

func (c *conn) takeWindowUpdate(f *http2.WindowUpdateFrame) error {
	var window int64
	if f.StreamID == 0 {
		c.sendWindow += int64(f.Increment)
		window = c.sendWindow
	} else if s := c.streams[f.StreamID]; s != nil {
		s.credit += int64(f.Increment)
		window = s.sendWindow()
		s.resumeSending()
	}
	if window > math.MaxInt32 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	if c.awaitsWindow() {
		c.flush.Raise()
	}
	return nil
}

func (c *conn) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	before := c.streamWindow
	for i := range f.NumSettings() {
		setting := f.Setting(i)
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.streamWindow = int64(setting.Val)
		case http2.SettingHeaderTableSize:
			c.encoder.SetMaxDynamicTableSize(setting.Val)
		}
	}
	if c.streamWindow > before {
		c.debt.units += len(c.streams) / unitStreams
		for _, s := range c.streams {
			s.resumeSending()
		}
	}
	return c.out.WriteSettingsAck()
}

func (c *conn) takePing(f *http2.PingFrame) {
	if !f.IsAck() {
		c.out.WritePing(true, f.Data)
	} else if f.Data == drainPing && c.warned && !c.drained {
		c.drained = true
		c.out.WriteGoAway(c.lastStream, http2.ErrCodeNo, nil)
	}
}
