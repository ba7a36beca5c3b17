package rpcserver

import (
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
)

const echoBytes = 1024

// echo sends a call whose reply has echoBytes, and returns its stream.
func (c *rawClient) echo(method string) uint32 {
	message := make([]byte, echoBytes)
	binary.BigEndian.PutUint32(message[1:], echoBytes-PrefixBytes)
	stream := c.open(method, false)
	c.WriteData(stream, true, message)
	c.send()
	return stream
}

// watchEndings reads every frame. The result lists, in order, the streams that have ended and those that have been reset.
func (c *rawClient) watchEndings() (endings func() (ended, reset []uint32)) {
	last := make(chan http2.FrameHeader, 1<<16)
	go func() {
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			h := frame.Header()
			if h.Type == http2.FrameRSTStream || h.Type == http2.FrameHeaders && h.Flags.Has(http2.FlagHeadersEndStream) {
				last <- h
			}
		}
	}()
	return func() (ended, reset []uint32) {
		synctest.Wait()
		for len(last) > 0 {
			if h := <-last; h.Type == http2.FrameRSTStream {
				reset = append(reset, h.StreamID)
			} else {
				ended = append(ended, h.StreamID)
			}
		}
		return ended, reset
	}
}

// Bug 1440: the update of the window lay behind the client's requests, which were no longer read.
func TestRepliesThatAwaitTheWindowDoNotSlowReading(t *testing.T) {
	const calls = 2 * maxBacklog
	inBubble(t, "no time passes", func(t *testing.T, c *rawClient) {
		endings := c.watchEndings()
		for sent := range calls {
			c.echo("Echo")
			if c.callsRead() == sent {
				t.Fatalf("only %d calls were read", sent)
			}
		}
		endings()
		urgent := c.echo("EchoFirst")
		c.WriteWindowUpdate(0, echoBytes)
		c.send()
		if ended, _ := endings(); !slices.Equal(ended, []uint32{urgent}) {
			t.Errorf("room for the urgent reply of stream %d ended the streams %v", urgent, ended)
		}
		c.WriteWindowUpdate(0, calls*echoBytes)
		c.send()
		if !c.idle() {
			t.Errorf("%d replies are unsent", c.unsent.Load())
		}
	})
}

// Bug 1440: evicting a reply closed its connection, and so failed the client's takedowns.
func TestDiscardedRepliesLeaveTheOthersAndNoMemory(t *testing.T) {
	const calls = 1000
	inBubble(t, "all but the last", func(t *testing.T, c *rawClient) {
		endings := c.watchEndings()
		for range calls {
			c.echo("Echo")
		}
		answered, _ := endings()
		for id := uint32(2*len(answered) + 1); id < c.stream; id += 2 {
			c.conn.streams[id].Discard()
			synctest.Wait()
		}
		if _, reset := endings(); len(answered)+len(reset) != calls-1 || c.unsent.Load() != 1 || len(c.conn.sending) > 2 {
			t.Errorf("%d were answered and %d reset; %d are unsent, and %d listed", len(answered), len(reset), c.unsent.Load(), len(c.conn.sending))
		}
		c.WriteWindowUpdate(0, echoBytes)
		c.send()
		if ended, _ := endings(); !slices.Equal(ended, []uint32{c.stream}) {
			t.Errorf("the streams %v ended", ended)
		}
	})
}
