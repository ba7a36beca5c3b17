package fanout

import (
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Straggler is the node that an Exchange waited for longest: the one whose assignment was answered last, or never.
// If its backups answered for it, it is still the node that was first asked.
type Straggler struct {
	Node transport.Addr
	// Took runs from the asking until the last reply arrived, or until the exchange ended without it.
	Took time.Duration
	// Hedged says that its backups were asked too. Answered says that the last of the replies is its own.
	Hedged, Answered bool
}

// straggler describes a call that is over.
func (m *machine) straggler(end int64) Straggler {
	last := m.lastAnswered
	for i := range m.root.subs {
		if sub := &m.root.subs[i]; !sub.done {
			last = sub
		}
	}
	if last == nil {
		return Straggler{}
	}
	return Straggler{Node: last.Peer.Addr, Took: m.root.age(end), Hedged: last.backups != nil, Answered: last.answeredItself}
}
