package raftlog

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// position names an entry.
type position struct{ term, index uint64 }

// origin is where every shard's log starts: an empty snapshot that names the founders.
var origin = position{term: 1, index: 1}

func positionOf(e *pb.Entry) position { return position{e.GetTerm(), e.GetIndex()} }

// behind reports whether a log that ends at p loses an election to one that ends at q.
func (p position) behind(q position) bool {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index)) < 0
}

func (p position) Encode(w *codec.Writer) {
	w.Uint(p.term)
	w.Uint(p.index)
}

func (p *position) Decode(r *codec.Reader) { p.term, p.index = r.Uint(), r.Uint() }

// roster is the shard's membership from one entry on. It is never changed in place.
type roster struct {
	epoch   uint64 // raised by Force; logs of different epochs never mix
	since   position
	members []Member
}

func foundingRoster(founders []transport.Addr) roster {
	ro := roster{since: origin}
	for i, addr := range founders {
		ro.members = append(ro.members, Member{ID: uint64(i + 1), Addr: addr, Voter: true})
	}
	return ro
}

// supersedes reports whether ro is the later of two committed rosters.
func (ro roster) supersedes(other roster) bool {
	return cmp.Or(cmp.Compare(ro.epoch, other.epoch), cmp.Compare(ro.since.index, other.since.index)) > 0
}

func (ro roster) byID(id uint64) (Member, bool) {
	return ro.find(func(m Member) bool { return m.ID == id })
}

func (ro roster) byAddr(addr transport.Addr) (Member, bool) {
	return ro.find(func(m Member) bool { return m.Addr == addr })
}

func (ro roster) has(id uint64) bool {
	_, ok := ro.byID(id)
	return ok
}

func (ro roster) votes(id uint64) bool {
	m, _ := ro.byID(id)
	return m.Voter
}

func (ro roster) find(match func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(ro.members, match); i >= 0 {
		return ro.members[i], true
	}
	return Member{}, false
}

// count returns the number of voters that match.
func (ro roster) count(match func(Member) bool) (n int) {
	for _, m := range ro.members {
		if m.Voter && match(m) {
			n++
		}
	}
	return n
}

func (ro roster) voters() int { return ro.count(func(Member) bool { return true }) }

func (ro roster) majority(match func(Member) bool) bool { return 2*ro.count(match) > ro.voters() }

// with returns the members with m in place of whoever had its address.
func (ro roster) with(m Member) []Member {
	members := slices.Clone(ro.members)
	if i := slices.IndexFunc(members, func(o Member) bool { return o.Addr == m.Addr }); i >= 0 {
		members[i] = m
		return members
	}
	return append(members, m)
}

func (ro roster) without(m Member) []Member {
	return slices.DeleteFunc(slices.Clone(ro.members), func(o Member) bool { return o == m })
}

// confState is ro in Raft's terms. Raft refuses a snapshot that does not list
// its recipient, so a newcomer is shown as a learner a little early.
func (ro roster) confState(self uint64) *pb.ConfState {
	conf := pb.EnsureConfState(nil)
	for _, m := range ro.members {
		if m.Voter {
			conf.Voters = append(conf.Voters, m.ID)
		} else {
			conf.Learners = append(conf.Learners, m.ID)
		}
	}
	if !ro.has(self) {
		conf.Learners = append(conf.Learners, self)
	}
	return conf
}

// enact tells node of the change to ro from the roster before it.
func (ro roster) enact(node *raft.RawNode, before roster) {
	apply := func(kind pb.ConfChangeType, id uint64) {
		node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
	}
	for _, m := range ro.members {
		if m.Voter {
			apply(pb.ConfChangeAddNode, m.ID)
		} else {
			apply(pb.ConfChangeAddLearnerNode, m.ID)
		}
	}
	for _, m := range before.members {
		if !ro.has(m.ID) {
			apply(pb.ConfChangeRemoveNode, m.ID)
		}
	}
}

// entry returns a log entry that holds the whole roster, so that it can be
// read without those before it. Raft gives the entry its position.
func (ro roster) entry() *pb.Entry {
	data, err := proto.Marshal(&pb.ConfChange{Context: codec.Marshal(ro)})
	if err != nil {
		panic(fmt.Sprintf("raftlog: encoding %v: %v", ro, err))
	}
	return &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: data}
}

// rosterIn reads what roster.entry wrote.
func rosterIn(e *pb.Entry) (ro roster, err error) {
	var change pb.ConfChange
	if err = proto.Unmarshal(e.Data, &change); err == nil {
		err = codec.Unmarshal(change.Context, &ro)
	}
	ro.since = positionOf(e)
	return ro, err
}

func (ro roster) Encode(w *codec.Writer) {
	w.Uint(ro.epoch)
	ro.since.Encode(w)
	w.Count(len(ro.members))
	for _, m := range ro.members {
		w.Uint(m.ID)
		w.Text(string(m.Addr))
		w.Bool(m.Voter)
	}
}

func (ro *roster) Decode(r *codec.Reader) {
	ro.epoch = r.Uint()
	ro.since.Decode(r)
	ro.members = make([]Member, r.Count(3))
	for i := range ro.members {
		ro.members[i] = Member{ID: r.Uint(), Addr: transport.Addr(r.Text()), Voter: r.Bool()}
	}
	if ro.voters() == 0 {
		r.Fail("the log's members include no voter")
	}
}
