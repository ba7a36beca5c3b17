package lastwrite

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// KeyPast has the latest times that the record holds for one key, or zero where it has none.
type KeyPast struct {
	Deleted hlc.Timestamp
	// Cleared says that the delete was an expiry or a truncate. Releases up to ca3a802a did not record that.
	Cleared bool
	// Written is looked up only if Answer.OfWritten is read.
	Written hlc.Timestamp
}

// deletesOf adds the causes to the times at which a query's keys were deleted. It reports whether it could read them.
func (r *Record) deletesOf(ctx context.Context, q *Query, keys []probe, deletedAt []hlc.Timestamp) ([]KeyPast, bool) {
	pasts := make([]KeyPast, len(keys))
	var probes []probe
	for _, p := range keys {
		if deletedAt[p.key] != 0 {
			probes = append(probes, probe{entry{digest: p.digest ^ clearedBit}, p.key})
		}
	}
	slices.SortFunc(probes, byDigest)
	_, ok := r.lasting.lookUp(ctx, q, 0, probes)
	capped := header{}.latestTime(q.Began) // Inherited times that have been lowered to this cannot be told apart.
	for _, p := range probes {
		pasts[p.key] = KeyPast{Deleted: deletedAt[p.key], Cleared: p.time == deletedAt[p.key] && p.time != capped}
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
