package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// maxPieceBytes ends a piece of a replication stream, though one large write may exceed it.
	maxPieceBytes = 1 << 20
	// replicationWindow is how much may be sent ahead of a gateway's acknowledgements. It
	// is all that a slow gateway costs: the rest is read from the segment when due.
	// A large piece fills it, so no later piece can overtake one.
	replicationWindow = protocol.LargeMessage
	// rewindAfter is how long a gateway may go on reporting no progress before
	// what it lacks is taken to be lost.
	rewindAfter = 300 * time.Millisecond
	// maxBlindResend is the most that is sent again on that evidence alone. More may just be queued on a full
	// link, which a second copy would keep full. The gateway is sent an empty piece instead, and reports any gap before it.
	maxBlindResend = 32 << 10
)

// replication is how far one gateway has got.
type replication struct {
	have, sent hlc.Timestamp
	flying     []piece // sent and not acknowledged
	flyingSize int
	progressed time.Duration // when have last rose, or flying stopped being empty
	started    time.Duration // when it began, or was last rewound
	gapClosed  bool          // it has been rewound for a gap since have last rose
	doubted    bool          // an empty piece is due; see maxBlindResend
}

// piece describes one message of a replication stream.
type piece struct {
	after, through hlc.Timestamp
	size           int
}

func (f *replication) acknowledge(now Now, have hlc.Timestamp) {
	if have > f.have {
		f.have, f.sent, f.progressed, f.gapClosed = have, max(f.sent, have), now.Elapsed, false
	}
	n := 0
	for ; n < len(f.flying) && f.flying[n].through <= f.have; n++ {
		f.flyingSize -= f.flying[n].size
	}
	f.flying = slices.Delete(f.flying, 0, n)
	if len(f.flying) == 0 || now.Elapsed <= f.progressed+rewindAfter+protocol.TransferTime(f.flying[0].size) {
		return
	}
	// An empty piece would overtake a large one.
	if f.flyingSize <= maxBlindResend || slices.ContainsFunc(f.flying, func(p piece) bool { return p.size >= protocol.LargeMessage }) {
		f.rewind(now)
		return
	}
	f.doubted, f.gapClosed, f.progressed, f.started = true, false, now.Elapsed, now.Elapsed
}

// closeGap resends at once what a gateway has found to be missing after have, as TCP's fast retransmit does.
// A gateway that waited for rewindAfter would lose its lease first, and its bounded queries would wait too.
// Every piece that was in flight reports the same gap, so only the first report counts.
func (f *replication) closeGap(now Now, have hlc.Timestamp) {
	if have == f.have && !f.gapClosed {
		f.rewind(now)
		f.gapClosed = true
	}
}

func (f *replication) rewind(now Now) {
	*f = replication{have: f.have, sent: f.have, started: now.Elapsed}
}

// replicate sends each gateway what it lacks. Those that keep up all lack the same
// piece, which is encoded once.
func (l *leader) replicate(now Now) {
	var last piece
	var body []byte
	var encode func() []byte // in place of body, for a large piece
	for _, g := range l.gateways {
		if g.doubted {
			g.doubted = false
			l.post(g.addr, protocol.KindFeed, &protocol.Feed{Shard: l.ID, After: g.sent, Through: g.sent, LogEpoch: l.Log.Status().Epoch})
		}
	}
	for _, g := range l.gateways {
		for g.addr != "" && g.standing != gone && g.sent < l.newest && g.flyingSize < replicationWindow {
			if last.size == 0 || last.after != g.sent {
				m, size := l.nextPiece(g.sent)
				if size >= protocol.LargeMessage {
					encode = sync.OnceValue(func() []byte { return protocol.MarshalLarge(m, size) })
				} else {
					body, encode = l.scratch.Marshal(m), nil
					size = len(body)
				}
				last = piece{g.sent, m.Through, size}
			}
			if encode == nil {
				l.Send(g.addr, transport.Log, protocol.KindFeed, body)
			} else if g.flyingSize < maxPieceBytes {
				l.SendLarge(g.addr, protocol.KindFeed, encode)
			} else {
				break // It would overtake the pieces that are in flight, and the gateway would drop it.
			}
			if len(g.flying) == 0 {
				g.progressed = now.Elapsed
			}
			g.sent, g.flying, g.flyingSize = last.through, append(g.flying, last), g.flyingSize+last.size
		}
	}
}

// nextPiece returns the piece of the replication stream that follows after, and the size of its writes.
// A large write begins a piece, so that the deletes before it do not wait for it.
func (l *leader) nextPiece(after hlc.Timestamp) (*protocol.Feed, int) {
	floor, _ := l.segment.Bounds()
	m := &protocol.Feed{Shard: l.ID, After: max(after, floor), Through: l.newest, Floor: floor, Epoch: l.epoch, LogEpoch: l.Log.Status().Epoch}
	m.Urgent = len(l.takedowns) > 0 && l.takedowns[len(l.takedowns)-1].time > after || l.window.filling()
	changes, _ := l.segment.Changes(m.After, m.Through)
	size := 0
	for i, c := range changes {
		next := c.Size()
		if size >= maxPieceBytes || i > 0 && next >= protocol.LargeMessage {
			m.Through = changes[i-1].Time
			break
		}
		m.Changes, size = append(m.Changes, c), size+next
	}
	return m, size
}
