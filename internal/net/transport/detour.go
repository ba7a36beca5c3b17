package transport

import (
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
)

// The path between two machines can stop for a second while both of them, and all their
// other paths, carry on. A search gets round that by hedging. A gateway has only one
// leader to talk to, so what passes between those two is steered: numbered, kept until
// it is acknowledged, and sent through a third node while the direct path is silent.

// steerable counts the lanes that can be steered: Fast and Log.
const steerable = int(Log) + 1

// Steer is Send, but on the Fast and Log lanes it takes a detour if need be. As with Send,
// messages may be lost but are never repeated or reordered. The peer should steer its own
// messages to this node, since acknowledgements ride on them.
func (n *Network) Steer(to Addr, lane Lane, kind Kind, body []byte) {
	if to == n.self || int(lane) >= steerable {
		n.Send(to, lane, kind, body)
		return
	}
	p := n.partner(to)
	p.mu.Lock()
	defer p.mu.Unlock()
	s, now := &p.out[lane], n.elapsed()
	if s.turn(now) {
		n.metrics[lane].detours.Inc()
		p.repost(lane)
	}
	p.post(lane, s.add(now, kind, body))
	paths, scout := s.scout(now), frame{verb: verbScout, call: uint64(now)}
	switch paths {
	case scoutNone:
	case scoutInUse:
		p.transmit(s.via, lane, scout)
	case scoutAll:
		for _, relay := range (*n.relays.Load())() {
			if relay != n.self && relay != to {
				p.transmit(relay, lane, scout)
			}
		}
		fallthrough
	case scoutDirect:
		p.transmit("", lane, scout)
	}
}

// SetRelays names the few nodes through which a detour may go. The function must not block.
func (n *Network) SetRelays(relays func() []Addr) { n.relays.Store(&relays) }

func (n *Network) elapsed() time.Duration { return time.Since(n.started) + 1 }

// partner is a peer with which this node has exchanged steered messages.
type partner struct {
	network *Network
	addr    Addr
	// handling keeps a lane's messages in order, whichever connections bring them.
	// It is taken before mu.
	handling [steerable]sync.Mutex

	mu   sync.Mutex // guards the rest; taken before any conn's
	boot uint64     // the peer's, as last heard directly
	have [steerable]uint64
	out  [steerable]strand
}

func (n *Network) partner(addr Addr) *partner {
	p, ok := n.partners.Load(addr)
	if !ok {
		p, _ = n.partners.LoadOrStore(addr, &partner{network: n, addr: addr})
	}
	return p.(*partner)
}

func (p *partner) post(lane Lane, l letter) {
	p.transmit(p.out[lane].via, lane, frame{verb: verbLetter, call: l.number, kind: l.kind, body: l.body})
}

// repost sends what the peer may lack by a new path.
func (p *partner) repost(lane Lane) {
	for _, l := range p.out[lane].kept {
		p.post(lane, *l)
	}
}

// transmit sends a frame through a relay, or directly if via is empty.
func (p *partner) transmit(via Addr, lane Lane, f frame) {
	mark := postmark{from: p.network.boot, to: p.boot, have: p.have}
	switch {
	case via == "":
		via = p.addr
	case failpoint.Hit("detour") != nil:
		return
	default:
		mark.leg, mark.other = legOut, p.addr
		p.network.metrics[lane].detoured.Inc()
	}
	var room [postmarkSize]byte
	f.tail = mark.appendTo(room[:0])
	p.network.connTo(route{via, lane}).enqueue(f, nil)
}

// steered takes a letter, a scout or a receipt, for this node or to be passed on.
func (c *conn) steered(f frame) error {
	n := c.network
	body, mark, ok := cutPostmark(f.body)
	if !ok || int(c.lane) >= steerable {
		return errors.New("a malformed steered frame")
	}
	switch f.body = body; mark.leg {
	case legDirect:
		n.partner(c.peer).receive("", c.lane, f, mark)
	case legOut:
		to := mark.other
		mark.leg, mark.other = legIn, c.peer
		f.tail = mark.appendTo(nil)
		n.connTo(route{to, c.lane}).enqueue(f, nil)
	case legIn:
		n.partner(mark.other).receive(c.peer, c.lane, f, mark)
	}
	return nil
}

func (p *partner) receive(via Addr, lane Lane, f frame, mark postmark) {
	if f.verb == verbLetter {
		p.handling[lane].Lock()
		defer p.handling[lane].Unlock()
	}
	if p.note(via, lane, f, mark) {
		p.network.handle(f.kind, Request{From: p.addr, Body: f.body})
	}
}

// note acts on a frame, and reports whether it is a letter to be handled.
func (p *partner) note(via Addr, lane Lane, f frame, mark postmark) (fresh bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, now := p.network, p.network.elapsed()
	if via == "" && mark.from != p.boot {
		p.meet(now, mark.from)
	}
	// A node that has restarted cannot tell what it had before. So it takes only what
	// was meant for this start, or came directly from a peer that knew of no other.
	if mark.from != p.boot || mark.to != n.boot && (via != "" || mark.to != 0) {
		if via == "" && f.verb != verbReceipt {
			p.transmit("", lane, frame{verb: verbReceipt})
		}
		return false
	}
	if f.verb == verbReceipt && p.out[lane].answered(now, time.Duration(f.call), via, mark.have[lane]) {
		p.repost(lane)
	}
	for i := range p.out {
		p.out[i].acknowledge(now, mark.have[i])
	}
	if f.verb == verbScout {
		p.transmit(via, lane, frame{verb: verbReceipt, call: f.call})
	}
	if fresh = f.verb == verbLetter && f.call > p.have[lane]; fresh {
		p.have[lane] = f.call
	}
	return fresh
}

// meet begins again with a new start of the peer. What was sent before is never sent again.
func (p *partner) meet(now time.Duration, boot uint64) {
	p.boot, p.have = boot, [steerable]uint64{}
	for i := range p.out {
		s := &p.out[i]
		s.acknowledge(now, s.sent)
		s.via, s.winner, s.race = "", "", 0
	}
}
