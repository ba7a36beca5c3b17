package milvus

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func http2Frame(kind, flags byte, stream uint32, size int) []byte {
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(size)<<8|uint32(kind)), flags)
	return append(binary.BigEndian.AppendUint32(frame, stream), make([]byte, size)...)
}

// endlessCalls is a client that sends calls as fast as they are read. Writes to it take no time.
type endlessCalls struct {
	net.Conn
	unread []byte
	calls  uint32
}

func (c *endlessCalls) Read(p []byte) (int, error) {
	for ; len(c.unread) < len(p); c.calls++ {
		c.unread = append(c.unread, http2Frame(frameHeaders, flagEndStream, 2*c.calls+1, 3)...)
		c.unread = append(c.unread, http2Frame(frameContinuation, flagEndHeaders, 2*c.calls+1, 3)...)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (*endlessCalls) Write(p []byte) (int, error) { return len(p), nil }
func (*endlessCalls) Close() error                { return nil }

// Bug 71: calls were read for ever from a client that read no replies.
func TestReadingStopsWhileRepliesAreUnsent(t *testing.T) {
	const readBytes = 1000
	for _, c := range []struct {
		name          string
		authenticated bool
		elsewhere     int64 // uncharged streams on other connections
		calls         int
	}{
		{"a stranger", false, 0, 1},
		{"a token", true, 0, maxUncharged},
		{"a token on a crowded port", true, maxUnchargedInAll, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			var inAll atomic.Int64
			inAll.Store(c.elsewhere)
			conn := newMeteredConn(&endlessCalls{unread: make([]byte, 24)}, &inAll, new(throttledConns))
			conn.authenticated.Store(c.authenticated)
			mayRead := func() bool { return !conn.full() }
			for i := 0; mayRead() && i < 1000; i++ {
				conn.Read(make([]byte, readBytes))
			}
			if n := len(conn.open); n != c.calls || inAll.Load() != c.elsewhere+int64(n) {
				t.Fatalf("%d calls were read, and %d are counted in all", n, inAll.Load())
			}
			for stream := range conn.open {
				conn.Write(http2Frame(frameHeaders, flagEndStream|flagEndHeaders, stream, 5))
			}
			if !mayRead() {
				t.Error("reading does not resume once the replies have been written")
			}
			conn.Read(make([]byte, readBytes))
			conn.Close()
			if inAll.Load() != c.elsewhere {
				t.Errorf("a closed connection still counts for %d streams", inAll.Load()-c.elsewhere)
			}
		})
	}
}

// hangingList is a gateway whose List waits for its caller to leave.
type hangingList struct {
	*stub
	meter atomic.Pointer[meteredConn]
}

func (g *hangingList) List(ctx context.Context) ([]*catalog.Collection, error) {
	g.meter.Store(ctx.Value(grpcCallKey{}).(*grpcCall).reply.meter)
	<-ctx.Done()
	return nil, ctx.Err()
}

// A stream that stayed in the count after its end would, in time, hold up an honest connection.
func TestEveryWayOfEndingACallClosesItsStream(t *testing.T) {
	stub, _ := newStub(t)
	g := &hangingList{stub: stub}
	conn := dial(t, g)
	client := milvuspb.NewMilvusServiceClient(conn)
	var calls sync.WaitGroup
	cancelled, cancel := context.WithCancel(t.Context())
	for range 200 {
		calls.Go(func() { client.ShowCollections(cancelled, &milvuspb.ShowCollectionsRequest{}) })
		calls.Go(func() { client.GetVersion(t.Context(), &milvuspb.GetVersionRequest{}) })
		calls.Go(func() {
			conn.Invoke(t.Context(), "/no/such", &milvuspb.GetVersionRequest{}, &milvuspb.GetVersionResponse{})
		})
		calls.Go(func() {
			ctx, stop := context.WithTimeout(t.Context(), 20*time.Millisecond)
			defer stop()
			client.ShowCollections(ctx, &milvuspb.ShowCollectionsRequest{})
		})
	}
	eventually(t, "a call arrives", func() bool { return g.meter.Load() != nil })
	cancel()
	calls.Wait()
	eventually(t, "every stream is closed", func() bool {
		m := g.meter.Load()
		m.mu.Lock()
		defer m.mu.Unlock()
		return len(m.open) == 0 && m.charged == 0 && m.unchargedInAll.Load() == 0
	})
}
