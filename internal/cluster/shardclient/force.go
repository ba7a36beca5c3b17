package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// enterLogEpoch forgets all that a shard's old log has said, because an operator has forced the shard
// to go on from one replica. The mirror may hold writes that the new log lacks, so it is filled again,
// and no query is answered until it has been.
func (m *Machine) enterLogEpoch(l *link, epoch uint64) {
	floor, _ := l.mirror.Bounds()
	l.logEpoch, l.mirror = epoch, growing.New(floor)
	l.leader, l.grant, l.offer, l.leased = "", protocol.Grant{}, protocol.Grant{}, 0
	l.term, l.grants = 0, nil
	m.began, m.barriers = 0, nil
	m.forced++
	m.horizon.Store(nil)
}

// Mirror describes what the gateway has seen of a shard.
func (m *Machine) Mirror(now time.Duration, ask protocol.AskMirror) (mirror protocol.Mirror) {
	l := m.link(ask.Shard)
	if l == nil {
		return mirror
	}
	mirror.LogEpoch, mirror.HasLeader = l.logEpoch, l.grant.Probe != 0 && now < l.grant.Probe+protocol.Lease
	mirror.Newest = l.have()
	for _, c := range l.mirror.Since(ask.After) {
		mirror.Writes = append(mirror.Writes, protocol.MirroredWrite{Time: c.Time, Rows: c.Rows.Len(), Deletes: c.Deletes, Bans: c.Bans})
	}
	return mirror
}
