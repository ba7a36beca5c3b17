package ops

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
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

// filterDelete is one delete by filter in progress. It deletes a row only if the row matches
// at the point in its shard's log where the delete lands. A row that matches from the start
// of the call to its end is always deleted, however often it is rewritten.
type filterDelete struct {
	collection Collection
	which      *filter.Expr
	retry      shardclient.Retry
	deleted    int64
	options    DeleteOptions
	changed    []schema.Key  // the matching keys that options.UnchangedSince has spared
	began      hlc.Timestamp // see protocol.GuardFlags; zero until it has a snapshot
	// others, unless zero, is the dry run that asks whether another attempt at the call has ended since its Earliest.
	others shardclient.Retry
	// overtaken is that dry run's error, once it has said so. The caller may then have moved on, so only rows that are
	// unchanged since pinned, or else began, are deleted.
	overtaken error
	doubtful  int           // the newer rows that were spared, and that may have matched throughout
	pinned    hlc.Timestamp // see keepSnapshot
}

// Race is what an entry point knows of the other attempts at a delete by filter, which may run beside this one.
type Race interface {
	// Snapshot waits for the Strong snapshot that the attempt asked for as it arrived, or returns zero if that came late.
	// The attempt need not delete a row that is written after it.
	Snapshot() hlc.Timestamp
	// RetriesHeld reports whether the attempt's own retries are kept from ending before RetryEndsAfter.
	RetriesHeld() bool
	// RetryEndsAfter returns the time from which the end of an identical call may be that of the attempt's own retry.
	RetryEndsAfter() time.Time
}

// Deleted is what a delete has done, even if it then failed.
type Deleted struct {
	Count  int64
	At     hlc.Timestamp
	Spared []schema.Key // by DeleteOptions.UnchangedSince, in order; set only if the delete ran to its end
}

// DeleteMatching finds rows by Strong scans, and deletes them a page at a time. Start is nil unless the caller may resend the call.
func (c Collection) DeleteMatching(ctx context.Context, which *filter.Expr, options DeleteOptions, retry shardclient.Retry, start Race) (Deleted, error) {
	if err := From(ctx).BeginFilterDelete(); err != nil {
		return Deleted{}, err
	}
	d := filterDelete{collection: c, which: which, options: options, retry: shardclient.Retry{Sent: retry.Sent}}
	d.retry.Stated = retry.Stated
	if start != nil && !start.RetriesHeld() {
		start.Snapshot() // A retry could otherwise end between the question and the snapshot.
	}
	err := d.checkAge(ctx, retry)
	if start != nil && err == nil {
		d.began = start.Snapshot()
		d.others = shardclient.Retry{
			Earliest: start.RetryEndsAfter(), Fingerprint: retry.Fingerprint,
			GuardFlags: protocol.GuardFlags{Unkeyed: true, DryRun: true},
		}
	}
	if err == nil {
		err = d.checkSpelling(ctx)
	}
	if err == nil {
		err = d.deletePages(audit.WithAction(gateway.WithCause(ctx, schema.ByFilter), audit.DeleteByFilter))
	}
	if err == nil && d.doubtful > 0 {
		err = fmt.Errorf("%d matching rows that were written during the call are left, since an identical call ended first: %w", d.doubtful, d.overtaken)
	}
	if errors.Is(err, shardclient.ErrSuperseded) && !retry.Late && c.NoneMatch(ctx, which) {
		err = nil // Its rows are gone, so there is nothing to repeat.
	}
	result := Deleted{Count: d.deleted}
	if err == nil {
		// A row may have been missed only because somebody else's delete, not yet
		// acknowledged, got there first. This write waits until every gateway
		// knows of that one too. It also records that this call has run to its end.
		ended := shardclient.Retry{Fingerprint: retry.Fingerprint, GuardFlags: protocol.GuardFlags{Began: d.began, Sending: retry.Sending}}
		result.At, err = c.Gateway.Write(ctx, c.ID, gateway.Mutation{Confirm: true, Retry: ended})
	}
	if err == nil {
		result.Spared = d.changed
	}
	if errors.Is(err, gateway.ErrDecodeAgain) && result.Count > 0 {
		return result, gateway.DecodeAgainError(true)
	}
	if errors.Is(err, gateway.ErrNameMoved) && result.Count > 0 {
		return result, failure.Unknown.Errorf("%d rows were deleted, and then: %w", result.Count, gateway.ErrNameMoved)
	}
	if err != nil && result.Count > 0 {
		err = failure.Unknown.Errorf("%d rows were deleted, and then: %v", result.Count, err)
	}
	return result, err
}

// WouldRepeat reports whether a delete by filter is known to repeat an earlier one, and may find rows.
func (c Collection) WouldRepeat(ctx context.Context, which *filter.Expr, retry shardclient.Retry) bool {
	retry.Late = false
	d := filterDelete{collection: c}
	return errors.Is(d.checkAge(ctx, retry), shardclient.ErrSuperseded) && !c.NoneMatch(ctx, which)
}

// checkAge returns shardclient.ErrSuperseded if the call may have run to its end before. It also does if the
// attempt may be late, since any row that it would find may then be newer than it is.
func (d *filterDelete) checkAge(ctx context.Context, retry shardclient.Retry) error {
	if retry.Sending != 0 && (retry.Late || retry.ResentSince.IsZero()) { // Otherwise the dry run below finds a copy too.
		ask := shardclient.Retry{Fingerprint: retry.Fingerprint, GuardFlags: protocol.GuardFlags{Sending: retry.Sending, Unkeyed: true, DryRun: true}}
		_, err := d.collection.Gateway.Write(ctx, d.collection.ID, gateway.Mutation{Confirm: true, Retry: ask})
		if errors.Is(err, shardclient.ErrCopied) {
			return err
		}
	}
	if retry.Late {
		return failure.Invalid.Errorf("%w: this delete may have been held up", shardclient.ErrSuperseded)
	}
	if retry.ResentSince.IsZero() {
		return nil
	}
	retry.DryRun = true
	_, err := d.collection.Gateway.Write(ctx, d.collection.ID, gateway.Mutation{Confirm: true, Retry: retry})
	return err
}

// checkOthers sets d.overtaken if another attempt at the call may have ended while this one was
// running. The caller has then moved on, and the rows that this one has just found may be its later writes.
func (d *filterDelete) checkOthers(ctx context.Context) error {
	now := time.Now()
	if d.others.Fingerprint == 0 || d.overtaken != nil || !now.After(d.others.Earliest) {
		return nil
	}
	d.others.Began = d.began
	_, err := d.collection.Gateway.Write(ctx, d.collection.ID, gateway.Mutation{Confirm: true, Retry: d.others})
	d.others.Earliest = now // A long delete must not need the shards to remember back to its start.
	if errors.Is(err, shardclient.ErrSuperseded) {
		d.overtaken, err = err, nil
	}
	return err
}

// deletePages deletes the matching rows in the order of their keys. Many collections allow far longer
// keys than they have, so each page but the first is sized by the longest key of the one before.
func (d *filterDelete) deletePages(ctx context.Context) error {
	limit, whole := read.FirstLimit(d.which)
	safeLimit := pageLimit(d.collection.Schema.Key.MaxLength)
	if !whole {
		limit = safeLimit
	}
	for rest := d.which; ; {
		keys, at, err := d.find(ctx, rest, limit)
		if errors.Is(err, failure.TooLarge) && !whole && limit > safeLimit {
			limit = safeLimit
			continue
		}
		if err != nil || len(keys) == 0 {
			return err
		}
		if !whole && len(keys) == limit {
			if err := d.keepSnapshot(ctx); err != nil {
				return err
			}
		}
		live, err := d.deleteHidden(ctx, keys, at)
		if err == nil {
			err = d.deleteKeys(ctx, live, at)
		}
		if err != nil || whole || len(keys) < limit {
			return err
		}
		rest = d.which.After(&d.collection.Schema, keys[len(keys)-1])
		longest := slices.MaxFunc(keys, func(a, b schema.Key) int { return len(a.Str) - len(b.Str) })
		limit = pageLimit(len(longest.Str))
	}
}

// pageLimit returns how many keys of some length a page may have.
func pageLimit(keyLength int) int { return min(read.MaxLimit, pageKeyBytes/max(keyLength, 1)) }

// find returns the lowest keys whose rows pass a filter, and the Strong snapshot at which they do.
func (d *filterDelete) find(ctx context.Context, which *filter.Expr, limit int) ([]schema.Key, hlc.Timestamp, error) {
	request := read.Scan(which, limit)
	answer, err := d.collection.Gateway.Read(ctx, d.collection.ID, gateway.Query{Requests: []read.Request{request}, Reserve: From(ctx).ReserveScratch})
	if err == nil && d.began == 0 {
		d.began = answer.Snapshot
	}
	if err == nil && answer.Epoch > d.collection.Epoch {
		err = ErrRedefined
	}
	if err == nil && len(answer.Results[0].Hits) > 0 {
		err = d.checkOthers(ctx)
	}
	if err != nil {
		return nil, 0, err
	}
	return KeysOf(answer.Results[0].Hits), answer.Snapshot, nil
}

// deleteUnchanged is deleteKeys for a call with a condition of its own, which spares the keys that have changed.
func (d *filterDelete) deleteUnchanged(ctx context.Context, keys []schema.Key, at hlc.Timestamp) error {
	if d.mustStop() {
		return d.overtaken
	}
	if d.options.UnchangedSince > at {
		return failure.Invalid.Errorf("%s is later than the collection's newest snapshot", ConditionName)
	}
	for len(keys) > 0 {
		n := gateway.ConditionalBatch(keys)
		skipped, err := d.deleteIf(ctx, keys[:n], protocol.Condition{UnchangedSince: d.options.UnchangedSince, FromClient: true})
		if err != nil {
			return err
		}
		d.changed, keys = append(d.changed, skipped...), keys[n:]
		if len(d.changed) > read.MaxLimit || gateway.ConditionalBatch(d.changed) < len(d.changed) {
			return failure.Invalid.Errorf("too many matching rows have changed since %s, or that snapshot is too old to tell", ConditionName)
		}
	}
	return nil
}

// deleteKeys deletes rows that matched at a snapshot, and rechecks those that may have changed since.
func (d *filterDelete) deleteKeys(ctx context.Context, keys []schema.Key, at hlc.Timestamp) error {
	if d.options.UnchangedSince != 0 {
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
func (d *filterDelete) recheck(ctx context.Context, keys []schema.Key) error {
	for fruitless := 0; fruitless < maxFruitlessRechecks; {
		matching, at, err := d.find(ctx, d.which.Among(&d.collection.Schema, keys), len(keys))
		if err != nil || len(matching) == 0 {
			return err
		}
		skipped, err := d.deleteIf(ctx, matching, protocol.Condition{UnchangedSince: at, OrMatches: d.which})
		if err == nil {
			skipped, err = d.dropCovered(ctx, skipped)
		}
		if err != nil || len(skipped) == 0 {
			return err
		}
		if d.mustStop() {
			return d.overtaken
		}
		if d.overtaken != nil {
			d.doubtful += d.countDoubtful(ctx, skipped)
			return nil
		}
		if len(skipped) == len(keys) {
			fruitless++
		} else {
			keys, fruitless = skipped, 0
		}
	}
	return failure.Unavailable.Errorf("%d matching rows could not be deleted because they keep changing; "+
		"retry, use a simpler filter, or delete them by key", len(keys))
}

// keepSnapshot pins a snapshot from before the attempt was overtaken, or renews the pin. Only a delete of several
// pages needs one: the shards may stop being able to say which keys are covered, and the snapshot still shows which rows are new.
func (d *filterDelete) keepSnapshot(ctx context.Context) error {
	if d.others.Fingerprint == 0 || d.pinned == 0 && d.overtaken != nil {
		return nil
	}
	// An empty page after the first counts as an iterator's last, so the pin keeps the deleted rows' bytes for only seconds more.
	answer, ok := d.readPinned(ctx, nil)
	if !ok || d.pinned != 0 {
		return nil
	}
	err := d.checkOthers(ctx)
	if err == nil && d.overtaken == nil {
		d.pinned = answer.Snapshot
		d.readPinned(ctx, nil)
	}
	return err
}

// countDoubtful returns how many of some keys, which match now, may have matched throughout the attempt.
func (d *filterDelete) countDoubtful(ctx context.Context, keys []schema.Key) int {
	if d.pinned != 0 {
		if answer, ok := d.readPinned(ctx, keys); ok {
			return len(answer.Results[0].Hits)
		}
	}
	return len(keys)
}

// readPinned finds which keys match at d.pinned, or pins a new snapshot if that is zero. A takedown goes on without it if it fails.
func (d *filterDelete) readPinned(ctx context.Context, keys []schema.Key) (_ gateway.Answer, ok bool) {
	answer, err := d.collection.Gateway.Read(ctx, d.collection.ID, gateway.Query{
		Requests: []read.Request{read.Scan(d.which.Among(&d.collection.Schema, keys), max(len(keys), 1))},
		Page:     &gateway.Page{Snapshot: d.pinned}, Reserve: From(ctx).ReserveScratch,
	})
	return answer, err == nil && answer.Epoch <= d.collection.Epoch
}

// mustStop reports whether the attempt was overtaken before it deleted a row. Its first snapshot may then be later than
// the other call's end, so it deletes nothing. A challenge can still clear it, since it has no count to lose.
func (d *filterDelete) mustStop() bool { return d.overtaken != nil && d.deleted == 0 }

// dropCovered returns the keys for which no identical call has done this one's work. The shards would go on skipping the others.
func (d *filterDelete) dropCovered(ctx context.Context, keys []schema.Key) ([]schema.Key, error) {
	if d.others.Fingerprint == 0 || len(keys) == 0 {
		return keys, nil
	}
	ask := shardclient.Retry{Fingerprint: d.others.Fingerprint, GuardFlags: protocol.GuardFlags{Unkeyed: true, DryRun: true, Began: d.began}}
	_, covered, err := d.collection.Gateway.WriteIf(ctx, d.collection.ID, gateway.Mutation{Deletes: keys, Retry: ask}, protocol.Condition{UnchangedSince: d.began})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(covered, schema.Key.Compare)
	return slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool {
		_, found := slices.BinarySearchFunc(covered, key, schema.Key.Compare)
		return found
	}), nil
}

// deleteIf deletes the keys that meet a condition, counts them, and returns the others in order.
func (d *filterDelete) deleteIf(ctx context.Context, keys []schema.Key, condition protocol.Condition) ([]schema.Key, error) {
	if d.mustStop() {
		return slices.Clone(keys), nil
	}
	if d.overtaken != nil { // The log may have been trimmed since, and FromClient looks further back.
		condition = protocol.Condition{UnchangedSince: min(condition.UnchangedSince, cmp.Or(d.pinned, d.began)), FromClient: true}
	}
	copies := min(len(keys), len(d.collection.Shards)) // Each shard is sent the condition's filter.
	if err := From(ctx).ReserveScratch(int64(copies * condition.OrMatches.Size())); err != nil {
		return nil, err
	}
	retry := d.retry
	if d.others.Fingerprint != 0 {
		retry.Fingerprint, retry.Unkeyed, retry.Began = d.others.Fingerprint, true, d.began
		if condition.OrMatches != nil {
			// Another attempt may end after checkOthers has answered, so the shards must check again as they delete.
			retry.Earliest = d.others.Earliest
		}
	}
	_, skipped, err := d.collection.Gateway.WriteIf(ctx, d.collection.ID, gateway.Mutation{Deletes: keys, Retry: retry, Ban: d.options.Ban}, condition)
	if err != nil {
		return nil, err
	}
	d.deleted += int64(len(keys) - len(skipped))
	slices.SortFunc(skipped, schema.Key.Compare)
	return skipped, nil
}
