package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// network is what faults have done to the links. It never duplicates a message.
type network struct {
	cuts    map[link]bool
	delays  map[link]time.Duration
	loss    float64
	jitter  time.Duration           // unless zero, messages overtake one another
	arrives map[route]time.Duration // when the last message on each route will
}

// link is one direction between two nodes.
type link struct{ from, to *process }

type route struct {
	link
	lane transport.Lane
}

// mend undoes every fault.
func (n *network) mend() {
	*n = network{cuts: map[link]bool{}, delays: map[link]time.Duration{}, arrives: map[route]time.Duration{}}
}

// isolate cuts or restores every link of p.
func (p *process) isolate(cut bool) {
	for _, other := range p.processes {
		p.cuts[link{p, other}], p.cuts[link{other, p}] = cut, cut
	}
}

// carry runs deliver in another process, unless the message is lost. A process
// that has restarted meanwhile gets it all the same.
func (p *process) carry(to *process, lane transport.Lane, deliver func()) {
	r := route{link{p, to}, lane}
	if p.cuts[r.link] || p.loss > 0 && p.chance(p.loss) {
		return
	}
	at := max(p.arrives[r], p.now+p.upTo(p.shape.latency)+p.delays[r.link])
	if p.arrives[r] = at; p.jitter > 0 {
		at += p.upTo(p.jitter)
	}
	p.after(at-p.now, func() { to.run(deliver) })
}

// send implements protocol.Send.
func (p *process) send(to transport.Addr, lane transport.Lane, kind transport.Kind, body []byte) {
	body, receiver := slices.Clone(body), p.process(to)
	p.record(body)
	p.transmit(route{link{p, receiver}, lane}, len(body), func() {
		p.carry(receiver, lane, func() { receiver.program.receive(p.addr, kind, body) })
	})
}

// record adds something that happened to the run's digest.
func (w *world) record(what []byte) {
	var at [8]byte
	binary.LittleEndian.PutUint64(at[:], uint64(w.now))
	_, _ = w.digest.Write(at[:]) // A hash cannot fail.
	_, _ = w.digest.Write(what)
}

func (w *world) decode(body []byte, m codec.Decoder) {
	if err := codec.Unmarshal(body, m); err != nil {
		w.fail("a %T does not decode: %v", m, err)
	}
}
