package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// The names under which a run counts what became of the keys of conditional writes.
const (
	keysUnchanged = "conditional keys applied because unchanged"
	keysMatching  = "conditional keys applied because they still matched"
	keysChanged   = "conditional keys skipped because changed"
	keysUnchecked = "conditional keys skipped because the log was trimmed"
)

// callConditionally is a client that reads, waits a little or a long time, and then
// deletes or replaces some keys if they are unchanged since its snapshot.
func (l *load) callConditionally() {
	if l.stopped {
		return
	}
	l.after(time.Duration(l.rand.ExpFloat64()*float64(2*l.shape.callEvery)), l.callConditionally)
	g := pick(l.world, l.doors...)
	g.query(pick(l.world, strong, bounded), func(a answer, err error) {
		if err == nil {
			l.after(l.upTo(pick(l.world, time.Millisecond, 50*time.Millisecond, 3*time.Second)), func() { l.writeIfUnchanged(g, a.snapshot) })
		}
	})
}

func (l *load) writeIfUnchanged(g door, since hlc.Timestamp) {
	if l.stopped {
		return
	}
	var x *write
	if l.chance(0.5) {
		x = l.model.newWrite(l.someKeys(), nil)
	} else {
		x = l.model.newWrite(nil, l.someKeys())
	}
	x.Condition.UnchangedSince = since
	if l.chance(0.3) {
		x.Condition.OrMatches = evenKeys
	}
	if l.chance(0.3) { // The write is repeated under its ID, and must get the same answer.
		binary.LittleEndian.PutUint64(x.Retry.ID[:], uint64(x.number+1))
		x.Retry.Expiry = hlc.At(epoch.Add(l.now + time.Minute))
		l.after(l.upTo(pick(l.world, 10*time.Millisecond, 6*time.Second)), func() {
			if !x.refused && !l.stopped {
				pick(l.world, l.doors...).write(x, func(error) {})
			}
		})
	}
	g.write(x, func(error) {})
}

// evenKeys filters on the key, because the simulator's rows have no other fields.
var evenKeys = func() *filter.Expr {
	e, err := filter.Parse("id % 2 == 0", &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}}, nil)
	if err != nil {
		panic(err)
	}
	return e
}()

func keysOf(w *schema.Write) []schema.Key { return slices.Concat(w.Deletes, w.Rows.Keys) }

// checkCondition checks that c, a shard's part of x that is about to join the history, has
// exactly the keys that meet x's condition.
func (m *model) checkCondition(x *write, shard int, c *growing.Change) {
	for _, key := range keysOf(&x.Parts[shard]) {
		if key.Int < 0 {
			continue
		}
		_, later := m.at(key, x.Condition.UnchangedSince)
		fate, applied := keysChanged, slices.Contains(keysOf(&c.Write), key)
		if len(later) == 0 || x.Retry.Version.Absent && applied && !slices.ContainsFunc(later, func(v version) bool { return !v.deleted }) {
			fate = keysUnchanged
		} else if x.Condition.OrMatches != nil && !later[len(later)-1].deleted && x.Condition.OrMatches.Match(key, nil) {
			fate = keysMatching
		}
		if applied != (fate != keysChanged) {
			m.w.fail("write %d is conditional on %v, and key %v is one of the %s, but applied is %v at %v",
				x.number, x.Condition.UnchangedSince, key, fate, applied, c.Time)
		}
		m.w.counts[fate]++
	}
}

// checkSkipped checks that a client is told of exactly the keys that x did not change.
func (m *model) checkSkipped(x *write) {
	for shard := range x.Parts {
		for _, key := range keysOf(&x.Parts[shard]) {
			if key.Int < 0 {
				continue
			}
			applied := slices.ContainsFunc(m.versions[key], func(v version) bool { return v.write == x })
			if applied == slices.Contains(x.skipped, key) {
				m.w.fail("write %d was said to skip %v, but for key %v applied is %v", x.number, x.skipped, key, applied)
			}
			_, later := m.at(key, x.Condition.UnchangedSince)
			if applied || len(later) > 0 {
				continue
			}
			m.w.counts[keysUnchecked]++
			if m.w.view.Floor <= x.Condition.UnchangedSince {
				m.w.fail("write %d skipped key %v, which is unchanged since %v and above the floor", x.number, key, x.Condition.UnchangedSince)
			}
		}
	}
}

// skippedWhole reports whether the client was told that a shard applied none of x.
func (x *write) skippedWhole(shard int) bool {
	return !slices.ContainsFunc(keysOf(&x.Parts[shard]), func(key schema.Key) bool { return !slices.Contains(x.skipped, key) })
}
