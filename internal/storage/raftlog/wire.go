package raftlog

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

const wireVersion = 1

// The kinds of envelope.
const (
	kindRaft = iota + 1
	kindHello
	kindCommit
)

// envelope is one message between replicas: a Raft message, a hello, or else
// the position of a committed entry, which needs no reply.
type envelope struct {
	epoch     uint64
	raft      *pb.Message
	hello     *hello
	committed position
}

// hello is how replicas speak outside Raft: each tells where it stands.
type hello struct {
	ask    uint64 // if not zero, a nonce to answer
	answer uint64 // if not zero, the nonce answered

	id      uint64
	offer   uint64 // if not zero, a new identity under which it wants to be added
	term    uint64
	leads   bool
	last    position
	known   roster // the latest that it knows to be committed
	pending roster // the last in its log
}

func (e envelope) Encode(w *codec.Writer) {
	w.Byte(wireVersion)
	w.Uint(e.epoch)
	switch {
	case e.raft != nil:
		w.Byte(kindRaft)
		encodeRaft(w, e.raft)
	case e.hello != nil:
		w.Byte(kindHello)
		e.hello.Encode(w)
	default:
		w.Byte(kindCommit)
		e.committed.Encode(w)
	}
}

func (e *envelope) Decode(r *codec.Reader) {
	if v := r.Byte(); v != wireVersion {
		r.Fail(fmt.Sprintf("the log's message has version %d, and this program reads only %d", v, wireVersion))
	}
	e.epoch = r.Uint()
	switch r.Byte() {
	case kindRaft:
		e.raft = decodeRaft(r)
	case kindHello:
		e.hello = new(hello)
		e.hello.Decode(r)
	case kindCommit:
		e.committed.Decode(r)
	default:
		r.Fail("unknown kind of message")
	}
}

func (h *hello) Encode(w *codec.Writer) {
	for _, v := range [...]uint64{h.ask, h.answer, h.id, h.offer, h.term} {
		w.Uint(v)
	}
	w.Bool(h.leads)
	h.last.Encode(w)
	h.known.Encode(w)
	h.pending.Encode(w)
}

func (h *hello) Decode(r *codec.Reader) {
	*h = hello{ask: r.Uint(), answer: r.Uint(), id: r.Uint(), offer: r.Uint(), term: r.Uint(), leads: r.Bool()}
	h.last.Decode(r)
	h.known.Decode(r)
	h.pending.Decode(r)
}

func encodeRaft(w *codec.Writer, m *pb.Message) {
	w.Byte(byte(m.GetType()))
	for _, v := range [...]uint64{
		m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(),
	} {
		w.Uint(v)
	}
	w.Bool(m.GetReject())
	w.Bytes(m.Context)
	encodeEntries(w, m.Entries)
	if m.GetType() == pb.MsgSnap {
		w.Bytes(m.Snapshot.Data)
	}
}

func decodeRaft(r *codec.Reader) *pb.Message {
	// One allocation serves the message and the values that it points to.
	m := new(struct {
		pb.Message
		kind    pb.MessageType
		numbers [7]uint64
		reject  bool
	})
	m.kind = pb.MessageType(r.Byte())
	for i, field := range [...]**uint64{&m.From, &m.To, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		m.numbers[i], *field = r.Uint(), &m.numbers[i]
	}
	m.reject = r.Bool()
	m.Type, m.Reject = &m.kind, &m.reject
	m.Context = r.Bytes()
	m.Entries = decodeEntries(r)

	if m.GetTerm() == 0 { // Raft would take it for a local message.
		r.Fail("a message without a term")
	}
	switch m.kind {
	case pb.MsgApp:
		if len(m.Entries) > 0 && m.Entries[0].GetIndex() != m.GetIndex()+1 {
			r.Fail("entries that do not follow their predecessor")
		}
	case pb.MsgHeartbeatResp:
		if n := len(m.Context); n != 0 && n != 8 {
			r.Fail("a bad read counter")
		}
	case pb.MsgSnap:
		data := r.Bytes()
		var s snapshot
		if codec.Unmarshal(data, &s) != nil {
			r.Fail("a bad snapshot")
		}
		m.Snapshot = &pb.Snapshot{Data: data, Metadata: s.metadata(s.roster.confState(m.GetTo()))}
	case pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
	default:
		r.Fail("a Raft message that peers never send")
	}
	return &m.Message
}
