package transport

// leg says how far a steered frame has got.
type leg uint8

const (
	legDirect leg = iota
	legOut        // to a relay
	legIn         // from a relay
)

// postmark ends the body of every steered frame. On the wire, little-endian:
//
//	other, from (8), to (8), have (8 for each lane), length of other (2), leg (1)
type postmark struct {
	other    Addr              // the end that is not on this leg, if there is one
	from, to uint64            // the starts of the two ends; to is 0 if it is not known
	have     [steerable]uint64 // the last letter that the sender has had on each lane
	leg      leg
}

// postmarkSize leaves out the address.
const postmarkSize = 16 + 8*steerable + 3

func (m postmark) appendTo(b []byte) []byte {
	b = wire.AppendUint64(wire.AppendUint64(append(b, m.other...), m.from), m.to)
	for _, number := range m.have {
		b = wire.AppendUint64(b, number)
	}
	return append(wire.AppendUint16(b, uint16(len(m.other))), byte(m.leg))
}

// cutPostmark parts a frame's body from its postmark.
func cutPostmark(b []byte) (body []byte, m postmark, ok bool) {
	if len(b) < postmarkSize {
		return nil, m, false
	}
	b, fixed := b[:len(b)-postmarkSize], b[len(b)-postmarkSize:]
	m.from, m.to, m.leg = wire.Uint64(fixed), wire.Uint64(fixed[8:]), leg(fixed[postmarkSize-1])
	for i := range m.have {
		m.have[i] = wire.Uint64(fixed[16+8*i:])
	}
	end := len(b) - int(wire.Uint16(fixed[postmarkSize-3:]))
	if end < 0 || m.leg > legIn {
		return nil, m, false
	}
	m.other = Addr(b[end:])
	return b[:end], m, true
}
