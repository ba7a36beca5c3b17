package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"time"

	"github.com/parcelbright/tidewater/internal/wait"
)

// A meeting joins the parts of a benchmark. They all run the same steps, and at
// each step that needs the others they pool what they know, through part 0. So
// they need no shared folder or clock, and all end with the same report.
type meeting struct {
	Part
	// lines go from part 0 to each of the others, in order, or from another to part 0.
	lines []*line
}

type line struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

func newLine(c net.Conn) *line { return &line{c, gob.NewEncoder(c), gob.NewDecoder(c)} }

// meet waits until all the parts have started.
func meet(ctx context.Context, p Part) (*meeting, error) {
	m := &meeting{Part: p}
	if p.Count == 1 {
		return m, nil
	}
	join := m.call
	if p.first() {
		join = m.host
	}
	if err := join(ctx); err != nil {
		m.close()
		return nil, fmt.Errorf("meeting the other parts at %s: %w", p.Meet, err)
	}
	return m, nil
}

func (m *meeting) host(ctx context.Context) error {
	_, port, _ := net.SplitHostPort(m.Meet) // the others could not call a malformed one either
	listener, err := net.Listen("tcp", ":"+port)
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
		l, caller := newLine(c), Part{}
		if err := l.Decode(&caller); err != nil || caller.Count != m.Count || caller.first() || m.lines[caller.Index-1] != nil {
			c.Close()
			return fmt.Errorf("%v called as part %d of %d, which is not wanted", c.RemoteAddr(), caller.Index, caller.Count)
		}
		m.lines[caller.Index-1] = l
	}
	return nil
}

func (m *meeting) call(ctx context.Context) error {
	for {
		c, err := new(net.Dialer).DialContext(ctx, "tcp", m.Meet)
		if err == nil {
			m.lines = []*line{newLine(c)}
			return m.lines[0].Encode(m.Part)
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// close leaves the meeting, which ends it for all the parts.
func (m *meeting) close() {
	for _, l := range m.lines {
		if l != nil {
			l.Close()
		}
	}
}

// pool waits until every part has brought its value, and returns them in order.
func pool[T any](ctx context.Context, m *meeting, own T) ([]T, error) {
	if m.Count == 1 {
		return []T{own}, ctx.Err()
	}
	defer context.AfterFunc(ctx, m.close)()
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
		m.close()
		return nil, fmt.Errorf("another part has stopped: %w", err)
	}
	return values, nil
}

func (m *meeting) swap(own []byte) (all [][]byte, err error) {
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

// wait returns once every part has called it.
func (m *meeting) wait(ctx context.Context) error {
	_, err := pool(ctx, m, true)
	return err
}

// byFirst has part 0 take a step, while the others wait for it.
func (m *meeting) byFirst(ctx context.Context, step func(context.Context) error) error {
	if m.first() {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return m.wait(ctx)
}

// start returns a moment that all the parts share, and by how much their ideas
// of it can differ. There was an instant when all were inside the second wait,
// so none left it later than another by more than the longest stay.
func (m *meeting) start(ctx context.Context) (began time.Time, skew time.Duration, err error) {
	if err := m.wait(ctx); err != nil {
		return began, 0, err
	}
	entered := time.Now()
	if err := m.wait(ctx); err != nil {
		return began, 0, err
	}
	began = time.Now()
	stays, err := pool(ctx, m, began.Sub(entered))
	for _, stay := range stays {
		skew = max(skew, stay)
	}
	return began, skew, err
}
