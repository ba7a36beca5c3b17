package checker

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// shopInBands is a shopper whose searches are range searches.
func (r *Recorder) shopInBands() func(context.Context) {
	s := r.newSession()
	// Versions of a key score under 2, its neighbourhood about 11, and the others about 180.
	s.bands = []Band{{0, 2}, {0, 6}, {0, 40}, {2, 0}, {2, 8}, {6, 40}, {40, 0}}
	return every(pace, func(ctx context.Context) {
		s.shop(ctx, s.anyGateway(), []Level{Strong, Session, Bounded})
	})
}

// sellOverREST is a seller who makes every call over REST.
func (r *Recorder) sellOverREST() func(context.Context) {
	s := r.newSession()
	s.overREST, s.tracksReads = true, false
	return every(2*pace, func(ctx context.Context) {
		var rows []Row
		switch n := pick(s.rand, 1, 3, 10); s.rand.IntN(3) {
		case 0:
			rows = s.insert(ctx, s.stock.fresh(n)).inserted()
		case 1:
			rows = s.insert(ctx, keysOf(s.stock.takeOrAim(s.rand, n))).inserted()
		default:
			rows = s.delete(ctx, s.stock.takeOrAim(s.rand, n))
		}
		s.look(ctx, s.anyGateway(), pick(s.rand, Strong, Session, Bounded), rows)
	})
}

// clearOut is a seller who takes rows down by a filter that names no key, some
// at once and some after they were sealed and compacted. Nobody else hears of
// those keys until then, so the filter matches just the rows that it inserted.
func (r *Recorder) clearOut() func(context.Context) {
	const period, shelves = 200 * time.Millisecond, 16
	s, shelf := r.newSession(), [shelves]*Call{}
	return every(period, func(ctx context.Context) {
		i := s.rand.IntN(shelves)
		if old := shelf[i]; old != nil {
			takedown := Call{Kind: Delete, Gateway: s.anyGateway(), Keys: old.Keys, Version: old.Version, ByFilter: true}
			s.stock.note(s.once(ctx, takedown), old.inserted())
			s.look(ctx, s.anyGateway(), Bounded, old.inserted())
		}
		shelf[i] = s.once(ctx, Call{Kind: Insert, Gateway: s.anyGateway(), Keys: s.stock.fresh(8), Version: s.stock.newVersion()})
	})
}

var varieties = [...]struct {
	name string
	has  func(*Call) bool
}{
	{"exact searches", func(c *Call) bool { return c.Kind == Exact }},
	{"filtered searches", func(c *Call) bool { return c.K != 0 && (c.Sieve.Modulus != 0 || c.To != 0) }},
	{"range searches", func(c *Call) bool { return c.Band != Band{} }},
	{"deletes by filter", func(c *Call) bool { return c.ByFilter }},
	{"of them naming no key", func(c *Call) bool { return c.ByFilter && c.Version != 0 }},
	{"reads over REST", func(c *Call) bool { return c.REST && c.isRead() }},
	{"writes over REST", func(c *Call) bool { return c.REST && c.isWrite() }},
	{"repeated inserts", func(c *Call) bool { return c.Kind == Repeat }},
}

// Varieties counts the rarer sorts of call that succeeded. One that always
// failed would break no promise, and prove nothing.
type Varieties [len(varieties)]int

func (v *Varieties) count(c *Call) {
	for i, variety := range varieties {
		if c.Outcome == OK && variety.has(c) {
			v[i]++
		}
	}
}

func (v Varieties) String() string {
	var counts []string
	for i, variety := range varieties {
		counts = append(counts, fmt.Sprint(v[i], " ", variety.name))
	}
	return strings.Join(counts, ", ")
}
