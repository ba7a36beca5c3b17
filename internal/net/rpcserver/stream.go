package rpcserver

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// PrefixBytes precede each message: one says whether it is compressed, and four give its length.
const PrefixBytes = 5

// Stream is one call. Its methods are for its handler, but for Interrupt and Discard.
type Stream struct {
	conn            *conn
	id              uint32
	method          string
	ctx             task.Context // set only with hasHandler
	hasHandler      bool
	request         []byte // belongs to startHandlers
	clientsDeadline bool   // the deadline of ctx is the one that the client gave

	// The connection's mu guards the rest.
	closed   bool // it has left conn.streams
	handling bool // its handler is running, or is about to
	budgeted bool // the handler has said that a budget counts it
	unserved bool // it had no request, or was reset before that had been read
	counted  bool // towards conn.uncharged

	input         *[]byte // from inputBuffers, or nil; what has arrived, and was not being waited for
	inputRead     int
	inputEnded    bool
	doneReading   bool        // the handler has all that it wants
	wanted        []byte      // the unfilled part of the buffer of a Read that is waiting
	filled        wait.Signal // wakes that Read
	receiveWindow int

	ending   *ending // nil until the handler ends the call
	unsent   []byte
	progress Progress // nil unless it ended with a reply
	credit   int64    // the client's window updates, less the bytes sent
	urgent   bool     // see Expedite; only the handler sets it, before it ends the call
	unbegun  bool     // it counts towards conn.unbegun
	blocked  bool     // it waits for its own window
}

// Progress hears how the sending of a reply goes. Its methods must not block.
type Progress interface {
	// Sending says that so many more bytes are on their way, and that others remain.
	Sending(bytes int)
	// Done is called once, when the reply has been written or discarded. Its memory is then free.
	Done()
}

// Context ends when the call does, when its client leaves, and at its deadline.
func (s *Stream) Context() *task.Context { return &s.ctx }

// Method returns the call's path, such as "/package.Service/Method".
func (s *Stream) Method() string { return s.method }

// Conn returns the port's record of the call's connection, or nil.
func (s *Stream) Conn() *connlimit.Conn { return s.conn.limited }

func (s *Stream) handle() {
	s.conn.server.config.Handle(s)
	s.Handled()
}

// Handled ends the handling of a call that Config.Start has taken.
func (s *Stream) Handled() {
	c := s.conn
	defer c.server.handlers.Done()
	c.server.underWay.Add(-1)
	s.ctx.Cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.unserved && c.debt.units <= c.allowance() { // Any number of resets at once cause only one short pause.
		c.debt.units += callUnits
	}
	s.endHandling()
}

// endHandling frees what only a handler needs. The caller holds mu.
func (s *Stream) endHandling() {
	s.handling = false
	s.dropInput()
	s.recount()
}

// Authenticate says that a handler has found its token valid, which Config.Identify could not tell without blocking.
// It must come before the request is read, since an anonymous connection's reader stops at a call's headers.
func (s *Stream) Authenticate(caller int) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.authenticated && !c.vouchedFor {
		c.vouchedFor = true
		c.limited.SetCaller(caller)
		c.wakeReader()
	}
}

// Budgeted says that the handler has charged the call to a budget, which bounds the number of such calls.
func (s *Stream) Budgeted() { s.setBudgeted(true) }

// Interrupt says that the call has lost its place in the budget. It ends the call's context, and so any Read.
// A reply can still be sent. It may be called from any goroutine.
func (s *Stream) Interrupt() {
	s.setBudgeted(false)
	s.ctx.Cancel()
}

func (s *Stream) setBudgeted(budgeted bool) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.budgeted = budgeted
	s.recount()
}

// inputBuffers holds the memory of requests that have been read.
var inputBuffers = sync.Pool{New: func() any { return new([]byte) }}

// receive takes the next bytes of the request. The caller holds mu.
func (s *Stream) receive(data []byte, last bool) {
	s.inputEnded = last
	if len(s.wanted) > 0 {
		n := copy(s.wanted, data)
		s.wanted, data = s.wanted[n:], data[n:]
		if len(s.wanted) == 0 || last {
			s.filled.Raise()
		} else {
			s.openWindow() // Padding may have used it up.
		}
	}
	if len(data) > 0 && s.handling && s.ending == nil && !s.doneReading {
		if s.input == nil {
			s.input = inputBuffers.Get().(*[]byte)
		}
		*s.input = append(*s.input, data...)
	}
}

// DoneReading discards whatever the client sends after what has been read, which no budget would count.
func (s *Stream) DoneReading() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.doneReading = true
	s.dropInput()
}

// IgnoreRest is DoneReading for a call that Config.Start has taken, whose request stays valid.
func (s *Stream) IgnoreRest() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.doneReading = true
}

// wholeRequest returns the request's message if all of it has arrived, uncompressed, and otherwise nil. The caller holds mu.
func (s *Stream) wholeRequest() []byte {
	if s.input == nil || len(*s.input) < PrefixBytes {
		return nil
	}
	prefix, message := (*s.input)[:PrefixBytes], (*s.input)[PrefixBytes:]
	if prefix[0] != 0 || int(binary.BigEndian.Uint32(prefix[1:])) != len(message) {
		return nil
	}
	return slices.Clip(message)
}

func (s *Stream) dropInput() {
	if s.input != nil {
		*s.input = (*s.input)[:0]
		inputBuffers.Put(s.input)
		s.input, s.inputRead = nil, 0
	}
}

// openWindow lets the client send what a Read is waiting for, and the usual window beyond. The caller holds mu.
func (s *Stream) openWindow() {
	if s.receiveWindow < len(s.wanted) {
		more := len(s.wanted) + defaultWindow - s.receiveWindow
		s.receiveWindow += more
		s.conn.out.WriteWindowUpdate(s.id, uint32(more))
		s.conn.flush.Raise()
	}
}

var errReset = errors.New("the client has cancelled the call")

// Read implements io.Reader for the request, prefix and all. It fills p, which must be under a gigabyte, or fails.
func (s *Stream) Read(p []byte) (n int, err error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.input != nil {
		n = copy(p, (*s.input)[s.inputRead:])
		s.inputRead += n
		if s.inputRead == len(*s.input) {
			s.dropInput()
		}
	}
	s.wanted = p[n:]
	for len(s.wanted) > 0 && !s.inputEnded && !s.closed && s.ctx.Err() == nil {
		if s.filled == nil {
			s.filled = wait.NewSignal()
		}
		s.openWindow()
		c.mu.Unlock()
		select {
		case <-s.filled:
		case <-s.ctx.Done():
		}
		c.mu.Lock()
	}
	n, s.wanted = len(p)-len(s.wanted), nil
	switch {
	case s.closed:
		s.unserved = true
		return n, errReset
	case n == len(p):
		return n, nil
	case s.inputEnded:
		s.unserved = true
		return n, io.ErrUnexpectedEOF
	}
	return n, s.ctx.Err()
}

// Reply ends the call with a message, which follows PrefixBytes that Reply fills in. It does not wait. The
// memory is in use until progress is told otherwise, and the caller must keep it charged to a budget until then.
func (s *Stream) Reply(prefixed []byte, progress Progress) {
	prefixed[0] = 0
	binary.BigEndian.PutUint32(prefixed[1:], uint32(len(prefixed)-PrefixBytes))
	if !s.end(success, prefixed, progress) {
		progress.Done()
	}
}

// Expedite comes before the Reply of a short message. If that must wait for the connection's window, it passes the ordinary ones.
func (s *Stream) Expedite() { s.urgent = true }

// Discard frees a reply that the client has not taken, and leaves the connection's other calls alone. The client
// sees RESOURCE_EXHAUSTED. It may be called from any goroutine, even one that holds a lock which the Progress takes.
func (s *Stream) Discard() {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.reset(http2.ErrCodeEnhanceYourCalm) != nil {
		c.prune()
		go s.release()
	}
}

// Fail ends the call with a gRPC status in place of a reply. It sends headers first, since some proxies
// mangle an answer that has only trailers.
func (s *Stream) Fail(err error) { s.end(endingOf(err, false), nil, nil) }

// Refuse ends a call that has not been read with a gRPC status, and no headers.
func (s *Stream) Refuse(err error) { s.end(endingOf(err, true), nil, nil) }

// end reports whether the client is still there to be answered.
func (s *Stream) end(e *ending, message []byte, progress Progress) bool {
	deadline, _ := s.ctx.Deadline()
	late := s.clientsDeadline && time.Until(deadline) <= 0
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if late {
		// The client is about to time out. It must see that, and not an error that its own deadline caused.
		s.reset(http2.ErrCodeCancel)
	}
	if s.closed {
		return false
	}
	s.unsent, s.progress, s.unserved = message, progress, s.unserved || e.trailersOnly
	s.setUnbegun(progress != nil)
	s.queue(e)
	return true
}

// ending is how a call ends.
type ending struct {
	httpStatus   string
	code         codes.Code
	message      string
	trailersOnly bool
}

var (
	success = &ending{httpStatus: "200"}
	expired = &ending{httpStatus: "200", code: codes.DeadlineExceeded, message: "the call had no time left", trailersOnly: true}
)

// maxMessageBytes keeps trailers within one frame, and within the 8 KiB that stock clients accept.
const maxMessageBytes = 6 << 10

// endingOf percent-encodes a status's message, as gRPC requires.
func endingOf(err error, trailersOnly bool) *ending {
	const hexDigits = "0123456789ABCDEF"
	cause := status.Convert(err)
	var message []byte
	for _, b := range []byte(cause.Message()) {
		if len(message) >= maxMessageBytes {
			break
		}
		if b < ' ' || b > '~' || b == '%' {
			message = append(message, '%', hexDigits[b>>4], hexDigits[b&15])
		} else {
			message = append(message, b)
		}
	}
	return &ending{httpStatus: "200", code: cause.Code(), message: strings.TrimSpace(string(message)), trailersOnly: trailersOnly}
}

// reset is close, and tells the client. The caller holds mu.
func (s *Stream) reset(code http2.ErrCode) *Stream {
	if !s.closed {
		s.conn.out.WriteRSTStream(s.id, code)
		s.conn.flush.Raise()
	}
	return s.close()
}

// close forgets a stream, and returns it unless it was nil or closed already. The caller holds mu. If the stream may
// have a handler or a reply, the caller must release the result once it has unlocked that.
func (s *Stream) close() *Stream {
	if s == nil || s.closed {
		return nil
	}
	s.closed, s.unsent = true, nil
	delete(s.conn.streams, s.id)
	s.setUnbegun(false)
	s.recount()
	s.conn.wakeReader()
	return s
}

// release tells the handler and the reply of a stream that has been closed. A nil stream has neither.
func (s *Stream) release() {
	if s == nil || !s.hasHandler {
		return
	}
	s.ctx.Cancel()
	if s.progress != nil {
		s.progress.Done()
	}
}
