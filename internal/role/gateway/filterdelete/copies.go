package filterdelete

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file orders a delete with the copies that a change of model makes. See docs/guide/aliases.md.

// deleteUncopied deletes the keys that match in the replaced collection and are absent or outdated here, so that their copies are skipped.
// It must come before deletePages, which finds any copy that lands meanwhile.
func (d *deletion) deleteUncopied(ctx context.Context) error {
	return eachOriginalPage(ctx, d.gateway, d.Replaced, d.Reserve, func(keys []schema.Key) error {
		if d.UnchangedSince != 0 { // The call then reports those rows as changed.
			return d.gateway.AwaitCopies(ctx, d.Collection.ID, keys, d.Reserve)
		}
		return d.deleteOwed(ctx, keys)
	})
}

var errCopyOwed = errors.New("a copy may be owed")

// noneOwed reports whether it is known that deleteUncopied would find nothing to delete.
func noneOwed(ctx context.Context, g Gateway, id catalog.ID, old *Rows) bool {
	err := eachOriginalPage(ctx, g, old, nil, func(keys []schema.Key) error {
		copies, err := g.CompareCopies(ctx, id, keys, nil)
		if len(copies.Absent)+len(copies.Outdated) > 0 {
			return errCopyOwed
		}
		return err
	})
	return err == nil
}

// eachOriginalPage visits the keys that match in a Request's Replaced, until visit fails.
func eachOriginalPage(ctx context.Context, g Gateway, old *Rows, reserve func(int64) error, visit func([]schema.Key) error) error {
	if old == nil || old.Collection == nil {
		return nil
	}
	limit := min(recheckKeys, pageLimit(16*old.Collection.Schema.Key.MaxLength)) // A page must fit one conditional delete.
	for rest := old.Filter; ; {
		answer, err := g.Read(ctx, old.Collection.ID, gateway.Query{Requests: []read.Request{read.Scan(rest, limit)}, Reserve: reserve})
		if errors.Is(err, failure.NotFound) {
			return nil
		}
		if err != nil || len(answer.Results[0].Hits) == 0 {
			return err
		}
		keys := keysOf(answer)
		if err := visit(keys); err != nil || len(keys) < limit {
			return err
		}
		rest = old.Filter.After(&old.Collection.Schema, keys[len(keys)-1])
	}
}

// deleteOwed deletes those of some keys that are absent or outdated. It looks again at
// any that is written meanwhile, since that copy may be of an older version still.
func (d *deletion) deleteOwed(ctx context.Context, keys []schema.Key) error {
	for range maxFruitlessRechecks {
		copies, err := d.gateway.CompareCopies(ctx, d.Collection.ID, keys, d.Reserve)
		owed := slices.Concat(copies.Absent, copies.Outdated)
		if err != nil || len(owed) == 0 {
			return err
		}
		slices.SortFunc(owed, schema.Key.Compare)
		// This makes the checks that must follow the snapshot of any delete.
		present, _, err := d.find(ctx, (*filter.Expr)(nil).Among(&d.Collection.Schema, owed), len(owed))
		if err != nil {
			return err
		}
		counted := d.deleted
		keys, err = d.deleteIf(ctx, owed, protocol.Condition{UnchangedSince: copies.Snapshot})
		if err != nil {
			return err
		}
		d.deleted = counted + int64(len(without(present, keys)))
		keys, err = d.dropCovered(ctx, keys)
		if err != nil {
			return err
		}
	}
	return errKeepChanging(len(keys))
}

// setAsideOutdated returns those of some matching keys whose rows are not outdated, and keeps the others for deleteOutdated.
func (d *deletion) setAsideOutdated(ctx context.Context, keys []schema.Key) ([]schema.Key, error) {
	if d.Replaced == nil {
		return keys, nil
	}
	var current []schema.Key
	for batch := range slices.Chunk(keys, recheckKeys) {
		copies, err := d.gateway.CompareCopies(ctx, d.Collection.ID, batch, d.Reserve)
		if err != nil {
			return nil, err
		}
		d.outdated = append(d.outdated, copies.Outdated...)
		current = append(current, without(batch, copies.Outdated)...)
	}
	if len(d.outdated) > read.MaxLimit {
		return nil, failure.Unavailable.Errorf("over %d matching rows have newer versions that have yet to be copied to this collection", read.MaxLimit)
	}
	return current, nil
}

// deleteOutdated waits for the copies of the rows that were set aside, and deletes those that still match. Their originals
// cannot settle that, since the filter may use a field that only copies have. It comes last, so that no other row waits.
func (d *deletion) deleteOutdated(ctx context.Context) error {
	for len(d.outdated) > 0 {
		n := min(len(d.outdated), recheckKeys)
		keys := slices.SortedFunc(slices.Values(d.outdated[:n]), schema.Key.Compare)
		d.outdated = d.outdated[n:]
		if err := d.gateway.AwaitCopies(ctx, d.Collection.ID, keys, d.Reserve); err != nil {
			return err
		}
		matching, at, err := d.find(ctx, d.Filter.Among(&d.Collection.Schema, keys), len(keys))
		if err == nil {
			err = d.deleteKeys(ctx, matching, at)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
