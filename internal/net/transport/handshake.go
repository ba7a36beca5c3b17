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
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

const (
	// Version covers the frames and every message in them. It is the kind of a
	// hello frame, whose header must never change.
	Version = 33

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

var errRefused = errors.New("handshake refused")

// hello is the first frame from whoever dials. The answer is a reply or a failure.
type hello struct {
	route      // the dialler's address, and the lane
	cluster    string
	boot, dial uint64
}

func (h hello) frame() frame {
	body := append(wire.AppendUint64(nil, h.boot), byte(h.lane))
	return frame{verb: verbHello, kind: Version, call: h.dial, body: fmt.Appendf(body, "%s %s", h.peer, h.cluster)}
}

func parseHello(f frame) (hello, error) {
	if f.verb == verbHello && f.kind != Version {
		return hello{}, fmt.Errorf("protocol version %d is not this node's %d", f.kind, Version)
	}
	if f.verb != verbHello || len(f.body) < 9 || int(f.body[8]) >= len(lanes) {
		return hello{}, errors.New("malformed hello")
	}
	peer, cluster, _ := strings.Cut(string(f.body[9:]), " ")
	return hello{route{Addr(peer), Lane(f.body[8])}, cluster, wire.Uint64(f.body), f.call}, nil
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
		if err := writeOne(socket, hello{route{n.self, r.lane}, n.cluster, n.boot, n.dials.Add(1)}.frame()); err != nil {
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
		if from, err = parseHello(first); err == nil && from.cluster != n.cluster {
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
		return writeOne(socket, frame{verb: verbReply})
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
