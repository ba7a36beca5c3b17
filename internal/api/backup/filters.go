package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A delete by filter in a restored collection does not find the rows that its restore held, so the record of takedowns lacks
// their keys. This file adds the deletes that it would have made. The rule of a restore then treats them like any others.

// readFilters adds those deletes of every related collection, and sets p.unreadFilters. It follows the reading of all other deletes.
func (p *Plan) readFilters(ctx context.Context) error {
	for _, s := range p.sources.all {
		isTarget := s.local && !s.Dropped && s.Name == p.target // Its gateway tests each row as it is released.
		if !s.Restored || isTarget || p.reflectsFilters(s.Relative) {
			continue
		}
		if err := p.readFiltersOf(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// reflectsFilters reports whether a collection is the backed-up one, or had its name and was dropped before the backup. The
// backup's rows were live under that name after those filters, which therefore hold none, just as that name's earlier deletes by key do not.
func (m *Manifest) reflectsFilters(r admin.Relative) bool {
	return r.GlobalID() == m.subject().GlobalID() || m.hasOwnName(collectionOf(r)) && m.position(r) == hlc.Max
}

func (p *Plan) readFiltersOf(ctx context.Context, s *source) error {
	arrived := arrivals{loaded: newRowSet(p.keys.rows)}
	lacked, found, loadsSome, err := p.heldAt(s.Since, arrived.loaded)
	if err != nil || !found {
		return err
	}
	var kept admin.KeptFilters
	if s.local {
		kept, err = p.records.Filters(ctx, s.ID)
	}
	filters := kept.Calls
	if err == nil && (len(filters) > 0 || kept.Erased.Through != 0) {
		arrived, err = p.readArrivals(ctx, s, lacked)
		if err == nil {
			lacked, found, loadsSome, err = p.heldAt(s.Since, arrived.loaded)
		}
		if err != nil || !found {
			return err
		}
	}
	if kept.Erased.Through != 0 {
		gap := erasedGap(s.Relative, kept.Erased)
		p.erasedFilters = append(p.erasedFilters, gap)
		if loadsSome && gap.After < p.Until && !p.ignores(collectionOf(s.Relative)) {
			p.erasedOverLoaded = append(p.erasedOverLoaded, gap)
		}
	}
	if !kept.Whole {
		reason := "its restore may have held some of these rows, and the filters of its deletes have expired, cannot be read or are in another cluster"
		p.unreadFilters = append(p.unreadFilters, admin.Gap{Relative: s.Relative, Interval: takedown.Interval{After: s.Since, Through: hlc.Max}, Reason: reason})
	}
	if err != nil || len(filters) == 0 {
		return err
	}
	forName, err := p.heldOnlyForName(s.Since)
	if err != nil {
		return err
	}
	add, next := p.adder(s, collectionOf(s.Relative)), uint64(0)
	return p.readRows(ctx, p.store, func(rows *schema.Rows) error {
		first := next
		next += uint64(rows.Len())
		for i, key := range rows.Keys {
			if !lacked.has(first + uint64(i)) {
				continue
			}
			earliest := slices.IndexFunc(filters, func(f gateway.DeleteByFilter) bool {
				excused := forName.has(first+uint64(i)) && f.Time <= p.releasesByKeySince
				return !excused && f.Filter.Match(key, rows.Attrs[i])
			})
			if earliest < 0 || arrived.before(first+uint64(i), filters[earliest].Time) {
				continue
			}
			if err := add(takedown.Entry{Key: takedown.DigestOf(key), Time: filters[earliest].Time}); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

func erasedGap(in admin.Relative, erased takedown.Interval) admin.Gap {
	return admin.Gap{Relative: in, Interval: erased, Reason: "deletes by filter could not find the rows that its restore held, and their filters have since been erased"}
}

// erasedGaps returns the erased filters that could have stopped a release of the chosen rows. It reports whether some are the target's.
func (l *HeldList) erasedGaps(ctx context.Context, choice Choice) (gaps []admin.Gap, inTarget bool, err error) {
	for _, gap := range l.plan.erasedFilters {
		stops := len(choice.DeletedIn) > 0 || gap.Through > l.Target.Origin.Opened // No earlier delete stops a release by key.
		disregarded := slices.Contains(choice.DeletedIn, gap.Name) && !l.plan.hasOwnName(collectionOf(gap.Relative))
		if stops && !disregarded {
			gaps = append(gaps, gap)
		}
	}
	own, err := l.gateway.Filters(ctx, l.Target.ID)
	target := admin.Relative{Cluster: l.plan.cluster, ID: l.Target.ID}.Named(l.Target)
	if own.Stalled {
		const reason = "stream nodes that do not answer may hold the filters of deletes"
		if !choice.AcceptGaps {
			return nil, false, errors.New("nothing was released, because " + reason + "; try again, " +
				"or if they are lost for good, give --accept-missing-takedowns and then repeat the deletes by filter")
		}
		gaps = append(gaps, admin.Gap{Relative: target, Interval: takedown.Interval{After: l.Target.Origin.Opened, Through: hlc.Max}, Reason: reason})
	}
	if err != nil || own.Erased.Through == 0 {
		return gaps, false, err
	}
	own.Erased.Through = hlc.Max // More may be erased during the release.
	return append(gaps, erasedGap(target, own.Erased)), true, nil
}

// heldAt returns the rows that a restore which opened at some time may have held, less those that it is known to have loaded
// and those that this one has as taken down anyway. It reports whether there are any, and whether this restore would load some.
func (p *Plan) heldAt(opened hlc.Timestamp, loaded rowSet) (rows rowSet, found, loadsSome bool, err error) {
	rows = newRowSet(p.keys.rows)
	earlier := func(x deletion) bool { return x.mayHaveHeldAt(opened) }
	takenDown := func(x deletion) bool { return p.holds(x) && p.isTakedownSince(x) }
	err = p.deletes.each(func(r row, deletions []deletion) error {
		if !loaded.has(r.number) && slices.ContainsFunc(deletions, earlier) && !slices.ContainsFunc(deletions, takenDown) {
			rows.add(r.number)
			found, loadsSome = true, loadsSome || !slices.ContainsFunc(deletions, p.holds)
		}
		return nil
	})
	return rows, found, loadsSome, err
}

// mayHaveHeldAt reports whether a restore that opened at some time may have held a row for the delete.
func (x deletion) mayHaveHeldAt(opened hlc.Timestamp) bool {
	return x.time <= opened && !x.flags.has(known|banned)
}

// heldOnlyForName returns the rows that heldAt can find only through what the target's name keeps down. A restore reads
// that after the filters, so it settles no filter's delete of these rows, and a release must not take an old one for new.
func (p *Plan) heldOnlyForName(opened hlc.Timestamp) (rowSet, error) {
	rows := newRowSet(p.keys.rows)
	related := func(x deletion) bool {
		return x.mayHaveHeldAt(opened) && len(p.sources.byID[x.in.id.In(x.in.cluster)]) > 0
	}
	err := p.deletes.each(func(r row, deletions []deletion) error {
		if !slices.ContainsFunc(deletions, related) {
			rows.add(r.number)
		}
		return nil
	})
	return rows, err
}
