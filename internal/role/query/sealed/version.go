package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// version is a region as of some frontier. It is immutable once its region keeps it.
type version struct {
	through hlc.Timestamp
	delta   string // the file that made it, which tells it from a rival at the same frontier
	columns columns
	live    bitmap
	count   int    // of live
	digest  uint32 // the sum of their hashes, kept step by step so that it does not follow a slip in live
	shared  bool   // live is still the previous version's
}

// maxTentative covers a rival or two, and news of publication that is a few views late,
// when each view adds sixteen deltas.
const maxTentative = 96

// spareWords of a draft's bitmap hold the rows that a usual delta adds, so that it is copied only once.
const spareWords = 16

// next returns a draft of the version after a delta.
func (v *version) next(delta view.Delta) *version {
	draft := *v
	draft.through, draft.delta, draft.shared = delta.Through, delta.File, true
	return &draft
}

// holds reports whether a row is live and has that key.
func (v *version) holds(row uint32, key schema.Key) bool {
	return v.live.has(row) && v.columns.key(row) == key
}

// hide kills a live row.
func (v *version) hide(row uint32) {
	if v.shared {
		v.live, v.shared = append(make(bitmap, 0, len(v.live)+spareWords), v.live...), false
	}
	v.live.remove(row)
	v.count--
	v.digest -= v.columns.hash(row)
}

// show makes live the rows of c from first onward. Any before those that the
// version never had, because an abandoned view added them, stay hidden.
func (v *version) show(first uint32, c columns) {
	if words := int(c.rows+63) / 64; v.shared || words > cap(v.live) {
		v.live = v.live.copyFor(c.rows)
	} else {
		v.live = v.live[:words]
	}
	v.columns, v.shared = c, false
	for row := first; row < c.rows; row++ {
		v.live.add(row)
		v.digest += c.hash(row)
	}
	v.count += int(c.rows - first)
}

// ancestor returns the newest version of r that v descends from, or nil.
func (r *Region) ancestor(v *view.View) *version {
	if r.settled.through > v.Frontier {
		return nil
	}
	best := r.settled
	for _, t := range r.tentative {
		if d := v.DeltasAfter(t.through - 1); t.through > best.through && len(d) > 0 && d[0].File == t.delta {
			best = t
		}
	}
	return best
}

// Stranded reports whether a published view no longer has the deltas that the region needs next,
// because checkpoints have replaced them. The region must then be loaded afresh.
func (r *Region) Stranded(published *view.View) bool {
	at := r.ancestor(published)
	return len(published.Checkpoints) > 0 && at != nil && at.through < published.DeltasBegin()
}

// keep records a version. History up to the published frontier has no rivals.
func (r *Region) keep(v *version, published hlc.Timestamp) {
	switch {
	case v == r.settled:
	case v.through <= published:
		r.settled = v
		r.tentative = slices.DeleteFunc(r.tentative, func(t *version) bool { return t.through <= v.through })
	case !slices.Contains(r.tentative, v):
		r.tentative = append(slices.Delete(r.tentative, 0, max(0, len(r.tentative)+1-maxTentative)), v)
	}
}
