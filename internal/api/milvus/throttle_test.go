package milvus

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

const frameSettings, framePing, frameWindowUpdate = 4, 6, 8

// afterPreface returns a connection whose client has sent its preface.
func afterPreface(authenticated bool) *meteredConn {
	conn := newMeteredConn(&endlessCalls{}, new(atomic.Int64), new(throttledConns))
	conn.authenticated.Store(authenticated)
	conn.admit(make([]byte, 24))
	return conn
}

// Bug 134: frames that reached no handler were read as fast as they came.
func TestFloodsOfFramesAreThrottled(t *testing.T) {
	for _, c := range []struct {
		name          string
		authenticated bool
		frames        []byte
	}{
		{"a stranger's settings", false, http2Frame(frameSettings, 0, 0, 6000)},
		{"a stranger's data", false, http2Frame(frameData, 0, 1, 6000)},
		{"a token's window updates", true, http2Frame(frameWindowUpdate, 0, 0, 4)},
		{"a token's resets of no stream", true, http2Frame(frameReset, 0, 1, 4)},
		{"a token's calls that are reset at once", true, append(http2Frame(frameHeaders, flagEndHeaders, 1, 6), http2Frame(frameReset, 0, 1, 4)...)},
	} {
		conn, flood := afterPreface(c.authenticated), slices.Repeat(c.frames, tokenAllowance+2)
		if taken := conn.admit(flood); taken == len(flood) {
			t.Errorf("%s: the whole flood was read", c.name)
		}
		now := conn.debt.drained
		pause := func() time.Duration { return conn.pause(func() time.Time { return now }) }
		alone := pause()
		conn.waiting().Store(999)
		if alone <= 0 || pause() != 1000*alone {
			t.Errorf("%s: the pause is %v alone, and %v as one of a thousand", c.name, alone, pause())
		}
		now = now.Add(pause())
		if pause() != 0 {
			t.Errorf("%s: reading does not resume after the pause", c.name)
		}
	}
}

// Honest calls pay for themselves, so they do not depend on the rate that a flood uses up.
func TestServedCallsAreNeverThrottled(t *testing.T) {
	const calls = 5000
	conn := afterPreface(true)
	send := func(frames ...[]byte) {
		p := slices.Concat(frames...)
		if conn.admit(p) < len(p) || conn.debt.units > conn.allowance() {
			t.Fatalf("the connection owes %d units", conn.debt.units)
		}
	}
	begin := func(stream uint32) {
		send(http2Frame(frameHeaders, flagEndHeaders, stream, 2000), http2Frame(frameData, 0, stream, 16<<10))
		var h handlerState
		conn.charge(&h)
		conn.setUnbudgeted(&h, false)
	}
	for i := range uint32(calls) {
		stream := 2*i + 1
		begin(stream)
		send(http2Frame(frameData, 0, stream, 20), http2Frame(frameData, flagEndStream, stream, 0))
		conn.Write(append(http2Frame(frameData, 0, stream, 20), http2Frame(frameHeaders, flagEndStream|flagEndHeaders, stream, 5)...))
		conn.discharge(false)
		send(http2Frame(frameWindowUpdate, 0, stream, 4), http2Frame(frameWindowUpdate, 0, 0, 4), http2Frame(framePing, 0, 0, 8), http2Frame(frameReset, 0, stream, 4))
	}
	for i := range uint32(calls) {
		begin(2*(calls+i) + 1)
	}
	for i := range uint32(calls) { // The client cancels them all at once.
		send(http2Frame(frameReset, 0, 2*(calls+i)+1, 4))
	}
}

// Bug 135: a call paid for itself as soon as its handler started, whatever became of it.
func TestFloodsOfCallsThatAreNotServedAreThrottled(t *testing.T) {
	for name, finish := range map[string]func(*meteredConn, *handlerState, uint32){
		"reset": func(conn *meteredConn, h *handlerState, stream uint32) {
			conn.admit(http2Frame(frameReset, 0, stream, 4))
			conn.discharge(false)
			conn.endHandler(h, true)
		},
		"unread": func(conn *meteredConn, h *handlerState, _ uint32) {
			conn.queueReply()
			conn.endHandler(h, false)
		},
		"with many headers": func(conn *meteredConn, h *handlerState, stream uint32) {
			conn.noteHeaders(map[string][]string{"a": make([]string, 400)})
			conn.Write(append(http2Frame(frameData, 0, stream, 20), http2Frame(frameHeaders, flagEndStream|flagEndHeaders, stream, 5)...))
			conn.discharge(false)
			conn.endHandler(h, false)
		},
	} {
		for _, others := range []int{0, 999} {
			conn, calls := afterPreface(true), 0
			conn.waiting().Store(int64(others))
			conn.throttled.backlog.Store(maxBacklog)
			most := max(leastTokenAllowance, tokenAllowance/(1+others))/callUnits + usualUnsent + 2
			for ; conn.debt.units <= conn.allowance() && calls <= most; calls++ {
				var h handlerState
				conn.admit(http2Frame(frameHeaders, flagEndHeaders, uint32(2*calls+1), 6))
				conn.charge(&h)
				finish(conn, &h, uint32(2*calls+1))
			}
			if calls > most {
				t.Errorf("%s: beside %d throttled connections, over %d calls were read", name, others, most)
			}
		}
	}
}

// Bug 135: nothing counted a handler whose stream had been reset.
func TestHandlersOutsideAnyBudgetAreBounded(t *testing.T) {
	conn, handlers := afterPreface(true), make([]handlerState, maxUncharged)
	for i := range handlers {
		conn.admit(append(http2Frame(frameHeaders, flagEndHeaders, uint32(2*i+1), 6), http2Frame(frameReset, 0, uint32(2*i+1), 4)...))
		conn.charge(&handlers[i])
	}
	if !conn.full() {
		t.Fatal("more calls may be read")
	}
	conn.setUnbudgeted(&handlers[0], false)
	if conn.full() {
		t.Error("a handler that has been admitted still counts")
	}
}

// Bug 153: every call that had arrived on a connection was begun before any other connection was read.
func TestAConnectionIsNotReadBeyondItsTurn(t *testing.T) {
	conn := afterPreface(true)
	conn.limited = acceptedConn(t)
	for calls := 1; !conn.turnOver; calls++ {
		if calls > 10_000 {
			t.Fatal("the turn does not end")
		}
		conn.debt.units = 0
		headers := http2Frame(frameHeaders, flagEndHeaders, 1, 6)
		both := slices.Concat(headers, http2Frame(frameReset, 0, 1, 4))
		if taken := conn.admit(both); conn.turnOver != (taken == len(headers)) {
			t.Fatalf("%d bytes were read, and the turn is over: %v", taken, conn.turnOver)
		}
	}
}

func acceptedConn(t *testing.T) *connlimit.Conn {
	bare, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := limited(bare)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	return l.Find(socket)
}

// Bug 153: a client that paused between its calls counted as busy, and so shortened the others' turns.
func TestAConnectionThatWaitsForItsClientNeverUsesUpATurn(t *testing.T) {
	limited := acceptedConn(t)
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		conn, call := afterPreface(true), http2Frame(frameHeaders, flagEndHeaders, 1, 6)
		conn.Conn, conn.limited = near, limited
		for calls := range 2000 {
			conn.debt.units = 0
			time.AfterFunc(idleRead, func() { _, _ = far.Write(call) })
			if _, err := conn.Read(make([]byte, len(call))); err != nil || conn.turnOver {
				t.Fatalf("after %d calls, the turn is over: %v; the error: %v", calls, conn.turnOver, err)
			}
		}
	})
}
