package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Feed is a piece of a shard's replication stream: every committed write in (After, Through]. Within one
// log epoch it is true whoever sends it and whoever receives it, so one encoding serves all gateways.
//
// It has nothing to do with the change feed. The name stays because the records of released messages fix it.
type Feed struct {
	Shard          catalog.ShardID
	After, Through hlc.Timestamp
	// Floor is how far the shard has let go of sealed writes, and is at most After.
	// A gateway that has not got so far must start afresh from there.
	Floor hlc.Timestamp
	// Epoch is the highest that the log had committed when this piece was sent.
	Epoch catalog.Epoch
	// LogEpoch is the sender's; see Request.
	LogEpoch uint64
	// Urgent says that a delete, or the leader's window for inserts, is waiting for the gateway to acknowledge.
	Urgent  bool
	Changes []*growing.Change
}

// Encode implements codec.Encoder.
func (m *Feed) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint64(uint64(m.After))
	w.Uint64(uint64(m.Through))
	w.Uint64(uint64(m.Floor))
	w.Uint(m.LogEpoch)
	w.Bool(m.Urgent)
	w.Uint(uint64(m.Epoch))
	w.Count(len(m.Changes))
	for _, c := range m.Changes {
		c.Encode(w)
		ban.Encode(w, c.Bans)
	}
	growing.EncodeCauses(w, m.Changes)
}

// Decode implements codec.Decoder.
func (m *Feed) Decode(r *codec.Reader) {
	*m = Feed{
		Shard: decodeShard(r), After: hlc.Timestamp(r.Uint64()), Through: hlc.Timestamp(r.Uint64()),
		Floor: hlc.Timestamp(r.Uint64()), LogEpoch: r.Uint(), Urgent: r.Bool(), Epoch: catalog.Epoch(r.Uint()),
	}
	changes := make([]growing.Change, r.Count(12))
	m.Changes = make([]*growing.Change, len(changes))
	last := m.After
	var writes schema.WriteDecoder
	for i := range changes {
		c := &changes[i]
		c.DecodeWith(r, &writes)
		c.Bans = ban.Decode(r)
		if c.Time <= last {
			r.Fail("a replication stream's changes are out of order")
		}
		m.Changes[i], last = c, c.Time
	}
	growing.DecodeCauses(r, m.Changes)
	if last > m.Through {
		r.Fail("a replication stream overruns its interval")
	}
}

// Raft carries a message from one replica of a shard's log to another.
type Raft struct {
	Shard catalog.ShardID
	// Wall is the sender's wall clock, by which a leader checks its own.
	Wall hlc.Timestamp
	// Sought says that a Stranded gateway has just turned to the sender.
	Sought bool
	// Quiet says that the sender is ready for the shard to quiesce.
	Quiet bool
	// Room is how many more bytes of inserts the sender's disk can take.
	Room int
	// Reach says how well the sender reaches the nodes other than the receiver.
	Reach Reach
	// Load is zero unless the shard is busy.
	Load Load
	// Beat is zero unless the sender leads under steady load.
	Beat Beat
	// Waivers, which a leader sends now and then, are for its successor.
	Waivers []Waiver
	// Floor is that of the newest published view that the sender knows of. It lets a replica
	// that cannot read the views trim all the same.
	Floor hlc.Timestamp
	Data  []byte
}

// Load says how well placed a replica's node is to take on the lead of a busy shard.
type Load struct {
	// Bytes is what the node sends in a second for the busy shards that it leads.
	Bytes int
	// Willing says that the node has not lately been slow, and can reach the object store.
	Willing bool
	// Stolen is the percentage of its processor time that the node's host is withholding. It needs compat.Retained.
	Stolen int
}

// Reach sums up a replica's links, as a measure of how quickly it could serve as the leader.
type Reach struct {
	// Delay is the mean round trip to the voters, plus that to the gateways. It is zero if unknown.
	Delay time.Duration
	// Loss is the part of Delay that is due to lost packets.
	Loss time.Duration
	// Down counts those that do not answer.
	Down int
}

// Encode implements codec.Encoder.
func (m *Raft) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint64(uint64(m.Wall))
	w.Bool(m.Sought)
	w.Uint(uint64(m.Room))
	w.Int(int64(m.Reach.Delay))
	w.Int(int64(m.Reach.Loss))
	w.Uint(uint64(m.Reach.Down))
	w.Uint64(uint64(m.Floor))
	w.Bytes(m.Data)
	w.Bool(m.Quiet)
	if m.Load != (Load{}) {
		w.Extension(raftLoad, func() {
			w.Uint(uint64(m.Load.Bytes))
			w.Bool(m.Load.Willing)
		})
	}
	if m.Beat.Promised {
		w.Extension(raftBeat, func() { w.Text(string(m.Beat.Heir)) })
	}
	if len(m.Waivers) > 0 {
		w.Extension(raftWaivers, func() {
			w.Count(len(m.Waivers))
			for _, waiver := range m.Waivers {
				w.Uint64(uint64(waiver.Holder))
				w.Uint64(uint64(waiver.Through))
			}
		})
	}
	if m.Load.Stolen > 0 {
		w.Extension(raftStolen, func() { w.Uint(uint64(m.Load.Stolen)) })
	}
}

// raftLoad is the extension of a Raft message that has its Load. A replica that skips it never hands over its lead for that reason.
const raftLoad = codec.Tag(1)

// raftBeat is the extension that has a promised Beat. A replica that skips it takes no part in an early election.
const raftBeat = codec.Tag(2)

// raftWaivers is the extension that has Waivers.
const raftWaivers = codec.Tag(3)

// raftStolen is the extension that has Load.Stolen.
const raftStolen = codec.Tag(4)

// Decode implements codec.Decoder.
func (m *Raft) Decode(r *codec.Reader) {
	*m = Raft{
		Shard: decodeShard(r), Wall: hlc.Timestamp(r.Uint64()), Sought: r.Bool(), Room: int(r.Uint()),
		Reach: Reach{time.Duration(r.Int()), time.Duration(r.Int()), int(r.Uint())}, Floor: hlc.Timestamp(r.Uint64()), Data: r.Bytes(),
		Quiet: r.Bool(),
	}
	r.TrailingExtensions(func(tag codec.Tag) bool {
		switch tag {
		case raftLoad:
			m.Load.Bytes, m.Load.Willing = int(r.Uint()), r.Bool()
		case raftStolen:
			m.Load.Stolen = int(r.Uint())
		case raftBeat:
			m.Beat = Beat{Promised: true, Heir: transport.Addr(r.Text())}
		case raftWaivers:
			m.Waivers = make([]Waiver, r.Count(16))
			for i := range m.Waivers {
				m.Waivers[i] = Waiver{Holder(r.Uint64()), hlc.Timestamp(r.Uint64())}
			}
		default:
			return false
		}
		return true
	})
}
