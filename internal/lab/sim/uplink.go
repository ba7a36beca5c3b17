package sim

import (
	"slices"
	"time"
)

// packetTime is how long one connection has an uplink before the next has its turn.
const packetTime = 2 * time.Millisecond

// uplink limits what one node sends. Its connections take turns, as TCP's roughly do, and each keeps its messages in order.
type uplink struct {
	rate  int // bytes a second, or zero for no limit
	sent  int // bytes so far
	flows []*flow
}

// flow is the messages that wait on one connection.
type flow struct {
	route
	messages []queuedMessage
}

type queuedMessage struct {
	left   time.Duration // of the uplink's time
	depart func()
}

// transmit calls depart once a message has passed through p's uplink.
func (p *process) transmit(r route, bytes int, depart func()) {
	u := &p.uplink
	u.sent += bytes
	if u.rate == 0 {
		depart()
		return
	}
	m := queuedMessage{time.Duration(bytes) * time.Second / time.Duration(u.rate), depart}
	if i := slices.IndexFunc(u.flows, func(f *flow) bool { return f.route == r }); i >= 0 {
		u.flows[i].messages = append(u.flows[i].messages, m)
		return
	}
	u.flows = append(u.flows, &flow{r, []queuedMessage{m}})
	if len(u.flows) == 1 {
		p.sendPacket()
	}
}

// sendPacket gives the first flow its turn, and then the others, until none is left.
func (p *process) sendPacket() {
	u := &p.uplink
	f, turn, whole := u.flows[0], time.Duration(0), 0
	for whole < len(f.messages) && turn < packetTime {
		part := min(f.messages[whole].left, packetTime-turn)
		turn += part
		f.messages[whole].left -= part
		if f.messages[whole].left == 0 {
			whole++
		}
	}
	p.after(turn, func() {
		for _, m := range f.messages[:whole] {
			m.depart()
		}
		f.messages, u.flows = f.messages[whole:], u.flows[1:]
		if len(f.messages) > 0 {
			u.flows = append(u.flows, f)
		}
		if len(u.flows) > 0 {
			p.sendPacket()
		}
	})
}

// queueDelay returns how long a lone packet would now wait.
func (u *uplink) queueDelay() time.Duration { return time.Duration(len(u.flows)) * packetTime }
