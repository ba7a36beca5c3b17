// Package filterdelete deletes or bans the rows that pass a filter.
//
// Invariant: it deletes a row only if the row matches at the point in its shard's log where the delete lands.
// A row that matches from the start of the call to its end is always deleted, however often it is rewritten.
package filterdelete

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// recheckKeys is how many skipped keys are read again at once. The read must be quick,
	// so that its snapshot is still in the shards' logs when the delete arrives.
	recheckKeys = 2048
	// maxFruitlessRechecks ends a delete whose keys the shards go on skipping, as they do if
	// the rows keep changing and the filter is too expensive for a leader to evaluate.
	maxFruitlessRechecks = 50
	// pageKeyBytes is about how much text the keys of one page may have.
	pageKeyBytes = 16 << 20
)

// Gateway is the part of a *gateway.Gateway that a delete by filter needs.
type Gateway interface {
	Now(ctx context.Context, id catalog.ID) (hlc.Timestamp, error)
	Read(ctx context.Context, id catalog.ID, q gateway.Query) (gateway.Answer, error)
	Write(ctx context.Context, id catalog.ID, m gateway.Mutation) (hlc.Timestamp, error)
	WriteIf(ctx context.Context, id catalog.ID, m gateway.Mutation, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error)
	CompareCopies(ctx context.Context, id catalog.ID, keys []schema.Key, reserve func(int64) error) (gateway.Copies, error)
	AwaitCopies(ctx context.Context, id catalog.ID, keys []schema.Key, reserve func(int64) error) error
}

// Rows are the rows of a collection that pass a filter.
type Rows struct {
	Collection *catalog.Collection
	Filter     *filter.Expr
}

// Request is one attempt at a delete by filter.
type Request struct {
	Rows
	Ban            *ban.Order    // unless nil, the keys are also banned
	UnchangedSince hlc.Timestamp // unless zero, only the keys that are unchanged since then are deleted
	Retry          shardclient.Retry
	// Start is nil unless another attempt at the same call may run beside this one.
	Start *FirstSnapshot
	// Replaced is nil unless a change of model may still be copying rows from another collection.
	// It then has that collection and the same filter there, or neither if the filter makes no sense there.
	Replaced *Rows
	// Reserve is asked before the call holds so many bytes of scratch memory.
	Reserve func(bytes int64) error
	// Redefined is called if a delete with no ban finds that Collection is outdated. An error stops the delete.
	Redefined func(context.Context) error
}

// Result says what a delete did.
type Result struct {
	Deleted int64
	At      hlc.Timestamp
	Changed []schema.Key // the matching keys that UnchangedSince spared
}

// deletion is a Request in progress.
type deletion struct {
	Request
	gateway Gateway
	deleted int64
	changed []schema.Key
	began   hlc.Timestamp // see protocol.GuardFlags; zero until it has a snapshot
	// others, unless zero, is the dry run that asks whether another attempt at the call has ended since its Earliest.
	others shardclient.Retry
	// outdated has the keys that matched by a version that a copy is about to replace.
	outdated []schema.Key
}

// Run finds rows by Strong scans, and deletes them a page at a time.
func Run(ctx context.Context, g Gateway, r Request) (Result, error) {
	ctx = audit.WithAction(ctx, audit.DeleteByFilter)
	d := deletion{Request: r, gateway: g}
	if r.Start != nil {
		d.watchOthers()
	}
	err := d.deleteAll(ctx)
	if errors.Is(err, shardclient.ErrSuperseded) && !r.Retry.Late && NoneMatch(ctx, g, r.Collection.ID, r.Filter, r.Replaced) {
		err = nil // Its rows are gone, so there is nothing to repeat.
	}
	result := Result{Deleted: d.deleted, Changed: d.changed}
	if err == nil {
		// A row may have been missed only because somebody else's delete, not yet
		// acknowledged, got there first. This write waits until every gateway
		// knows of that one too. It also records that this call has run to its end.
		ended := shardclient.Retry{Fingerprint: r.Retry.Fingerprint, GuardFlags: protocol.GuardFlags{Began: d.began}}
		result.At, err = g.Write(ctx, r.Collection.ID, gateway.Mutation{Confirm: true, Retry: ended})
	}
	if err != nil && d.deleted > 0 {
		err = failure.Unknown.Errorf("%d rows were deleted, and then: %v", d.deleted, err)
	}
	return result, err
}

func (d *deletion) deleteAll(ctx context.Context) error {
	if err := d.checkAge(ctx, d.Retry); err != nil {
		return err
	}
	if err := d.checkSpelling(ctx); err != nil {
		return err
	}
	if err := d.deleteUncopied(ctx); err != nil {
		return err
	}
	if err := d.deletePages(ctx); err != nil {
		return err
	}
	return d.deleteOutdated(ctx)
}

// deletePages deletes the matching rows in the order of their keys. Many collections allow far longer
// keys than they have, so each page but the first is sized by the longest key of the one before.
func (d *deletion) deletePages(ctx context.Context) error {
	limit, whole := read.FirstLimit(d.Filter)
	safeLimit := pageLimit(d.Collection.Schema.Key.MaxLength)
	if !whole {
		limit = safeLimit
	}
	for rest := d.Filter; ; {
		keys, at, err := d.find(ctx, rest, limit)
		if errors.Is(err, failure.TooLarge) && !whole && limit > safeLimit {
			limit = safeLimit
			continue
		}
		if err != nil || len(keys) == 0 {
			return err
		}
		err = d.deleteKeys(ctx, keys, at)
		if err != nil || whole || len(keys) < limit {
			return err
		}
		rest = d.Filter.After(&d.Collection.Schema, keys[len(keys)-1])
		longest := slices.MaxFunc(keys, func(a, b schema.Key) int { return len(a.Str) - len(b.Str) })
		limit = pageLimit(len(longest.Str))
	}
}

// pageLimit returns how many keys of some length a page may have.
func pageLimit(keyLength int) int { return min(read.MaxLimit, pageKeyBytes/max(keyLength, 1)) }

// find returns the lowest keys whose rows pass a filter, and the Strong snapshot at which they do.
func (d *deletion) find(ctx context.Context, which *filter.Expr, limit int) ([]schema.Key, hlc.Timestamp, error) {
	request := read.Scan(which, limit)
	answer, err := d.gateway.Read(ctx, d.Collection.ID, gateway.Query{Requests: []read.Request{request}, Reserve: d.Reserve})
	if err == nil && d.began == 0 {
		d.began = answer.Snapshot
	}
	if err == nil && answer.Epoch > d.Collection.Epoch && d.Ban == nil {
		err = d.Redefined(ctx)
	}
	if err == nil && len(answer.Results[0].Hits) > 0 {
		err = d.checkOthers(ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	return keysOf(answer), answer.Snapshot, nil
}

func keysOf(answer gateway.Answer) []schema.Key {
	keys := make([]schema.Key, len(answer.Results[0].Hits))
	for i, hit := range answer.Results[0].Hits {
		keys[i] = hit.Key
	}
	return keys
}

// deleteUnchanged is deleteKeys for a call with a condition of its own, which spares the keys that have changed.
func (d *deletion) deleteUnchanged(ctx context.Context, keys []schema.Key, at hlc.Timestamp) error {
	if d.UnchangedSince > at {
		return failure.Invalid.Errorf("if_unchanged_since is later than the collection's newest snapshot")
	}
	for len(keys) > 0 {
		n := gateway.ConditionalBatch(keys)
		skipped, err := d.deleteIf(ctx, keys[:n], protocol.Condition{UnchangedSince: d.UnchangedSince, FromClient: true})
		if err != nil {
			return err
		}
		d.changed, keys = append(d.changed, skipped...), keys[n:]
		if len(d.changed) > read.MaxLimit || gateway.ConditionalBatch(d.changed) < len(d.changed) {
			return failure.Invalid.Errorf("too many matching rows have changed since if_unchanged_since, or that snapshot is too old to tell")
		}
	}
	return nil
}

// deleteKeys deletes rows that matched at a snapshot, and rechecks those that may have changed since.
func (d *deletion) deleteKeys(ctx context.Context, keys []schema.Key, at hlc.Timestamp) error {
	keys, err := d.setAsideOutdated(ctx, keys)
	if err != nil {
		return err
	}
	if d.UnchangedSince != 0 {
		return d.deleteUnchanged(ctx, keys, at)
	}
	for len(keys) > 0 {
		n := gateway.ConditionalBatch(keys)
		skipped, err := d.deleteIf(ctx, keys[:n], protocol.Condition{UnchangedSince: at})
		if err != nil {
			return err
		}
		for again := range slices.Chunk(skipped, recheckKeys) {
			if err := d.recheck(ctx, again); err != nil {
				return err
			}
		}
		keys = keys[n:]
	}
	return nil
}

// recheck reads some keys again and deletes those that still match, until none is skipped.
// These keys may be hot, so the filter goes with the delete for the leaders to evaluate.
func (d *deletion) recheck(ctx context.Context, keys []schema.Key) error {
	for fruitless := 0; fruitless < maxFruitlessRechecks; {
		matching, at, err := d.find(ctx, d.Filter.Among(&d.Collection.Schema, keys), len(keys))
		if err == nil {
			matching, err = d.setAsideOutdated(ctx, matching)
		}
		if err != nil || len(matching) == 0 {
			return err
		}
		skipped, err := d.deleteIf(ctx, matching, protocol.Condition{UnchangedSince: at, OrMatches: d.Filter})
		if err == nil {
			skipped, err = d.dropCovered(ctx, skipped)
		}
		if err != nil || len(skipped) == 0 {
			return err
		}
		if len(skipped) == len(keys) {
			fruitless++
		} else {
			keys, fruitless = skipped, 0
		}
	}
	return errKeepChanging(len(keys))
}

func errKeepChanging(rows int) error {
	return failure.Unavailable.Errorf("%d matching rows could not be deleted because they keep changing; "+
		"retry, use a simpler filter, or delete them by key", rows)
}

// without returns the keys that are not among some sorted others.
func without(keys, others []schema.Key) []schema.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool {
		_, found := slices.BinarySearchFunc(others, key, schema.Key.Compare)
		return found
	})
}

// deleteIf deletes the keys that meet a condition, counts them, and returns the others in order.
func (d *deletion) deleteIf(ctx context.Context, keys []schema.Key, condition protocol.Condition) ([]schema.Key, error) {
	copies := min(len(keys), len(d.Collection.Shards)) // Each shard is sent the condition's filter.
	if err := d.Reserve(int64(copies * condition.OrMatches.Size())); err != nil {
		return nil, err
	}
	retry := shardclient.Retry{Sent: d.Retry.Sent}
	retry.Stated = d.Retry.Stated
	if d.others.Fingerprint != 0 {
		retry.Fingerprint, retry.Unkeyed, retry.Began = d.others.Fingerprint, true, d.began
		if condition.OrMatches != nil {
			// Another attempt may end after checkOthers has answered, so the shards must check again as they delete.
			retry.Earliest = d.others.Earliest
		}
	}
	_, skipped, err := d.gateway.WriteIf(ctx, d.Collection.ID, gateway.Mutation{Deletes: keys, Retry: retry, Ban: d.Ban}, condition)
	if err != nil {
		return nil, err
	}
	d.deleted += int64(len(keys) - len(skipped))
	slices.SortFunc(skipped, schema.Key.Compare)
	return skipped, nil
}
