package backup

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// arrivals says when some of a backup's rows reached a restored collection. A later delete
// by filter saw such a row as it then was, so the record of takedowns has its key if it matched.
type arrivals struct {
	loaded rowSet                   // there as it opened
	later  map[uint64]hlc.Timestamp // released, or written by a client
}

// before reports whether a row is known to have arrived before some time.
func (a arrivals) before(number uint64, t hlc.Timestamp) bool {
	at, written := a.later[number]
	return a.loaded.has(number) || written && at < t
}

// readArrivals finds out about the wanted rows. Any that the records say nothing of count as absent.
func (p *Plan) readArrivals(ctx context.Context, s *source, wanted rowSet) (arrivals, error) {
	a := arrivals{newRowSet(p.keys.rows), map[uint64]hlc.Timestamp{}}
	if !s.local || s.abandoned {
		return a, nil
	}
	changes := newDeleteSet(p.keys)
	defer changes.close()
	// A restore holds some rows by deleting them after the load.
	reading, err := p.records.Takedowns(ctx, s.ID, 0, eachEntry(func(e takedown.Entry) error {
		if e.Time > s.Since {
			return nil
		}
		return changes.add(deletion{key: e.Key, time: e.Time, flags: held})
	}))
	if err == nil {
		err = p.records.Writes(ctx, s.ID, eachEntry(func(e takedown.Entry) error { return changes.add(deletion{key: e.Key, time: e.Time}) }))
	}
	if err != nil {
		return a, err
	}
	whole := !slices.ContainsFunc(reading.Gaps, func(gap takedown.Interval) bool { return gap.After < s.Since })
	return a, changes.each(func(r row, oldestFirst []deletion) error {
		if !wanted.has(r.number) {
			return nil
		}
		first := slices.IndexFunc(oldestFirst, func(x deletion) bool { return x.time > s.Since })
		if first != 0 && whole && !anyHas(oldestFirst, held) {
			a.loaded.add(r.number)
		} else if first >= 0 {
			a.later[r.number] = oldestFirst[first].time
		}
		return nil
	})
}
