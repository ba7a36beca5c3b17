package checker

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/client"
)

const (
	// pace is how often a seller or a shopper acts. All of them together load a
	// two-core machine that also runs the cluster, and do not swamp it.
	pace = 30 * time.Millisecond
	// quietPace is how often a quiet collection is written to, and so about how often it is sealed.
	quietPace = 10 * time.Second
	// probePace is the resolution of the gaps.
	probePace = 50 * time.Millisecond
	// probeKeys makes a write all but sure to span every shard.
	probeKeys = 24
	// patience outlasts the longest gap that promise 9 allows.
	patience = 4 * time.Second
	// probePatience outlasts a gateway's own, so that the record has its verdict
	// on a stalled write: a refusal says far more than a timeout.
	probePatience = 10 * time.Second
)

// session is one client. Its calls never overlap.
type session struct {
	*Recorder
	id          int
	rand        *rand.Rand
	patience    time.Duration
	tracksReads bool
	token       uint64
	overREST    bool
	bands       []Band // that its searches choose from
}

func (r *Recorder) newSession() *session {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients++
	id := int(r.stock.own(int64(r.clients)))
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(id)))
	return &session{Recorder: r, id: id, rand: random, patience: patience, tracksReads: true}
}

func (s *session) anyGateway() int { return s.rand.IntN(len(s.gateways)) }

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

// sell makes a write, and at once looks at the rows through any gateway.
func (s *session) sell(ctx context.Context) {
	n := pick(s.rand, 1, 1, 3, 10)
	var rows []Row
	switch s.rand.IntN(10) {
	case 0, 1, 2:
		rows = s.insert(ctx, s.stock.fresh(n)).inserted()
	case 3: // replace rows of any age
		rows = s.insert(ctx, keysOf(s.stock.takeOrAim(s.rand, n))).inserted()
	case 4: // replace or bring back rows that others may be writing too
		rows = s.insert(ctx, keysOf(s.stock.aim(s.rand, n))).inserted()
	case 5:
		rows = s.delete(ctx, s.stock.aim(s.rand, n))
	case 6:
		var retry func()
		rows, retry = s.insertThenDelete(ctx, withRetryID(ctx), s.stock.fresh(n), 0)
		retry()
	default:
		rows = s.delete(ctx, s.stock.takeOrAim(s.rand, n))
	}
	s.look(ctx, s.anyGateway(), pick(s.rand, Strong, Session, Session, Bounded), rows)
}

// shop reads what others have just written or deleted. It keeps to one gateway
// and never writes, so it carries on while sellers are stalled.
func (s *session) shop(ctx context.Context, gateway int, levels []Level) {
	level := pick(s.rand, levels...)
	if level == Session { // a session is tested by moving about
		gateway = s.anyGateway()
	}
	s.look(ctx, gateway, level, s.stock.aim(s.rand, 16))
}

// look makes some kind of read that is aimed at rows.
func (s *session) look(ctx context.Context, gateway int, level Level, rows []Row) {
	c := Call{Gateway: gateway, Level: level, Kind: pick(s.rand, Get, Get, Get, Search, Search, Search, Search, Exact, Exact, Count)}
	if level == Bounded {
		c.Bound = pick(s.rand, 0, 0, 0, 0, 100*time.Millisecond, 500*time.Millisecond, 10*time.Second)
		if s.config.TightBounds {
			c.Bound = pick(s.rand, 0, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
		}
	}
	near := pick(s.rand, rows...)
	if s.rand.IntN(4) == 0 || c.Kind == Count && s.rand.IntN(2) == 0 {
		reach := pick[int64](s.rand, 4, 40, 400)
		c.From, c.To = max(0, near.Key-reach), near.Key+reach
	}
	if s.rand.IntN(4) == 0 {
		modulus := pick[int64](s.rand, 2, 10, 100)
		c.Sieve = Sieve{modulus, near.Version % modulus}
	}
	if c.Kind == Get && c.To == 0 {
		c.Keys = keysOf(rows)
	}
	if c.Kind == Search || c.Kind == Exact {
		c.Near, c.K = near, pick(s.rand, 1, 10, 10, 100)
		if s.bands != nil {
			c.Band = pick(s.rand, s.bands...)
		}
	}
	s.once(ctx, c)
}

// once makes a call with no retry.
func (s *session) once(ctx context.Context, c Call) *Call {
	c.Client, c.REST = s.id, s.overREST
	g, m, token := s.gateways[c.Gateway], manner{[]string{"id", "version"}, s.token, s.tracksReads}, uint64(0)
	if n := s.rand.IntN(4); n == 0 {
		m.fields = append(m.fields, "vector")
	} else if n == 1 && c.Kind != Get && c.Form == "" {
		m.fields = nil
	}
	s.record(ctx, &c, s.patience, func(ctx context.Context) {
		switch {
		case c.REST:
			g.rest.call(ctx, &c)
		case c.isRead():
			token = g.read(ctx, &c, m)
		default:
			g.write(ctx, &c)
		}
	})
	if c.Outcome == OK && (s.tracksReads || !c.isRead()) {
		s.token = max(s.token, c.Timestamp, token)
	}
	return &c
}

func (c *Call) inserted() (rows []Row) {
	for _, key := range c.Keys {
		rows = append(rows, Row{Key: key, Version: c.Version})
	}
	return rows
}

func (s *session) insert(ctx context.Context, keys []int64) *Call {
	c := s.once(ctx, Call{Kind: Insert, Gateway: s.anyGateway(), Keys: keys, Version: s.stock.newVersion()})
	s.stock.note(c, c.inserted())
	return c
}

func (s *session) delete(ctx context.Context, rows []Row) []Row {
	s.stock.note(s.once(ctx, Call{Kind: Delete, Gateway: s.anyGateway(), Keys: keysOf(rows), ByFilter: s.rand.IntN(5) == 0}), rows)
	return rows
}

// sellByLibrary writes through the Go client, which retries and fails over by itself.
func (s *session) sellByLibrary(ctx context.Context, listings *client.Collection[int64]) {
	rows := s.stock.aim(s.rand, 3)
	c := &Call{Kind: Delete, Client: s.id, Keys: keysOf(rows)}
	write := func(ctx context.Context) (client.Timestamp, error) { return listings.Delete(ctx, c.Keys...) }
	if s.rand.IntN(2) == 0 {
		c.Kind, c.Version, c.Keys = Insert, s.stock.newVersion(), s.stock.fresh(3)
		rows = c.inserted()
		var batch []client.Row[int64]
		for _, key := range c.Keys {
			v := vectorOf(key, c.Version)
			batch = append(batch, client.Row[int64]{Key: key, Vector: v[:], Fields: map[string]any{"version": c.Version}})
		}
		write = func(ctx context.Context) (client.Timestamp, error) { return listings.Insert(ctx, batch...) }
	}
	s.record(ctx, c, s.patience, func(ctx context.Context) {
		switch at, err := write(ctx); {
		case err == nil:
			c.Outcome, c.Timestamp = OK, uint64(at)
		case errors.Is(err, client.ErrRefused):
			c.Outcome, c.Error = Refused, err.Error()
		default:
			c.Outcome, c.Error = Unknown, err.Error()
		}
	})
	s.stock.note(c, rows)
}

// sample returns a call that stands for a service. A write is of unused keys.
func (s *session) sample(gateway int, service Service) Call {
	switch service {
	case Inserts:
		return Call{Kind: Insert, Gateway: gateway, Keys: s.stock.fresh(probeKeys), Version: s.stock.newVersion()}
	case Deletes:
		return Call{Kind: Delete, Gateway: gateway, Keys: s.stock.fresh(probeKeys)}
	case StrongQueries:
		return Call{Kind: Search, Gateway: gateway, Level: Strong, Near: s.stock.aim(s.rand, 1)[0], K: 10}
	}
	return Call{Kind: Search, Gateway: gateway, Level: Bounded, Near: s.stock.aim(s.rand, 1)[0], K: 10}
}

// probe sends a call and does not wait for it, so that no stall slows the
// schedule. Patience bounds the calls in flight. The write probes are also most
// of the churn, and the deletes among them hold the live rows steady.
func (s *session) probe(ctx context.Context, gateway int, service Service) {
	var c Call
	var rows []Row
	if _, live := s.stock.size(); service == Deletes && live > max(s.config.Rows, 2*probeKeys) {
		rows = s.stock.take(s.rand, probeKeys+min(live-s.config.Rows, probeKeys))
		c = Call{Kind: Delete, Gateway: gateway, Keys: keysOf(rows)}
	} else if c = s.sample(gateway, service); service == Inserts {
		rows = c.inserted()
	}
	c.Probe = true
	alone := session{Recorder: s.Recorder, rand: rand.New(rand.NewPCG(s.rand.Uint64(), 0)), patience: probePatience}
	s.running.Go(func() {
		if done := alone.once(ctx, c); rows != nil {
			s.stock.note(done, rows)
		}
	})
}
