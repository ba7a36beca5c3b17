package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// The names under which a run counts what happened to bans.
const (
	bannedWritesRefused = "writes refused because of a ban"
	writesAfterALift    = "keys written again after a lift"
	bansLoaded          = "loads of sealed bans"
	ledWhileLoading     = "loads of sealed bans that ended in a leader"
)

// keyBan is what the model knows of one ban of one key.
type keyBan struct {
	id     ban.ID
	lifted time.Duration // when a replica first applied its lift, or 0
}

// callBans is a client that bans keys, and lifts most of its bans after a while. Those of one key in eight may last.
func (l *load) callBans() {
	if l.stopped {
		return
	}
	l.after(time.Duration(l.rand.ExpFloat64()*float64(300*time.Millisecond)), l.callBans)
	keys := l.someKeys()
	x := l.model.newWrite(keys, nil)
	order := &ban.Order{ID: ban.ID(x.number)}
	x.BanMode = protocol.DeleteBanned
	for _, part := range x.Parts {
		x.Bans = append(x.Bans, order.Records(part.Deletes))
	}
	pick(l.world, l.doors...).write(x, func(error) {})
	l.after(l.upTo(2*l.shape.latency), func() { // This write often reaches the leader while the ban is uncommitted.
		pick(l.world, l.doors...).write(l.model.newWrite(nil, keys), func(error) {})
	})
	lifted := slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return key.Int%8 == 0 })
	l.after(l.upTo(pick(l.world, 100*time.Millisecond, 3*time.Second)), func() { l.lift(x, lifted) })
}

// lift lifts a ban of some keys if it has applied to them, and tries until that is acknowledged.
func (l *load) lift(made *write, keys []schema.Key) {
	keys = slices.DeleteFunc(keys, func(key schema.Key) bool { return made.applied[key.Shard(l.shape.shards)] == 0 })
	if l.stopped || len(keys) == 0 {
		return
	}
	x := l.model.newWrite(keys, nil)
	for i := range x.Parts {
		part := &x.Parts[i]
		marker := min(len(part.Deletes), 1)
		lifts := (&ban.Order{ID: ban.ID(made.number)}).Records(part.Deletes[marker:])
		for j := range lifts {
			lifts[j].Lifted = true
		}
		x.Bans, part.Deletes = append(x.Bans, lifts), part.Deletes[:marker]
	}
	pick(l.world, l.doors...).write(x, func(err error) {
		if err != nil {
			l.after(time.Second, func() { l.lift(made, keys) })
		}
	})
}

// checkBans checks that c, a shard's part of x that is about to join the history, has no banned key. It then
// notes x's bans and lifts. Those come from the client's call, so that a log which drops them is found out.
func (m *model) checkBans(x *write, shard int, c *growing.Change) {
	for _, key := range c.Rows.Keys {
		bans := m.bans[ban.DigestOf(key)]
		if i := slices.IndexFunc(bans, func(b keyBan) bool { return b.lifted == 0 }); i >= 0 {
			m.w.fail("promise 15: write %d brought back key %v at %v, which write %d had banned", x.number, key, c.Time, uint64(bans[i].id))
		}
		if len(bans) > 0 {
			m.w.counts[writesAfterALift]++
		}
	}
	if x.Bans == nil {
		return
	}
	for _, r := range x.Bans[shard] {
		bans := m.bans[r.Key]
		i := slices.IndexFunc(bans, func(b keyBan) bool { return b.id == r.ID })
		if i < 0 {
			m.bans[r.Key] = append(bans, keyBan{id: r.ID})
		} else if r.Lifted && bans[i].lifted == 0 {
			bans[i].lifted = m.w.now
		}
	}
}

// checkBanned checks that each key that an error calls banned was so at some moment since x was made.
func (m *model) checkBanned(x *write, err error) {
	refusal, ok := errors.AsType[*shardclient.BannedError](err)
	if !ok {
		return
	}
	m.w.counts[bannedWritesRefused]++
	for _, key := range refusal.Keys {
		if !slices.ContainsFunc(m.bans[ban.DigestOf(key)], func(b keyBan) bool { return b.lifted == 0 || b.lifted >= x.made }) {
			m.w.fail("promise 15: write %d was refused because of key %v, which has no ban in force", x.number, key)
		}
	}
}

func (w *world) banLedger() ban.Ledger { return ban.NewLedger(w.store, w.collection().Name) }

// sealBans does what a seal does with the bans among its changes.
func (n *streamNode) sealBans(index int, changes []*growing.Change) error {
	records := growing.Bans(changes)
	if len(records) == 0 {
		return nil
	}
	n.later(n.upTo(time.Second), func() { _ = n.banLedger().Compact(context.Background(), ban.ShardRange(index, n.shape.shards)) })
	return n.banLedger().Add(context.Background(), records)
}

// banLoader returns a shard.Config's LoadBans. The store is read at once, and the replica may get the result much later.
func (n *streamNode) banLoader(index int) (load shard.LoadBans) {
	return func(expected []ban.Record, done func(*ban.Set)) {
		set, err := n.banLedger().Load(context.Background(), ban.ShardRange(index, n.shape.shards))
		if err != nil {
			n.later(250*time.Millisecond, func() { load(expected, done) })
			return
		}
		if slices.ContainsFunc(expected, func(r ban.Record) bool { return !set.Has(r) }) {
			n.fail("promise 15: shard %d was trimmed past a ban that is not in the ledger", index)
		}
		slowest := 20 * time.Millisecond
		if !n.shape.gentle {
			slowest = pick(n.world, slowest, 4*time.Second)
		}
		n.later(n.upTo(slowest), func() {
			n.counts[bansLoaded]++
			if n.leader(index) == n {
				n.counts[ledWhileLoading]++
			}
			done(set)
			n.wakeSoon()
		})
	}
}
