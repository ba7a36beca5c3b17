package shardclient

import (
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// insertWindow bounds the bytes of inserts that await a shard's answer. It is half of what the
// link can queue, so inserts cannot crowd deletes out of the link, or keep the gateway busy
// sending what the leader must refuse. Small deletes have no window.
const insertWindow = 32 << 20

// window holds back one class of writes to a shard while too many are unanswered.
type window struct {
	bytes   int
	blocked []*part // oldest first
}

// window returns the window in which the part's attempts count, or nil for a small delete. Large
// inserts have their own, since a single one would otherwise stop all the small ones. So do large deletes.
func (p *part) window() *window {
	switch {
	case p.largeDelete():
		return &p.link.largeDeletes
	case p.Write.Rows.Len() == 0:
		return nil
	case p.size >= protocol.LargeMessage:
		return &p.link.largeInserts
	}
	return &p.link.smallInserts
}

// largeDelete reports whether the part has only keys, and too many for the fast lane.
func (p *part) largeDelete() bool { return p.Write.Rows.Len() == 0 && p.size > maxUrgentBytes }

// enterWindow reports whether the part may be sent now. If not, it is queued again when
// another part leaves the window.
func (p *part) enterWindow() bool {
	w := p.window()
	if w == nil || p.inWindow {
		return true
	}
	if w.bytes >= insertWindow {
		w.blocked = append(w.blocked, p)
		p.busy = true
		p.call.stall()
		return false
	}
	w.bytes += p.size
	p.inWindow = true
	return true
}

func (p *part) leaveWindow() {
	if !p.inWindow {
		return
	}
	w := p.window()
	w.bytes -= p.size
	p.inWindow = false
	if len(w.blocked) > 0 && w.bytes < insertWindow {
		p.link.queued, w.blocked = append(w.blocked, p.link.queued...), nil
	}
}

// sendAttempts sends req with the attempts, whose writes have the given size in all. If they are
// too many for the fast lane, deletes have the first claim on it, and the rest go one by one.
func (m *Machine) sendAttempts(l *link, req *protocol.Request, attempts []protocol.Attempt, size int) {
	if size <= maxUrgentBytes {
		req.Attempts = attempts
		m.post(l.leader, transport.Fast, req)
		return
	}
	var deletes, inserts []protocol.Attempt
	room := maxUrgentBytes
	for _, a := range attempts {
		switch {
		case a.Write.Rows.Len() > 0:
			inserts = append(inserts, a)
		case a.Size() > room:
			deletes = append(deletes, a)
		default:
			req.Attempts = append(req.Attempts, a)
			room -= a.Size()
		}
	}
	m.post(l.leader, transport.Fast, req)
	for _, a := range append(deletes, inserts...) {
		single := &protocol.Request{Shard: l.id, Holder: m.holder, LogEpoch: l.logEpoch, Have: req.Have, Attempts: []protocol.Attempt{a}}
		size := a.Size()
		if size >= protocol.LargeMessage {
			m.sendLarge(l.leader, protocol.KindRequest, func() []byte { return protocol.MarshalLarge(single, size) })
		} else {
			m.post(l.leader, transport.Log, single)
		}
	}
}
