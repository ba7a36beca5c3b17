package lastwrite

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// KeyPast has the latest times that the record holds for one key, or zero where it has none.
type KeyPast struct {
	Deleted hlc.Timestamp
	// Stamped is the latest time that any log gave a delete of the key. It is after Deleted if an earlier collection's log was ahead.
	Stamped hlc.Timestamp
	// Cleared says that the delete was an expiry or a truncate. Releases up to ca3a802a did not record that.
	Cleared bool
	// Written is looked up only if Answer.OfWritten is read.
	Written hlc.Timestamp
}

// deletesOf adds the causes to the times at which a query's keys were deleted. It reports whether it could read them.
func (r *Record) deletesOf(ctx context.Context, q *Query, keys []probe, deletedAt []hlc.Timestamp) ([]KeyPast, bool) {
	pasts := make([]KeyPast, len(keys))
	var deletes, clearings []probe
	for _, p := range keys {
		if deletedAt[p.key] != 0 {
			deletes = append(deletes, probe{entry{digest: p.digest}, p.key})
			clearings = append(clearings, probe{entry{digest: p.digest ^ clearedBit}, p.key})
		}
	}
	slices.SortFunc(clearings, byDigest)
	asStamped, stampedClearings := *q, slices.Clone(clearings)
	asStamped.Began = hlc.Max
	_, ok := r.lasting.lookUp(ctx, q, 0, clearings)
	for _, probes := range [][]probe{deletes, stampedClearings} {
		_, read := r.lasting.lookUp(ctx, &asStamped, 0, probes)
		ok = ok && read
	}
	for _, p := range deletes {
		pasts[p.key] = KeyPast{Deleted: deletedAt[p.key], Stamped: p.time}
	}
	capped := header{}.latestTime(q.Began)
	for i, p := range clearings {
		past := &pasts[p.key]
		past.Cleared = p.time == past.Deleted
		if past.Deleted == capped { // Inherited times that have been lowered to this differ only as they were stamped.
			past.Cleared = past.Cleared && stampedClearings[i].time == past.Stamped
		}
	}
	return pasts, ok
}

// findNames returns Answer.Named, and reports whether it could read the record as far as through.
func (r *Record) findNames(ctx context.Context, q *Query, through hlc.Timestamp) ([]bool, bool) {
	probes := make([]probe, q.Names.Len())
	for i := range probes {
		probes[i] = probe{entry{digest: callDigest(q.Names.At(i))}, i}
	}
	slices.SortFunc(probes, byDigest)
	c, ok := r.lasting.lookUp(ctx, q, through, probes)
	found, expired := make([]bool, len(probes)), r.expiredThrough()
	for _, p := range probes {
		found[p.key] = r.shard.appliedAt(p.time) > expired
	}
	return found, ok && c.through >= through
}
