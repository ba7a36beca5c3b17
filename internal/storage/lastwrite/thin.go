package lastwrite

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Written keys are three quarters of the record, and no takedown depends on them. After writtenLife only those are kept
// that follow a delete of their key, so that a relisted row is not taken for a takedown. Lookups report the rest as a gap.
// An exact repeat of an older insert is then suspected of undoing a later write, whether or not there was one.

const (
	// writtenLife exceeds the longest timeout of any SDK, which is Node's of 24 hours, and the period of a nightly job.
	writtenLife = 25 * time.Hour
	// thinnedAtOnce is how many written keys are looked up among the deletes in one batch.
	thinnedAtOnce = 1 << 14
)

// dueForThinning returns the runs from which the next thinned run should be made, or none.
func (c coverage) dueForThinning(keep retention) []*run {
	first := slices.IndexFunc(c.runs, func(r *run) bool { return !r.expired() && !r.thinned() })
	if first < 0 || c.runs[first].through > keep.thinned {
		return nil
	}
	end := first + 1
	fits := func(first, next int) bool { // A thinned run must not hide a gap.
		return c.runs[next].after <= c.runs[next-1].through && c.runs[next].through <= c.runs[first].after.Add(keep.thinnedSpan)
	}
	if first > 0 && c.runs[first-1].thinned() && fits(first-1, first) {
		first--
	}
	for end < len(c.runs) && c.runs[end].through <= keep.thinned && fits(first, end) {
		end++
	}
	return c.runs[first:end]
}

// thin stores a thinned run if one is due, and reports whether it has.
func (r *Record) thin(ctx context.Context, keep retention) (bool, error) {
	written, _ := r.written.storedSoFar()
	deletes, _ := r.lasting.storedSoFar()
	keep.thinned = min(keep.thinned, deletes.through) // A relisting is known only by its delete.
	inputs := written.dueForThinning(keep)
	if len(inputs) == 0 {
		return false, nil
	}
	h := header{after: inputs[0].after, through: inputs[len(inputs)-1].through, nonce: thinnedNonce}
	// Later runs cannot have a delete that these writes follow, and may be closed by a merge at any time.
	earlier := slices.DeleteFunc(slices.Clone(deletes.runs), func(r *run) bool { return r.after >= h.through })
	var cursors []cursor
	var size int64
	for _, input := range inputs {
		cursors, size = append(cursors, input.cursor()), size+input.size()
	}
	thinned, err := merge(r.written.folder.dir, h, []cursor{relistings(interleave(cursors), earlier)}, size)
	if err != nil {
		return false, err
	}
	defer thinned.close()
	err = r.written.folder.put(blob.Gently(ctx), thinned)
	return err == nil, err
}

// relistings returns a cursor over the written keys whose last delete, in some runs, came before the write.
func relistings(written cursor, deletes []*run) cursor {
	var kept []entry
	var end error
	batch, probes := make([]entry, 0, thinnedAtOnce), make([]probe, 0, 2*thinnedAtOnce)
	return func() (entry, error) {
		for len(kept) == 0 {
			if end != nil {
				return entry{}, end
			}
			batch, probes = batch[:0], probes[:0]
			for end == nil && len(batch) < thinnedAtOnce {
				var e entry
				e, end = written()
				if end == nil {
					batch, probes = append(batch, e), append(probes, probe{entry: entry{digest: e.digest}}, probe{entry: entry{digest: e.digest ^ editBit}})
				}
			}
			for _, r := range deletes {
				if err := r.find(probes, r.latestTime(0)); err != nil {
					return entry{}, err
				}
			}
			kept = batch[:0]
			for i, e := range batch {
				if deleted := max(probes[2*i].time, probes[2*i+1].time); deleted != 0 && deleted <= e.time {
					kept = append(kept, e)
				}
			}
		}
		e := kept[0]
		kept = kept[1:]
		return e, nil
	}
}

// writtenLost returns the time up to which the written keys may lack something that matters to a query. Thinning loses nothing
// that matters to a delete which has applied before, since any later write of its keys followed a delete.
func (c coverage) writtenLost(q *Query, a *Answer) hlc.Timestamp {
	if len(q.Inserted) == 0 && a.Applied != 0 {
		return c.lost
	}
	lost := c.lost
	for _, r := range c.runs {
		if r.thinned() {
			lost = max(lost, r.through)
		}
	}
	return lost
}
