// Package rendezvous joins the parts of a benchmark or a check that runs on several
// machines. They need no shared folder or clock.
//
// Invariant: every part takes the same steps in the same order, and none leaves a
// step before all have entered it.
package rendezvous

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Seat is one part's place. The zero Seat is a part that works alone.
type Seat struct {
	Index, Count int
	// Meet is the host and port where part 0 listens for the others.
	Meet string
}

func (s Seat) first() bool { return s.Index == 0 }

// callEvery is how often a part tries to reach part 0.
const callEvery = 200 * time.Millisecond

// Meeting is one part's connection to the others, all through part 0. Its
// methods must be called one at a time.
type Meeting struct {
	Seat
	// lines go from part 0 to each of the others, in order, or from another to part 0.
	lines []*line
}

type line struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

func newLine(c net.Conn) *line { return &line{c, gob.NewEncoder(c), gob.NewDecoder(c)} }

// Alone returns the meeting of a single part.
func Alone() *Meeting { return &Meeting{Seat: Seat{Count: 1}} }

// Network carries a meeting. Tests on a fake clock use one in memory.
type Network struct {
	Listen func(ctx context.Context, network, address string) (net.Listener, error)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
}

var tcp = Network{new(net.ListenConfig).Listen, new(net.Dialer).DialContext}

// Open waits until all the parts have started, and joins them over TCP.
func Open(ctx context.Context, p Seat) (*Meeting, error) {
	return tcp.Open(ctx, p)
}

// Open waits until all the parts have started.
func (n Network) Open(ctx context.Context, p Seat) (*Meeting, error) {
	if p.Count = max(p.Count, 1); p.Index < 0 || p.Index >= p.Count {
		return nil, fmt.Errorf("there is no part %d of %d: they count from 0", p.Index, p.Count)
	}
	if p.Count > 1 && p.Meet == "" {
		return nil, fmt.Errorf("%d parts need an address at which to meet", p.Count)
	}
	m := &Meeting{Seat: p}
	if p.Count == 1 {
		return m, nil
	}
	join := m.call
	if p.first() {
		join = m.host
	}
	if err := join(ctx, n); err != nil {
		m.Close()
		return nil, fmt.Errorf("meeting the other parts at %s: %w", p.Meet, err)
	}
	return m, nil
}

func (m *Meeting) host(ctx context.Context, n Network) error {
	_, port, _ := net.SplitHostPort(m.Meet) // the others could not call a malformed one either
	listener, err := n.Listen(ctx, "tcp", ":"+port)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	m.lines = make([]*line, m.Count-1)
	for range m.lines {
		c, err := listener.Accept()
		if err != nil {
			return err
		}
		l, caller := newLine(c), Seat{}
		if err := l.Decode(&caller); err != nil || !m.awaits(caller) {
			c.Close()
			return fmt.Errorf("%v called as part %d of %d, which is not wanted", c.RemoteAddr(), caller.Index, caller.Count)
		}
		m.lines[caller.Index-1] = l
	}
	return nil
}

// awaits reports whether a seat is one of the others, and still empty.
func (m *Meeting) awaits(s Seat) bool {
	return s.Count == m.Count && s.Index > 0 && s.Index < m.Count && m.lines[s.Index-1] == nil
}

func (m *Meeting) call(ctx context.Context, n Network) error {
	for {
		c, err := n.Dial(ctx, "tcp", m.Meet)
		if err == nil {
			m.lines = []*line{newLine(c)}
			return m.lines[0].Encode(m.Seat)
		}
		if wait.Sleep(ctx, callEvery) != nil {
			return err
		}
	}
}

// Close leaves the meeting, which ends it for all the parts.
func (m *Meeting) Close() {
	for _, l := range m.lines {
		if l != nil {
			l.Close()
		}
	}
}

// Pool waits until every part has brought its value, and returns them in order.
func Pool[T any](ctx context.Context, m *Meeting, own T) ([]T, error) {
	if m.Count == 1 {
		return []T{own}, ctx.Err()
	}
	defer context.AfterFunc(ctx, m.Close)()
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(own); err != nil {
		return nil, err
	}
	all, err := m.swap(encoded.Bytes())
	values := make([]T, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		err = gob.NewDecoder(bytes.NewReader(all[i])).Decode(&values[i])
	}
	if err != nil {
		m.Close()
		return nil, fmt.Errorf("another part has stopped: %w", err)
	}
	return values, nil
}

func (m *Meeting) swap(own []byte) (all [][]byte, err error) {
	if !m.first() {
		if err := m.lines[0].Encode(own); err != nil {
			return nil, err
		}
		err = m.lines[0].Decode(&all)
		return all, err
	}
	all = make([][]byte, m.Count)
	all[0] = own
	for i, l := range m.lines {
		if err := l.Decode(&all[i+1]); err != nil {
			return nil, err
		}
	}
	for _, l := range m.lines {
		if err := l.Encode(all); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// Wait returns once every part has called it.
func (m *Meeting) Wait(ctx context.Context) error {
	_, err := Pool(ctx, m, true)
	return err
}

// ByFirst has part 0 take a step, while the others wait for it.
func (m *Meeting) ByFirst(ctx context.Context, step func(context.Context) error) error {
	if m.first() {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return m.Wait(ctx)
}

// Start returns a moment that all the parts share, and by how much their ideas
// of it can differ. There was an instant when all were inside the second wait,
// so none left it later than another by more than the longest stay.
func (m *Meeting) Start(ctx context.Context) (began time.Time, skew time.Duration, err error) {
	if err := m.Wait(ctx); err != nil {
		return began, 0, err
	}
	entered := time.Now()
	if err := m.Wait(ctx); err != nil {
		return began, 0, err
	}
	began = time.Now()
	stays, err := Pool(ctx, m, began.Sub(entered))
	for _, stay := range stays {
		skew = max(skew, stay)
	}
	return began, skew, err
}
