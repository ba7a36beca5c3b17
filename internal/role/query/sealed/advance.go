package sealed

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// deltasAtOnce are fetched together. Each takes several requests in a row, and a
// bulk load's view adds several, while a region that is loaded cold needs hundreds.
const deltasAtOnce = 8

// sectionsPerCore is the fewest sections that are worth another goroutine.
const sectionsPerCore = 2

// Advance applies to the regions whichever of v's deltas they lack. The view must
// be the one whose frontier is published, or have a higher number than that one.
// A region that v does not list yet takes only the deletes.
//
// An error stops only the regions that need the delta at fault, and they keep what
// they have gained. Calls for different regions may run at once.
func (s *Shelf) Advance(ctx context.Context, regions []*Region, v *view.View, published hlc.Timestamp) (err error) {
	ids := regionIDs(v)
	var climbers []*climber
	for _, r := range regions {
		if at := r.ancestor(v); at != nil {
			r.keep(at, published)
			id, listed := ids[r.file]
			climbers = append(climbers, &climber{Region: r, id: id, listed: listed, at: at})
		}
	}
	a := appender{pacer: s.host.newUpkeepPacer()}
	n := needs(v, climbers)
	fetch := func(ctx context.Context, delta view.Delta) (*segment.Share, error) { return s.fetch(ctx, n, delta) }
	_ = segment.Ahead(ctx, n.deltas, deltasAtOnce, fetch, func(delta view.Delta, share *segment.Share, failed error) error {
		if c := s.newClimb(delta, climbers); len(c.bySlot) > 0 {
			if failed == nil {
				failed = c.apply(ctx, &a, share, n.sieve, published)
			}
			if err = errors.Join(err, failed); failed == nil {
				s.steps.Add(1)
			}
		}
		return nil // regions that are past this delta can carry on
	})
	ranker := newRanker(&a.pacer)
	for _, r := range climbers {
		r.extendIndexes(ranker)
	}
	return err
}

func regionIDs(v *view.View) map[string]view.RegionID {
	ids := make(map[string]view.RegionID, len(v.Regions))
	for _, r := range v.Regions {
		ids[r.File] = r.ID
	}
	return ids
}

// climber is a region on its way to a view.
type climber struct {
	*Region
	id     view.RegionID
	listed bool     // in the view, so that id means something
	at     *version // kept
	draft  *version // after the delta in hand; nil when there is none
}

// climb is the application of one delta to the regions that are ready for it.
type climb struct {
	shelf  *Shelf
	delta  view.Delta
	bySlot []*climber
	byID   map[view.RegionID]*climber
}

func (s *Shelf) newClimb(delta view.Delta, climbers []*climber) *climb {
	c := &climb{shelf: s, delta: delta, byID: map[view.RegionID]*climber{}}
	for _, r := range climbers {
		if r.at.through < delta.After || r.at.through >= delta.Through {
			continue
		}
		r.draft = r.at.next(delta)
		c.bySlot = setSlot(c.bySlot, r.slot, r)
		if r.listed {
			c.byID[r.id] = r
		}
	}
	return c
}

// setSlot sets table[i], growing the table if it must.
func setSlot[T any](table []*T, i slot, v *T) []*T {
	table = append(table, make([]*T, max(0, int(i)+1-len(table)))...)
	table[i] = v
	return table
}

// inSlot returns table[i], or nil if the table is shorter.
func inSlot[T any](table []*T, i slot) *T {
	if int(i) < len(table) {
		return table[i]
	}
	return nil
}

// apply kills rows, and then adds each region's section. A region keeps its new
// version as soon as it has its section, so a retry never appends one twice.
func (c *climb) apply(ctx context.Context, a *appender, share *segment.Share, sieve *keySieve, published hlc.Timestamp) error {
	a.sweep.expect = c.expect
	for _, batch := range share.Changed {
		if sieve != nil {
			batch = sieve.sift(batch)
			a.pause()
		}
		a.sweep.run(&c.shelf.keys, batch, c.kill, a.pause)
	}
	err := c.addAll(ctx, a, share.Sections, published)
	grown := make([]*Region, 0, len(c.byID))
	for _, r := range c.byID {
		grown = append(grown, r.Region)
	}
	a.sweep.addKeys(&c.shelf.keys, grown, a.pause) // Even after an error, some regions have their sections.
	if err != nil {
		return err
	}
	for _, r := range c.bySlot {
		if r != nil && r.draft != nil {
			r.arrive(published)
		}
	}
	return nil
}

// addAll gives each region its section, on all the cores unless searches want them.
func (c *climb) addAll(ctx context.Context, a *appender, sections []segment.Section, published hlc.Timestamp) (err error) {
	var taken atomic.Int64
	work := func(a *appender) error {
		for i := int(taken.Add(1)); i <= len(sections); i = int(taken.Add(1)) {
			if r := c.byID[sections[i-1].Region]; r != nil {
				if err := c.add(ctx, a, r, &sections[i-1].Block, published); err != nil {
					return err
				}
			}
		}
		return nil
	}
	var helpers panics.Group
	// Even after a panic here, the regions must not be freed under the helpers.
	defer func() { err = errors.Join(err, helpers.Wait()) }()
	if host := c.shelf.host; !host.searched() {
		for range min(cpu.Cores(), len(sections)/sectionsPerCore) - 1 {
			helpers.Go(func() error { return work(&appender{pacer: host.newPacer()}) })
		}
	}
	return work(a)
}

// expect starts to fetch what kill will read.
func (c *climb) expect(p place) {
	if r := inSlot(c.bySlot, p.slot()); r != nil && p.row() < r.columns.rows {
		r.columns.prefetchStart(p.row())
		kernel.PrefetchValue(&r.columns.fingerprints[p.row()/chunkWords][p.row()%chunkWords])
	}
}

// kill hides the row at p if it has the key, and its region has yet to see the change.
func (c *climb) kill(changed segment.Changed, p place) {
	if r := inSlot(c.bySlot, p.slot()); r != nil && changed.Time > r.at.through && r.draft.holds(p.row(), changed.Key) {
		r.draft.hide(p.row())
	}
}

func (c *climb) add(ctx context.Context, a *appender, r *climber, section *segment.Block, published hlc.Timestamp) error {
	if r.at.through > c.delta.After {
		// The delta is a merged one, and the region has had some of its parts. A row
		// of those that kill has spared is the very row that the section repeats.
		section.Retain(func(i int) bool { a.step(); return !c.has(r, section.Keys[i]) })
	}
	first := r.columns.rows
	if err := a.append(ctx, r.Region, newRows{Block: section, origins: segment.DeltaOrigin(c.delta).Run(section)}); err != nil {
		return err
	}
	r.draft.show(first, r.columns)
	r.arrive(published)
	return nil
}

func (c *climb) has(r *climber, key schema.Key) bool {
	var few [4]place
	for _, p := range c.shelf.keys.find(key, few[:0]) {
		if p.slot() == r.slot && r.draft.holds(p.row(), key) {
			return true
		}
	}
	return false
}

func (r *climber) arrive(published hlc.Timestamp) {
	r.at, r.draft = r.draft, nil
	r.keep(r.at, published)
}
