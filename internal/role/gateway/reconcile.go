package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// This file reads the same keys in both collections of a pair, and mends the successor's rows.
//
// It reads the successor first, and writes to it only if the key is unchanged since. Takedowns and copies reach
// the original first, so one that the second read misses either stops that write or follows it.

const (
	// comparedBytes bounds the rows of one read, and comparedKeys the keys that are judged at once.
	comparedBytes, comparedKeys = 64 << 20, 1024
)

// rowPage is some stored rows, hidden ones included.
type rowPage struct {
	rows map[schema.Key]*schema.Row
	at   hlc.Timestamp
	// last is the highest key, or nil if no row follows it.
	last *schema.Key
}

// readPage returns the lowest rows that pass a filter: as many as limit, or fewer if they are large.
func (p *pair) readPage(ctx context.Context, s side, which *filter.Expr, limit int, vectors bool) (rowPage, error) {
	request := read.Scan(which, limit)
	request.WantAttrs, request.WantVector = true, vectors
	answer, err := p.g.Read(ctx, s.ID, Query{Requests: []read.Request{request}, Reserve: func(total int64) error {
		if total > comparedBytes && limit > 1 {
			return failure.TooLarge
		}
		return nil
	}})
	if errors.Is(err, failure.TooLarge) && limit > 1 {
		return p.readPage(ctx, s, which, max(limit/4, 1), vectors)
	}
	if err != nil {
		return rowPage{}, err
	}
	if answer.Epoch > s.Epoch {
		current, err := p.g.CurrentCatalog(ctx)
		if err != nil {
			return rowPage{}, err
		}
		if def := current.Get(s.ID); def == nil || !def.DecodesLike(s.Collection) {
			return rowPage{}, DecodeAgainError(false)
		}
	}
	hits := answer.Results[0].Hits
	page := rowPage{rows: make(map[schema.Key]*schema.Row, len(hits)), at: answer.Snapshot}
	for i := range hits {
		page.rows[hits[i].Key] = &hits[i].Row
	}
	if len(hits) == limit {
		page.last = &hits[limit-1].Key
	}
	return page, nil
}

// readKeys returns the rows of some sorted keys, and a Strong snapshot that is no later than any of them was read.
func (p *pair) readKeys(ctx context.Context, s side, keys []schema.Key, vectors bool) (rowPage, error) {
	page, err := p.readPage(ctx, s, (*filter.Expr)(nil).Among(&s.Schema, keys), len(keys), vectors)
	if err != nil || page.last == nil || *page.last == keys[len(keys)-1] {
		return page, err
	}
	rest, err := p.readKeys(ctx, s, keys[slices.Index(keys, *page.last)+1:], vectors)
	maps.Copy(page.rows, rest.rows)
	return page, err
}

// readBoth returns the rows of some sorted keys. It fails with ErrDecodeAgain if the successor has taken over meanwhile.
func (p *pair) readBoth(ctx context.Context, keys []schema.Key) (originals, copies rowPage, err error) {
	copies, err = p.readKeys(ctx, p.next, keys, false)
	if err != nil {
		return originals, copies, err
	}
	current := p.g.State.Catalog()
	if next := current.Get(p.next.ID); next == nil || p.onlyCopies && current.OriginalOf(next) == nil {
		return originals, copies, DecodeAgainError(false)
	}
	originals, err = p.readKeys(ctx, p.old, keys, false)
	return originals, copies, err
}

func sortedKeys(keys []schema.Key) []schema.Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), schema.Key.Compare))
}

// reconcile mends what it can of some keys' copies, and returns the keys that may still differ.
func (p *pair) reconcile(ctx context.Context, keys []schema.Key) (differing []schema.Key, _ error) {
	ctx = audit.WithAction(ctx, audit.Switch)
	ctx = p.ownWrites(ctx)
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		originals, copies, err := p.readBoth(ctx, some)
		if err != nil {
			return nil, err
		}
		found := map[likeness][]schema.Key{}
		for _, key := range some {
			verdict := p.compare(originals.rows[key], copies.rows[key])
			found[verdict] = append(found[verdict], key)
		}
		if !p.onlyCopies {
			differing = append(differing, slices.Concat(found[outdated], found[surplus])...)
			continue
		}
		kept, err := p.deleteEnded(ctx, found[surplus], originals, copies.at)
		if err != nil {
			return nil, err
		}
		undated, err := p.redate(ctx, found[misdated], originals, copies.at)
		if err != nil {
			return nil, err
		}
		differing = append(differing, slices.Concat(found[outdated], kept, undated)...)
	}
	return differing, nil
}

// ownWrites marks a context's writes to the successor as no client's, so that they are not forwarded.
func (p *pair) ownWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, attemptKey{}, &attempt{def: p.next.Collection})
}

// deleteSurplus deletes the copies whose originals were taken down or have expired, and returns the other keys.
// A row that never had an original may be the only one of its kind.
func (p *pair) deleteSurplus(ctx context.Context, keys []schema.Key, originals rowPage, since hlc.Timestamp) (kept []schema.Key, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	recorded, err := p.takenDown(ctx, p.old, keys)
	if err != nil {
		return nil, err
	}
	var gone []schema.Key
	for _, key := range keys {
		if originals.rows[key] != nil || slices.Contains(recorded, key) {
			gone = append(gone, key)
		} else {
			kept = append(kept, key)
		}
	}
	if len(gone) == 0 {
		return kept, nil
	}
	_, changed, err := p.g.WriteIf(ctx, p.next.ID, Mutation{Deletes: gone}, protocol.Condition{UnchangedSince: since})
	return append(kept, changed...), err
}

// deleteTakenDown applies deleteSurplus to the successor's rows that pass a filter and have no original.
func (p *pair) deleteTakenDown(ctx context.Context, which *filter.Expr) error {
	for rest := which; ; {
		copies, err := p.readPage(ctx, p.next, rest, comparedKeys, false)
		if err != nil || len(copies.rows) == 0 {
			return err
		}
		keys := slices.SortedFunc(maps.Keys(copies.rows), schema.Key.Compare)
		originals, err := p.readKeys(ctx, p.old, keys, false)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key schema.Key) bool { return originals.rows[key] != nil })
		if _, err := p.deleteSurplus(p.ownWrites(ctx), keys, originals, copies.at); err != nil || copies.last == nil {
			return err
		}
		rest = which.After(&p.next.Schema, *copies.last)
	}
}

// takenDown returns those of some keys with no row in s that are banned, or have a delete on record.
// They are the keys that the dry run of an edit would not insert.
func (p *pair) takenDown(ctx context.Context, s side, keys []schema.Key) ([]schema.Key, error) {
	c, err := p.g.Writable(ctx, s.ID)
	if err != nil {
		return nil, err
	}
	now, err := p.g.Now(ctx, s.ID)
	if err != nil {
		return nil, err
	}
	insert := schema.Edit{Patches: schema.Rows{Keys: keys, Attrs: make([][]byte, len(keys))}, OnMissing: schema.InsertMissing}
	w, err := shardclient.NewEdit(&insert, nil, nil, now, len(s.Shards))
	if err != nil {
		return nil, err
	}
	w.Retry.DryRun, w.BanMode = true, protocol.SkipBanned
	_, skipped, err := c.Logs.Write(ctx, w)
	return skipped, p.g.Explain(s.ID, err)
}

// redate gives some copies their originals' times of writing, and returns the keys that changed before it could.
func (p *pair) redate(ctx context.Context, keys []schema.Key, originals rowPage, since hlc.Timestamp) (changed []schema.Key, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	copies, err := p.readKeys(ctx, p.next, keys, true)
	if err != nil || len(copies.rows) < len(keys) {
		return keys, err
	}
	var rows schema.Rows
	for _, key := range keys {
		rows.Append(p.dated(*copies.rows[key], originals.rows[key]))
	}
	_, changed, err = p.g.WriteIf(ctx, p.next.ID, Mutation{Rows: rows, SkipBanned: true, dated: true}, protocol.Condition{UnchangedSince: since})
	return changed, err
}

// scanPage compares the next rows after a key, or the first if that is nil. It returns the keys that
// looked different, and the last that it covered, which is nil at the end.
func (p *pair) scanPage(ctx context.Context, after *schema.Key) (suspects []schema.Key, through *schema.Key, _ error) {
	var pages [2]rowPage
	var reads errgroup.Group
	for i, s := range []side{p.old, p.next} {
		var rest *filter.Expr
		if after != nil {
			rest = rest.After(&s.Schema, *after)
		}
		reads.Go(func() (err error) {
			pages[i], err = p.readPage(ctx, s, rest, read.MaxLimit, false)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, nil, err
	}
	originals, copies := pages[0], pages[1]
	through = originals.last
	if through == nil || copies.last != nil && copies.last.Compare(*through) < 0 {
		through = copies.last
	}
	covered := func(key schema.Key) bool { return through == nil || key.Compare(*through) <= 0 }
	for key, original := range originals.rows {
		if covered(key) && p.compare(original, copies.rows[key]) != alike {
			suspects = append(suspects, key)
		}
	}
	for key, copied := range copies.rows {
		if covered(key) && originals.rows[key] == nil && p.next.shows(copied) {
			suspects = append(suspects, key)
		}
	}
	return suspects, through, nil
}

// repeatDeletes takes keys that have changed in the old collection. It deletes from the
// successor those that now have no original, unless they have changed there since a snapshot.
func (p *pair) repeatDeletes(ctx context.Context, keys []schema.Key, since hlc.Timestamp) error {
	ctx = audit.WithAction(ctx, audit.Switch)
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		originals, err := p.readKeys(ctx, p.old, some, false)
		if err != nil {
			return err
		}
		gone := slices.DeleteFunc(some, func(key schema.Key) bool { return originals.rows[key] != nil })
		_, _, err = p.g.WriteIf(p.ownWrites(ctx), p.next.ID, Mutation{Deletes: gone}, protocol.Condition{UnchangedSince: since, FromClient: true})
		if err != nil {
			return err
		}
	}
	return nil
}
