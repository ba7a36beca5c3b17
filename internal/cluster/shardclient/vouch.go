package shardclient

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A lease can be revoked, so a query needs recent proof that it has not been. Grants are
// that proof while the leader is well. When a query finds the last too old, the gateway
// asks all the replicas, which answer from memory: one round trip in each protocol.Notice.

// voucher is the latest word of one replica.
type voucher struct {
	addr       transport.Addr
	asked      time.Duration
	electorate protocol.Electorate
}

// Vouch takes a replica's word that a lease is unrevoked.
func (m *Machine) Vouch(now time.Duration, from transport.Addr, v *protocol.Vouch) {
	if l := m.link(v.Shard); l != nil && v.Holder == m.holder {
		l.count(voucher{from, v.Asked, v.Electorate})
		m.advance(now, l)
	}
}

// count adds a voucher, and finds the latest moment for which a majority has now spoken.
// Since only rises, so what was said of an earlier lease holds for the present one.
func (l *link) count(v voucher) {
	i := slices.IndexFunc(l.vouchers, func(w voucher) bool { return w.addr == v.addr })
	if i < 0 {
		l.vouchers = append(l.vouchers, v)
	} else if v.asked > l.vouchers[i].asked {
		l.vouchers[i] = v
	}
	for _, first := range l.vouchers {
		var agreed uint64
		for _, w := range l.vouchers {
			if w.electorate == first.electorate && w.asked >= first.asked {
				agreed++
			}
		}
		if 2*agreed > first.electorate.Voters {
			l.unrevoked = max(l.unrevoked, first.asked)
		}
	}
	l.vouchers = slices.DeleteFunc(l.vouchers, func(w voucher) bool { return w.asked <= l.unrevoked })
}

// witnesses lists the replicas that might vote.
func (l *link) witnesses() []transport.Addr {
	all := l.candidates()
	for _, addr := range l.former {
		if !slices.Contains(all, addr) {
			all = append(all, addr)
		}
	}
	return all
}

// seekVouchers asks the replicas of each shard whose proof is too old for a waiting
// query, and returns when to ask again.
func (m *Machine) seekVouchers(now time.Duration) time.Duration {
	wake := never
	for _, l := range m.links {
		if len(m.queries) == 0 || now >= m.leaseEnd(l.leased) || m.doubted < m.backdate(l.unrevoked)+notice(m.waives()) {
			continue
		}
		if now >= l.canvassed+searchEvery {
			l.canvassed = now
			body := m.scratch.Marshal(&protocol.AskVouch{Shard: l.id, Holder: m.holder, Asked: now, Since: l.since})
			for _, to := range l.witnesses() {
				m.send(to, transport.Fast, protocol.KindAskVouch, body)
			}
		}
		wake = min(wake, l.canvassed+searchEvery)
	}
	return wake
}
