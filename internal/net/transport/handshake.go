package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

const (
	// connectLimit is under the kernel's one second between SYNs: after a
	// partition heals, a fresh attempt gets through before an old one would.
	connectLimit = 500 * time.Millisecond
	// coldLimit is for the Bulk lane's first attempt. Some networks take seconds to find
	// a path that is not in use, and a call that fails there is made good at great cost.
	coldLimit = 8 * time.Second
	// greetLimit bounds the handshake that follows.
	greetLimit = 2 * time.Second
	// maxGreeting holds an address and a cluster's name, or the reason for a refusal.
	maxGreeting = 1024
)

var (
	errRefused        = errors.New("handshake refused")
	errMalformedHello = errors.New("malformed hello")
)

// hello is the first frame from whoever dials. Its kind is the oldest version that the dialler accepts.
// The answer is a failure, or a reply whose kind is the newest version that both ends accept.
// The header and the fields of a hello must never change, though it may gain extensions.
type hello struct {
	route      // the dialler's address, and the lane
	cluster    string
	boot, dial uint64
	versions   compat.Range
}

func (h hello) frame() frame {
	var w codec.Writer
	w.Uint64(h.boot)
	w.Byte(byte(h.lane))
	w.Byte(byte(h.versions.Newest))
	w.Text(string(h.peer))
	w.Text(h.cluster)
	return frame{verb: verbHello, kind: Kind(h.versions.Oldest), call: h.dial, body: w.Buf}
}

// parseHello reads a hello, and returns the newest version that is both the dialler's and ours.
func parseHello(f frame, ours compat.Range) (hello, compat.Version, error) {
	oldest := compat.Version(f.kind)
	h := hello{dial: f.call, versions: compat.Range{Oldest: oldest, Newest: oldest}}
	if f.verb != verbHello {
		return hello{}, 0, errMalformedHello
	}
	if oldest > compat.Unversioned && oldest <= ours.Newest {
		r := codec.NewReader(f.body)
		h.boot, h.lane, h.versions.Newest = r.Uint64(), Lane(r.Byte()), compat.Version(r.Byte())
		h.peer, h.cluster = Addr(r.Text()), r.Text()
		r.TrailingExtensions(nil)
		if r.Finish() != nil || int(h.lane) >= len(lanes) {
			return hello{}, 0, errMalformedHello
		}
	}
	common, ok := ours.Common(h.versions)
	if !ok {
		return hello{}, 0, fmt.Errorf("protocol version %v is not this node's %v", h.versions, ours)
	}
	return h, common, nil
}

// RequireVersion refuses new connections to and from nodes that lack a version, once it is the cluster's active one.
// It must not be called concurrently with itself.
func (n *Network) RequireVersion(active compat.Version) {
	if accepted := n.versions.Load(); active > accepted.Oldest {
		n.versions.Store(&compat.Range{Oldest: active, Newest: accepted.Newest})
	}
}

// abruptConn closes without TLS's farewell, which can wait seconds for a paused peer.
type abruptConn struct{ *tls.Conn }

func (c abruptConn) Close() error { return c.NetConn().Close() }

// connect dials a route and introduces this node.
func (n *Network) connect(r route, limit time.Duration) (net.Conn, error) {
	if drop, _ := failpoint.Link("to", string(r.peer)); drop {
		return nil, failpoint.ErrInjected
	}
	socket, err := (&net.Dialer{Timeout: limit}).DialContext(n.ctx, "tcp", string(r.peer))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.ctx, greetLimit)
	defer cancel()
	if n.tls != nil {
		socket = abruptConn{tls.Client(socket, n.tls)}
	}
	err = within(ctx, socket, func() error {
		if err := writeOne(socket, hello{route{n.self, r.lane}, n.cluster, n.boot, n.dials.Add(1), *n.versions.Load()}.frame()); err != nil {
			return err
		}
		answer, err := readOne(socket)
		if err == nil && answer.verb != verbReply {
			err = fmt.Errorf("%w: %s", errRefused, answer.body)
		}
		return err
	})
	if err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// greet finds out who has dialled, and tells them whether they are welcome. It returns the connection, with any TLS.
func (n *Network) greet(limited *connlimit.Listener, socket net.Conn) (_ net.Conn, from hello, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, greetLimit)
	defer cancel()
	record := limited.Find(socket)
	err = within(ctx, socket, func() error {
		if n.tls != nil {
			secured, err := limited.Handshake(socket, n.tls)
			if err != nil {
				return err
			}
			socket = abruptConn{secured}
		}
		first, err := readOne(socket)
		if err != nil {
			return err
		}
		var common compat.Version
		from, common, err = parseHello(first, *n.versions.Load())
		if err == nil && from.cluster != n.cluster {
			err = errors.New("the node belongs to another cluster")
		}
		if err != nil {
			writeOne(socket, frame{verb: verbFail, body: []byte(err.Error())})
			return err
		}
		if drop, _ := failpoint.Link("from", string(from.peer)); drop {
			return failpoint.ErrInjected
		}
		record.Exempt()
		return writeOne(socket, frame{verb: verbReply, kind: Kind(common)})
	})
	return socket, from, err
}

// within runs exchange, and closes the socket under it if ctx ends first.
func within(ctx context.Context, socket net.Conn, exchange func() error) error {
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	err := exchange()
	if !stop() {
		return fmt.Errorf("handshake: %w", context.Cause(ctx))
	}
	return err
}

func writeOne(w io.Writer, f frame) error {
	b := f.appendTo(nil)
	seal(b)
	_, err := w.Write(b)
	return err
}

// readOne reads a frame and nothing beyond it, since a busy peer's first call may follow its welcome at once.
func readOne(r io.Reader) (frame, error) {
	header := make([]byte, headerSize)
	if _, err := io.ReadFull(r, header); err != nil {
		return frame{}, err
	}
	body := io.LimitReader(r, int64(wire.Uint32(header[4:])))
	return readFrame(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(header), body), maxGreeting), maxGreeting)
}
