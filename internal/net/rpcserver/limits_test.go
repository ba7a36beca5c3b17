package rpcserver

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

func inBubble(t *testing.T, name string, test func(*testing.T, *rawClient)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := newRawClient()
			c.start(t)
			test(t, c)
		})
	})
}

// Bug 71: calls were read for ever from a client that read no replies.
func TestReadingStopsWhileRepliesAreUnsent(t *testing.T) {
	for name, want := range map[string]struct {
		header    string
		elsewhere int64 // uncharged streams on other connections
		calls     int
	}{
		"a stranger":                {"stranger", 0, 1},
		"a token":                   {"token", 0, maxUncharged},
		"a token on a crowded port": {"token", maxUnchargedInAll, 1},
	} {
		inBubble(t, name, func(t *testing.T, c *rawClient) {
			c.uncharged.Add(want.elsewhere)
			defer c.uncharged.Add(-want.elsewhere)
			for range 1000 {
				c.open("Unknown", true, want.header, "")
			}
			c.send()
			time.Sleep(unreadTimeout / 2)
			if n := c.callsRead(); n != want.calls || c.uncharged.Load() != want.elsewhere+int64(n) {
				t.Fatalf("%d calls were read, and %d are counted in all", n, c.uncharged.Load())
			}
			c.discardReplies()
			time.Sleep(unreadTimeout / 4)
			if c.callsRead() != 1000 {
				t.Error("reading does not resume once the replies have been written")
			}
		})
	}
}

func TestPingsAreNotAnsweredFasterThanTheAnswersAreRead(t *testing.T) {
	inBubble(t, "pings", func(t *testing.T, c *rawClient) {
		for range 10_000 {
			c.WritePing(false, [8]byte{})
		}
		c.open("Echo", true)
		c.send()
		time.Sleep(2 * unreadTimeout)
		if _, err := c.ReadFrame(); c.callsRead() > 0 || err == nil {
			t.Errorf("%d calls were read behind the pings, and the connection gave %v", c.callsRead(), err)
		}
	})
}

// Bug 134: frames that reached no handler were read as fast as they came.
func TestFloodsOfFramesAreThrottled(t *testing.T) {
	for name, flood := range map[string]struct {
		header string
		frames func(*rawClient)
	}{
		"a stranger's settings":                  {"stranger", func(c *rawClient) { c.WriteSettings(make([]http2.Setting, 1000)...) }},
		"a stranger's data":                      {"stranger", func(c *rawClient) { c.WriteData(1, false, make([]byte, 6000)) }},
		"a token's window updates":               {"token", func(c *rawClient) { c.WriteWindowUpdate(0, 1) }},
		"a token's resets of no stream":          {"token", func(c *rawClient) { c.WriteRSTStream(1, http2.ErrCodeCancel) }},
		"a token's calls that are reset at once": {"token", func(c *rawClient) { c.WriteRSTStream(c.open("Echo", false), http2.ErrCodeCancel) }},
	} {
		for _, others := range []int64{0, 99} {
			inBubble(t, name, func(t *testing.T, c *rawClient) {
				c.discardReplies()
				c.throttled.anonymous.Store(others)
				c.throttled.authenticated.Store(others)
				c.open("Echo", true, flood.header, "")
				frames := 500
				if flood.header == "token" {
					frames += tokenAllowance
				}
				for range frames {
					flood.frames(c)
				}
				calls := int(c.open("Echo", true)+1) / 2
				c.send()
				time.Sleep(400 * unitTime * time.Duration(1+others))
				if c.callsRead() == calls {
					t.Errorf("beside %d others, the whole flood was read", others)
				}
				c.throttled.anonymous.Add(-others)
				c.throttled.authenticated.Add(-others)
				time.Sleep(10 * time.Second)
				if c.callsRead() != calls {
					t.Error("reading does not resume after the pause")
				}
			})
		}
	}
}

// Honest calls pay for themselves, so they do not depend on the rate that a flood uses up.
func TestServedCallsAreNeverThrottled(t *testing.T) {
	const calls = 5000
	inBubble(t, "no time passes", func(t *testing.T, c *rawClient) {
		c.discardReplies()
		for range calls {
			stream := c.open("Echo", false)
			c.WriteData(stream, false, make([]byte, PrefixBytes))
			c.WriteData(stream, true, nil)
			c.send()
			c.WriteWindowUpdate(stream, 1)
			c.WriteWindowUpdate(0, PrefixBytes)
			c.WritePing(false, [8]byte{})
			c.WriteRSTStream(stream, http2.ErrCodeNo)
		}
		first := c.stream + 2
		for range calls {
			c.open("Hang", true)
		}
		c.send()
		for stream := first; stream <= c.stream; stream += 2 { // The client cancels them all at once.
			c.WriteRSTStream(stream, http2.ErrCodeCancel)
		}
		c.send()
		if c.ended.Load() != 2*calls {
			t.Errorf("only %d calls have been read, and %d have ended", c.callsRead(), c.ended.Load())
		}
	})
}

// Bug 135: a call paid for itself as soon as its handler started, whatever became of it.
func TestFloodsOfCallsThatAreNotServedAreThrottled(t *testing.T) {
	for name, call := range map[string]func(*rawClient){
		"reset": func(c *rawClient) {
			stream := c.open("Echo", false)
			c.send()
			c.WriteRSTStream(stream, http2.ErrCodeCancel)
		},
		"unread": func(c *rawClient) {
			c.WriteData(c.open("Echo", false), true, make([]byte, freeDataBytes))
			c.send()
		},
		"with many headers": func(c *rawClient) {
			c.WriteData(c.open("Echo", false, slices.Repeat([]string{"a", ""}, 400)...), true, make([]byte, freeDataBytes))
			c.send()
		},
	} {
		for _, others := range []int{0, 999} {
			inBubble(t, name, func(t *testing.T, c *rawClient) {
				if name != "unread" {
					c.discardReplies()
				}
				c.throttled.authenticated.Store(int64(others))
				c.throttled.backlog.Add(maxBacklog)
				defer c.throttled.backlog.Add(-maxBacklog)
				most := max(leastTokenAllowance, tokenAllowance/(1+others))/callUnits + usualUnbegun + 2
				for sent := 0; c.callsRead() == sent && sent <= most; sent++ {
					call(c)
				}
				if c.callsRead() > most {
					t.Errorf("beside %d throttled connections, over %d calls were read", others, most)
				}
			})
		}
	}
}

// Bug 135: nothing counted a handler whose stream had been reset.
func TestHandlersOutsideAnyBudgetAreBounded(t *testing.T) {
	for method, want := range map[string]int{"Stuck": maxUncharged, "EchoLater": 2 * maxUncharged} {
		inBubble(t, method, func(t *testing.T, c *rawClient) {
			c.discardReplies()
			for sent := 0; c.callsRead() == sent && sent < 2*maxUncharged; sent++ {
				stream := c.open(method, true)
				c.send()
				c.WriteRSTStream(stream, http2.ErrCodeCancel)
			}
			if c.callsRead() != want {
				t.Errorf("%d calls were read", c.callsRead())
			}
		})
	}
}

// Bug 153: every call that had arrived on a connection was begun before any other connection was read. After the
// first fix, a client that paused between its calls counted as busy, and so shortened the others' turns.
func TestOnlyAConnectionThatNeverWaitsForItsClientTakesTurns(t *testing.T) {
	const calls = 100
	turnAfter := func(pause time.Duration) (left int) {
		limited := acceptedConn(t)
		synctest.Test(t, func(t *testing.T) {
			c := newRawClient()
			c.conn.limited = limited
			c.start(t)
			c.discardReplies()
			for range calls {
				time.Sleep(pause)
				c.open("Hang", true)
				c.send()
			}
		})
		for !limited.CountCall() {
			left++
		}
		return left
	}
	if busy, waiting := turnAfter(0), turnAfter(idleRead); waiting-busy < calls {
		t.Errorf("after %d calls, a busy connection has %d left in its turn, and one that waits has %d", calls, busy, waiting)
	}
}

// Bug 153: the reader must stop at the end of its turn, even if more calls have arrived.
func TestAConnectionIsNotReadBeyondItsTurn(t *testing.T) {
	const calls = 100
	limited := acceptedConn(t)
	finishTurn := func() (length int) {
		for !limited.CountCall() {
			length++
		}
		return length
	}
	finishTurn()
	for range finishTurn() - calls/2 {
		limited.CountCall()
	}
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient()
		c.conn.limited = limited
		c.start(t)
		for range calls {
			c.open("Hang", true)
		}
		c.send()
		if batch := cap(c.conn.arrived); c.callsRead() != calls || batch >= calls {
			t.Errorf("%d calls were read, in batches of up to %d", c.callsRead(), batch)
		}
	})
}

func acceptedConn(t *testing.T) *connlimit.Conn {
	bare, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := connlimit.Listen(bare, connlimit.Limits{Anonymous: 1, Authenticated: 1})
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

func TestOnlyAClientThatAnswersNoPingIsDropped(t *testing.T) {
	inBubble(t, "keep-alive", func(t *testing.T, c *rawClient) {
		c.open("Hang", true)
		c.send()
		pings := 0
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			if ping, ok := frame.(*http2.PingFrame); ok {
				pings++
				if pings <= 3 {
					c.WritePing(true, ping.Data)
					c.send()
				}
			}
		}
		synctest.Wait()
		if pings != 4 || c.ended.Load() != 1 {
			t.Errorf("the connection was closed after %d pings, and %d calls ended", pings, c.ended.Load())
		}
	})
}

func TestBreachesOfTheProtocolEndOnlyTheirStream(t *testing.T) {
	for name, breach := range map[string]func(*rawClient){
		"long headers":       func(c *rawClient) { c.open("Hang", true, slices.Repeat([]string{"a", ""}, 600)...) },
		"a capital letter":   func(c *rawClient) { c.open("Hang", true, "A", "") },
		"a second path":      func(c *rawClient) { c.open("Hang", true, ":path", "/t/Echo") },
		"data after the end": func(c *rawClient) { c.WriteData(c.open("Hang", true), false, nil) },
		"data beyond the window": func(c *rawClient) {
			stream := c.open("Hang", false)
			for range 4 {
				c.WriteData(stream, false, make([]byte, frameBytes))
			}
		},
	} {
		inBubble(t, name, func(t *testing.T, c *rawClient) {
			breach(c)
			c.open("Echo", true)
			c.send()
			for reset, answered := false, false; !reset || !answered; {
				frame, err := c.ReadFrame()
				if err != nil {
					t.Fatalf("reset: %t; the next call was answered: %t; %v", reset, answered, err)
				}
				header := frame.Header()
				reset = reset || header.StreamID == 1 && header.Type == http2.FrameRSTStream
				answered = answered || header.StreamID == 3 && header.Type == http2.FrameData
			}
		})
	}
}

// Whatever a client sends, the server must not panic, and must free everything once the client has gone.
func FuzzFrames(f *testing.F) {
	seed := newRawClient()
	seed.script.Reset()
	seed.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	seed.WriteDataPadded(seed.open("Echo", false, "grpc-timeout", "1S"), true, []byte{0, 0, 0, 0, 1, 7}, []byte{0})
	seed.WriteWindowUpdate(1, 1)
	seed.WriteRSTStream(seed.open("Hang", true), http2.ErrCodeCancel)
	seed.WritePing(true, drainPing)
	seed.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100}, http2.Setting{ID: http2.SettingHeaderTableSize})
	f.Add(seed.script.Bytes(), uint8(3))
	f.Add(seed.script.Bytes(), uint8(255))
	f.Fuzz(func(t *testing.T, script []byte, piece uint8) {
		synctest.Test(t, func(t *testing.T) {
			c := newRawClient()
			c.start(t)
			c.discardReplies()
			c.send()
			for bytes := range slices.Chunk(script, 1+int(piece)) {
				c.socket.Write(bytes)
				synctest.Wait()
			}
		})
	})
}

// Bug 700.
func TestBytesAfterARequestAreNotKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient()
		c.start(t)
		c.discardReplies()
		id := c.open("Hang", false)
		c.WriteData(id, false, make([]byte, 1000))
		c.send()
		stream := c.conn.streams[id]
		stream.DoneReading()
		c.WriteData(id, false, make([]byte, 1000))
		c.send()
		if stream.input != nil {
			t.Errorf("the call holds %d bytes that it will never read", len(*stream.input))
		}
	})
}
