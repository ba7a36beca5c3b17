package milvus

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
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
		conn.charge()
	}
	for i := range uint32(calls) {
		stream := 2*i + 1
		begin(stream)
		send(http2Frame(frameData, 0, stream, 20), http2Frame(frameData, flagEndStream, stream, 0))
		conn.Write(append(http2Frame(frameData, 0, stream, 20), http2Frame(frameHeaders, flagEndStream|flagEndHeaders, stream, 5)...))
		conn.discharge()
		send(http2Frame(frameWindowUpdate, 0, stream, 4), http2Frame(frameWindowUpdate, 0, 0, 4), http2Frame(framePing, 0, 0, 8), http2Frame(frameReset, 0, stream, 4))
	}
	for i := range uint32(calls) {
		begin(2*(calls+i) + 1)
	}
	for i := range uint32(calls) { // The client cancels them all at once.
		send(http2Frame(frameReset, 0, 2*(calls+i)+1, 4))
	}
}
