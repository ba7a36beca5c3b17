package checker

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
)

// moderator bans keys in one episode, and keeps trying to bring them back. It bans each key once at most.
type moderator struct {
	*session
	episode    *episode
	collection string
	banned     []int64 // every key that it has tried to ban, lifted ones too
	callers    sync.WaitGroup
}

func (r *Recorder) newModerator(ctx context.Context, w Workload) *moderator {
	m := &moderator{session: r.newSession(), episode: r.newEpisode(w)}
	m.collection = m.episode.collection
	m.insist(ctx, m.collection, createCollection)
	return m
}

// banKeys keeps one collection for the whole run, so that its replicas restart with bans that are long sealed.
func (r *Recorder) banKeys(ctx context.Context) {
	m := r.newModerator(ctx, Bans)
	defer m.callers.Wait()
	for sleep(ctx, pace) {
		m.banSome(ctx)
	}
}

// banAcrossCollections replaces its collection after every few bans: by a namesake with other shards, or by a restored copy.
func (r *Recorder) banAcrossCollections(ctx context.Context) {
	m := r.newModerator(ctx, InheritedBans)
	defer m.callers.Wait()
	for life := 0; ctx.Err() == nil; life++ {
		if life%2 == 1 {
			m.moveToCopy(ctx, fmt.Sprint(m.episode.collection, "_copy", life))
		} else {
			m.banSome(ctx) // These bans are usually still unsealed at the drop.
			m.recreate(ctx)
		}
		for range 3 {
			m.tryBanned(ctx, m.banned[max(0, len(m.banned)-4):])
			m.banSome(ctx)
		}
	}
}

func (m *moderator) once(ctx context.Context, c Call) *Call {
	c.Collection, c.Gateway = m.collection, m.anyGateway()
	if c.Kind == Insert {
		c.Version = m.episode.stock.newVersion()
	}
	return m.episode.once(ctx, c)
}

// order repeats a ban or a lift until it is acknowledged. A ban's ID is its first key.
func (m *moderator) order(ctx context.Context, kind Kind, keys []int64) {
	for {
		c := m.episode.overREST(ctx, Call{Kind: kind, Collection: m.collection, Gateway: m.anyGateway(), Keys: keys})
		if c.Outcome == OK || !sleep(ctx, pace) {
			return
		}
	}
}

// banSome lists some rows, and bans half of them while every gateway is editing them. It lifts one ban in four.
func (m *moderator) banSome(ctx context.Context) {
	keys := m.once(ctx, Call{Kind: Insert, Keys: m.episode.stock.fresh(4)}).Keys[:2]
	m.banned = append(m.banned, keys...)
	m.tryBanned(ctx, keys)
	m.order(ctx, Ban, keys)
	m.tryBanned(ctx, keys)
	m.tryBanned(ctx, m.banned)
	if m.rand.IntN(4) == 0 && sleep(ctx, pace) {
		m.order(ctx, Lift, keys)
		m.once(ctx, Call{Kind: Insert, Keys: keys, Relisting: true})
	}
}

// tryBanned has each gateway write one of the keys beside a new one, and read both. It does not wait.
func (m *moderator) tryBanned(ctx context.Context, keys []int64) {
	e, collection := m.episode, m.collection
	for g := range m.gateways {
		batch, level := append(e.stock.fresh(1), pick(m.rand, keys...)), readLevel(m.rand)
		m.callers.Go(func() {
			e.once(ctx, Call{Kind: Insert, Collection: collection, Gateway: g, Keys: batch, Version: e.stock.newVersion()})
			e.once(ctx, Call{Kind: Get, Collection: collection, Gateway: g, Keys: batch, Level: level})
		})
	}
}

func (m *moderator) recreate(ctx context.Context) {
	shards := 1 + m.rand.IntN(4)
	c := &Call{Kind: Define, Collection: m.collection, Definition: L2, Outcome: Unknown}
	m.episode.timed(c, func() {
		m.insist(ctx, m.collection, dropCollection)
		m.insist(ctx, m.collection, func(g *gateway, ctx context.Context) (*commonpb.Status, error) { return g.createEmpty(ctx, shards) })
		if ctx.Err() == nil {
			c.Outcome = OK
		}
	})
}

// moveToCopy backs some rows up, bans them, and carries on with a restored copy if it can make one.
func (m *moderator) moveToCopy(ctx context.Context, name string) {
	place := filepath.Join(m.config.Scratch, name)
	defer os.RemoveAll(place)
	run := func(kind Kind, args ...string) bool {
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		c := &Call{Kind: kind, Collection: name, Outcome: OK}
		return m.episode.timed(c, func() {
			if err := m.config.Command(ctx, args...); err != nil {
				c.Outcome, c.Error = Unknown, err.Error()
			}
		}).Outcome == OK
	}
	keys := m.once(ctx, Call{Kind: Insert, Keys: m.episode.stock.fresh(4)}).Keys
	if !run(Backup, "backup", m.collection, place) {
		return
	}
	m.banned = append(m.banned, keys...)
	m.order(ctx, Ban, keys)
	if run(Restore, "restore", m.collection, place, "--as", name) {
		m.collection, name = name, m.collection
	}
	m.insist(ctx, name, dropCollection)
}
