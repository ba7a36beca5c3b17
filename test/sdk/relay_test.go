package sdk_test

import (
	"bytes"
	"net"
	"sync"
	"testing"
)

// relay stands between a client and the gateways as a TCP load balancer would. It can
// withhold the bytes that go either way, and break its connections.
type relay struct {
	addr string

	mu      sync.Mutex // guards the fields below
	gateway string     // where new connections go
	conns   []net.Conn
	trigger [2][]byte    // by direction; see hold
	held    [2]bool      // by direction
	backlog [2][]segment // what has been withheld
}

type direction int

const (
	requests direction = iota
	replies
)

type segment struct {
	to   net.Conn
	data []byte
}

func newRelay(t *testing.T, gateway string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &relay{addr: listener.Addr().String(), gateway: gateway}
	t.Cleanup(func() {
		listener.Close()
		r.breakAndSwitch(gateway)
	})
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			r.connect(near)
		}
	}()
	return r
}

func (r *relay) connect(near net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	far, err := net.Dial("tcp", r.gateway)
	if err != nil {
		near.Close()
		return
	}
	r.conns = append(r.conns, near, far)
	go r.pump(near, far, requests)
	go r.pump(far, near, replies)
}

func (r *relay) pump(from, to net.Conn, d direction) {
	defer to.Close()
	for {
		data := make([]byte, 16<<10)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		r.mu.Lock()
		for way, text := range r.trigger {
			if d == requests && text != nil && bytes.Contains(data[:n], text) {
				r.trigger[way], r.held[way] = nil, true
			}
		}
		if r.held[d] {
			r.backlog[d] = append(r.backlog[d], segment{to, data[:n]})
		} else {
			to.Write(data[:n])
		}
		r.mu.Unlock()
	}
}

// hold withholds what goes one way, from the first request that contains some text.
func (r *relay) hold(d direction, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trigger[d] = []byte(text)
}

// withheld returns the bytes that are being held.
func (r *relay) withheld(d direction) (data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.backlog[d] {
		data = append(data, s.data...)
	}
	return data
}

// release delivers what was withheld.
func (r *relay) release(d direction) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.backlog[d] {
		s.to.Write(s.data)
	}
	r.held[d], r.backlog[d] = false, nil
}

// breakAndSwitch discards what was withheld, closes every connection, and sends new ones to a gateway.
func (r *relay) breakAndSwitch(gateway string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.gateway, r.conns, r.held, r.backlog = gateway, nil, [2]bool{}, [2][]segment{}
}

// deliver lets through the first n bytes that were withheld, and goes on holding the rest.
func (r *relay) deliver(d direction, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n > 0 {
		s := r.backlog[d][0]
		s.to.Write(s.data)
		n, r.backlog[d] = n-len(s.data), r.backlog[d][1:]
	}
}
