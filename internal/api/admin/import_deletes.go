package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// An import's files are older than its start, so it writes no key that has been deleted under its name since then.
// It catches up with the deletes before each batch, and the batch's own guard covers the time from there on.

// maxDeletedSince keeps the command's memory to about 2 GB.
const maxDeletedSince = 50_000_000

type importDeletesRequest struct {
	Collection catalog.ID
	After      hlc.Timestamp
	// EarlierHoldersOf, unless empty, also asks for the deletes that other collections took under this name.
	EarlierHoldersOf string
	// WithoutTruncates is for the time before a run began. Whoever empties a collection and then imports wants the rows back.
	WithoutTruncates bool
	// OnlyByKey leaves out the deletes that may have been made to clear the way for an import.
	OnlyByKey bool
}

// ignores reports whether the import may write a key in spite of a delete.
func (r importDeletesRequest) ignores(e takedown.Entry) bool {
	return e.Cause == schema.Expiry || e.Cause == schema.Truncate && r.WithoutTruncates || e.Cause != schema.Takedown && r.OnlyByKey
}

// followDeletes reads the deletes since a start, or from now on if that is zero. It returns the start, or zero if the deletes cannot be told.
func (x *Importer) followDeletes(ctx context.Context, id catalog.ID, start hlc.Timestamp) (_ hlc.Timestamp, err error) {
	x.deleted = map[takedown.Digest]bool{}
	r := importDeletesRequest{Collection: id, After: hlc.Max}
	if start != 0 {
		r.After, r.EarlierHoldersOf = start, x.Name
	}
	x.through, err = x.readDeletes(ctx, x.deleted, r)
	return cmp.Or(start, x.through), err
}

// readDeletes adds to a set of keys, and returns how far it has read. That is x.through if it has read nothing.
func (x *Importer) readDeletes(ctx context.Context, keys map[takedown.Digest]bool, r importDeletesRequest) (through hlc.Timestamp, err error) {
	err = persist(ctx, func(ctx context.Context) error {
		return x.Client.call(ctx, "import-deletes", r, &through, decodeEntries(func(entries []takedown.Entry) error {
			for _, e := range entries {
				keys[e.Key] = true
			}
			if len(keys) > maxDeletedSince {
				return fmt.Errorf("over %d keys have been deleted since the import began; import newer files, with --new", maxDeletedSince)
			}
			return nil
		}))
	})
	if errors.Is(err, errNoRoute) {
		return x.through, nil // The gateway has yet to be upgraded.
	}
	if err != nil {
		return x.through, err
	}
	return through, nil
}

// catchUp reads the deletes since the last look.
func (x *Importer) catchUp(ctx context.Context, id catalog.ID) (err error) {
	if x.through != 0 {
		x.through, err = x.readDeletes(ctx, x.deleted, importDeletesRequest{Collection: id, After: x.through})
	}
	return err
}

// withoutDeleted returns the rows that may be written, and the others' keys.
func (x *Importer) withoutDeleted(ctx context.Context, id catalog.ID, rows *schema.Rows) (kept *schema.Rows, deleted []schema.Key, err error) {
	err = x.catchUp(ctx, id)
	if err != nil || len(x.deleted) == 0 {
		return rows, nil, err
	}
	kept = &schema.Rows{}
	for i, key := range rows.Keys {
		if x.deleted[takedown.DigestOf(key)] {
			deleted = append(deleted, key)
		} else {
			kept.Append(rows.Row(i))
		}
	}
	return kept, deleted, nil
}

// importDeletes answers with the time up to which it has sent the deletes, or with zero if the collection hasUnmarkedPurges.
// It then sends only those of earlier holders.
// It needs the object store only for deletes that have been sealed, so an import goes on through an outage.
func (s *Server) importDeletes(ctx context.Context, r importDeletesRequest, out reply) error {
	recent, err := s.recentDeletes(ctx, r.Collection, r.After)
	def := s.State.Catalog().Get(r.Collection)
	switch {
	case s.State.Catalog().Closed(r.Collection):
		return failure.NotFound.Errorf("the collection has been dropped")
	case err != nil:
		return failure.Unavailable.Errorf("cannot read what has been deleted since the import began: %v", err)
	}
	send := func(entries []takedown.Entry) error {
		return out.data(takedown.Marshal(slices.DeleteFunc(entries, r.ignores)), 0)
	}
	after := clientsAfter(def, r.After)
	named := after
	if r.EarlierHoldersOf != "" {
		named = s.State.Catalog().ServedSince(def, r.EarlierHoldersOf, after)
		if err := s.earlierHoldersDeletes(ctx, def, r, send); err != nil {
			return err
		}
	}
	if s.hasUnmarkedPurges(def) {
		return out.answer(0)
	}
	reading, err := s.readLive(ctx, def, after, recent, only(named, hlc.Max, send))
	if err == nil {
		err = checkWhole(def, reading)
	}
	if err != nil {
		return err
	}
	return out.answer(reading.Through)
}

// earlierHoldersDeletes sends the deletes that other collections took while they had the name.
func (s *Server) earlierHoldersDeletes(ctx context.Context, holder *catalog.Collection, r importDeletesRequest, send sendEntries) error {
	left := map[catalog.ID]hlc.Timestamp{}
	for _, move := range s.State.Catalog().MovesOf(r.EarlierHoldersOf) {
		if move.At > r.After {
			left[move.From] = move.At
		}
	}
	if len(left) == 0 && clientsAfter(holder, holder.Created()) <= r.After {
		return nil
	}
	_, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	for _, def := range all {
		until := left[def.ID]
		if def.HasName(r.EarlierHoldersOf) && def.DroppedAt() > r.After {
			until = hlc.Max
		}
		if until == 0 || def.ID == holder.ID || def.Restoring() || s.hasUnmarkedPurges(def) {
			continue
		}
		named := s.State.Catalog().ServedSince(def, r.EarlierHoldersOf, r.After)
		reading, err := s.readTakedowns(ctx, takedownsRequest{def.ID, clientsAfter(def, r.After)}, only(named, until, send))
		if err == nil {
			err = checkWhole(def, reading)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasUnmarkedPurges reports whether some of a collection's deletes may be purges that the record
// does not tell from takedowns. An import must write the rows that have only expired.
func (s *Server) hasUnmarkedPurges(def *catalog.Collection) bool {
	expires := def.Properties.TTL != catalog.TTL{} || def.EndingTTL != catalog.TTL{} || len(def.Expired) > 0
	return expires && !s.State.Catalog().Allows(compat.Attributed)
}

// clientsAfter moves a time past the deletes that a collection's restore replayed.
func clientsAfter(def *catalog.Collection, after hlc.Timestamp) hlc.Timestamp {
	if def.Origin != nil {
		return max(after, def.Origin.Opened)
	}
	return after
}

// only passes on the entries of an interval.
func only(after, through hlc.Timestamp, send sendEntries) sendEntries {
	return func(entries []takedown.Entry) error {
		return send(slices.DeleteFunc(entries, func(e takedown.Entry) bool { return e.Time <= after || e.Time > through }))
	}
}

func checkWhole(def *catalog.Collection, reading Reading) error {
	if len(reading.Gaps) == 0 {
		return nil
	}
	return failure.Unavailable.Errorf("the record of the deletes in %q since the import began has expired or cannot be read; "+
		"to do without it, remove the deleted rows from the file, add --new, and give --skip a plain count or none", def.Name)
}
