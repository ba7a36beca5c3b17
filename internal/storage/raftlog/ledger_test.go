package raftlog

import (
	"bytes"
	"encoding/binary"
)

// ledger is the one history that every replica must agree with.
type ledger struct {
	entries  []record // by index
	proposed map[position][]byte
	leaders  map[uint64]*Replica // by term
}

type record struct {
	Entry
	state uint64 // a digest of the data so far
}

func newLedger() ledger {
	return ledger{entries: make([]record, origin.index+1), proposed: map[position][]byte{}, leaders: map[uint64]*Replica{}}
}

func (l *ledger) last() uint64           { return uint64(len(l.entries) - 1) }
func (l *ledger) at(index uint64) record { return l.entries[index] }

// read asks a node for a confirmed index.
func (c *cluster) read(n *node) {
	c.tell(n, n.Replica, func() {
		if token := c.rand.Uint64(); n.ReadIndex(token) == nil {
			n.reads[token] = c.ledger.last()
		}
	})
}

// check applies a Ready, and holds it to the package's promises.
func (c *cluster) check(n *node, out Ready) {
	if s := out.Snapshot; s != nil {
		n.index, n.state = s.Index, 0
		if len(s.Data) > 0 {
			n.state = binary.LittleEndian.Uint64(s.Data)
		}
		if n.index > c.ledger.last() || n.state != c.ledger.at(n.index).state {
			c.fail("%s restored a false snapshot at %d", n.addr, n.index)
		}
	}
	for _, e := range out.Committed {
		c.checkEntry(n, e)
	}
	for _, read := range out.Reads {
		if owed, asked := n.reads[read.Token]; !asked || read.Index < owed || read.Index > n.index {
			c.fail("%s confirmed a read at %d; %d had committed, and it has applied %d", n.addr, read.Index, owed, n.index)
		}
		delete(n.reads, read.Token)
	}
	s := n.Status()
	if s.Phase == Serving && n.index < n.owed {
		c.fail("%s serves at %d, but %d had committed when it started", n.addr, n.index, n.owed)
	}
	if s.Leading {
		if other := c.ledger.leaders[s.Term]; other != nil && other != n.Replica {
			c.fail("term %d has had two leaders", s.Term)
		}
		c.ledger.leaders[s.Term] = n.Replica
	}
}

func (c *cluster) checkEntry(n *node, e Entry) {
	l := &c.ledger
	if n.index++; e.Index != n.index {
		c.fail("%s applied %d in place of %d", n.addr, e.Index, n.index)
	}
	n.state = digest(n.state, e.Data)
	if e.Index > l.last() {
		l.entries = append(l.entries, record{e, n.state})
	}
	if first := l.at(e.Index); first.Term != e.Term || first.state != n.state {
		c.fail("%s applied %v, but %v had committed", n.addr, e, first.Entry)
	}
	if proposed := l.proposed[position{e.Term, e.Index}]; !bytes.Equal(proposed, e.Data) {
		c.fail("%s applied %v, where %v was proposed", n.addr, e, proposed)
	}
}
