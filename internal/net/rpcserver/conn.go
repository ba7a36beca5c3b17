package rpcserver

import (
	"bufio"
	"bytes"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/peer"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

const (
	// These two are HTTP/2's defaults. A stream can buffer its window without being asked, so that stays
	// small. Reading a longer piece of a request widens it.
	frameBytes, defaultWindow = 16 << 10, 1<<16 - 1
	// connWindow is fixed, since a window that adapts costs a ping and its answer for nearly every call.
	connWindow = 16 << 20
	// readBytes is the size of a connection's read buffer.
	readBytes = 32 << 10

	// handshakeTimeout is how long a client may take to send its preface and its settings.
	handshakeTimeout = 20 * time.Second
	// A connection is looked at once in each keepAliveTick. After pingAfter silent ticks it is pinged, and
	// after one more it is closed, which frees what a vanished client holds.
	keepAliveTick, pingAfter = 20 * time.Second, 3
)

// drainPing marks the ping whose answer shows that a client has seen the first GOAWAY.
var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

// conn is one HTTP/2 connection.
type conn struct {
	server  *Server
	socket  net.Conn
	limited *connlimit.Conn // or nil
	heard   atomic.Bool     // bytes have arrived since the last keepAliveTick
	room    wait.Signal     // raised when a reader that is waiting may be able to go on
	flush   wait.Signal     // raised when the writer may have something to do

	// These belong to the reader.
	in       *bufio.Reader
	frames   *http2.Framer
	headers  headerReader
	arrived  []*Stream // those whose handlers have yet to be started
	consumed uint32    // bytes of the connection's window that have not been given back
	turnOver bool      // the last call ended the connection's turn

	// mu guards the fields below, and most of each Stream's. No callback is called under it.
	mu            sync.Mutex
	streams       map[uint32]*Stream // until they are reset, or their last frame has been written
	lastStream    uint32
	authenticated bool
	vouchedFor    bool // by Stream.Authenticate, for the reader to act on
	warned        bool // the first GOAWAY has been queued
	drained       bool // the second has, so new streams are ignored
	closed        bool
	limits

	out          *http2.Framer // writes to queued
	queued       frameBuffer
	encoder      *hpack.Encoder // writes to block
	block        bytes.Buffer
	answered     []*Stream // those whose handlers have ended them, and that have sent nothing yet
	sending      []*Stream // those that have more to send, and room for it in their own windows
	urgent       []*Stream // as sending, for those that go first
	sendWindow   int64
	streamWindow int64 // with which the client begins each stream
}

func (s *Server) newConn(socket net.Conn, limited *connlimit.Conn) *conn {
	c := &conn{
		server: s, socket: socket, limited: limited, room: wait.NewSignal(), flush: wait.NewSignal(),
		streams: map[uint32]*Stream{}, sendWindow: defaultWindow, streamWindow: defaultWindow,
	}
	c.debt = frameDebt{drained: time.Now(), tokenShare: tokenAllowance}
	c.in = bufio.NewReaderSize(socketReader{c}, readBytes)
	c.frames = http2.NewFramer(nil, c.in)
	c.frames.SetMaxReadFrameSize(frameBytes)
	c.frames.SetReuseFrames()
	c.headers.init(peer.NewContext(context.Background(), &peer.Peer{Addr: socket.RemoteAddr(), LocalAddr: socket.LocalAddr()}))
	c.out, c.encoder = http2.NewFramer(&c.queued, nil), hpack.NewEncoder(&c.block)
	limited.NoteIdle()
	return c
}

// run serves the connection until it ends. It drains it once ctx has.
func (c *conn) run(ctx context.Context) {
	c.queueFrames(func() {
		c.out.WriteSettings(http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
		c.out.WriteWindowUpdate(0, connWindow-defaultWindow)
	})
	ended := make(chan struct{})
	var helpers sync.WaitGroup
	helpers.Go(c.writeAll)
	helpers.Go(func() { c.watch(ctx.Done(), ended) })
	c.close(c.readAll())
	c.startHandlers() // Their streams are closed, so this only stops counting them.
	close(ended)
	helpers.Wait()
}

// queueFrames runs a function that writes to c.out.
func (c *conn) queueFrames(write func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	write()
	c.flush.Raise()
}

// watch closes the connection if its client falls silent, or some time after the server begins to stop.
func (c *conn) watch(stopping, ended <-chan struct{}) {
	ticks := time.NewTicker(keepAliveTick)
	defer ticks.Stop()
	var drainOver <-chan time.Time
	for silent := 0; silent <= pingAfter; {
		select {
		case <-ended:
			return
		case <-stopping:
			// Calls that are already on their way are still served (RFC 9113, section 6.8).
			stopping, drainOver = nil, time.After(c.server.config.DrainTime)
			c.queueFrames(func() {
				c.warned = true
				c.out.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
				c.out.WritePing(false, drainPing)
			})
		case <-drainOver:
			c.close(nil)
			return
		case <-ticks.C:
			silent++
			if c.heard.Swap(false) {
				silent = 0
			}
			if silent == pingAfter {
				c.queueFrames(func() { c.out.WritePing(false, [8]byte{}) })
			}
		}
	}
	c.close(nil)
}

// lastWriteTime is how long the writer of a closed connection may take to send the reason.
const lastWriteTime = 100 * time.Millisecond

// close ends every call, and has the writer close the socket. The client is told if the cause is a breach of the protocol.
func (c *conn) close(cause error) {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return
	}
	if code, ok := cause.(http2.ConnectionError); ok {
		c.out.WriteGoAway(c.lastStream, http2.ErrCode(code), nil)
	}
	c.closed = true
	streams := make([]*Stream, 0, len(c.streams))
	for _, s := range c.streams {
		streams = append(streams, s.close())
	}
	c.mu.Unlock()
	for _, s := range streams {
		s.release()
	}
	c.socket.SetWriteDeadline(time.Now().Add(lastWriteTime))
	c.flush.Raise()
	c.room.Raise()
}
