package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

type settledFile struct {
	Collection catalog.ID
	File       []byte
}

// StoreSettled adds a file to a restored collection's list of settled deletes.
func (c Client) StoreSettled(ctx context.Context, id catalog.ID, file []byte) error {
	return persist(ctx, func(ctx context.Context) error { return c.call(ctx, "store-settled", settledFile{id, file}, nil, nil) })
}

func (s *Server) storeSettled(ctx context.Context, r settledFile, _ reply) error {
	return s.Gateway.StoreSettled(ctx, r.Collection, r.File)
}

// Settled passes to visit the intact files of StoreSettled, and returns how many others there are.
func (c Client) Settled(ctx context.Context, id catalog.ID, visit func(file []byte) error) (damaged int, err error) {
	err = c.call(ctx, "settled", id, &damaged, func(next chunk) error { return visit(next.Data) })
	return damaged, err
}

func (s *Server) settled(ctx context.Context, id catalog.ID, out reply) error {
	objects, err := s.Store.List(ctx, gateway.SettledFolder(id))
	if err != nil {
		return err
	}
	damaged := 0
	for _, object := range objects {
		file, err := s.Store.Get(ctx, object.Name)
		if err != nil && !blob.IsLost(err) {
			return failure.Unavailable.Errorf("cannot read the list of held rows: %w", err)
		}
		if err != nil || gateway.SettledName(id, file) != object.Name {
			damaged++
		} else if err := out.data(file, 0); err != nil {
			return err
		}
	}
	return out.answer(damaged)
}

// KeptFilters is what a restored collection still knows of its deletes by filter.
type KeptFilters struct {
	Calls []gateway.DeleteByFilter `json:"-"` // oldest first
	// Erased covers the calls whose filters have been erased, or is zero.
	Erased takedown.Interval
	// Whole says that there were no others. Stalled says that some may be on stream nodes which did not answer.
	Whole, Stalled bool
}

// keptFields is KeptFilters without its methods.
type keptFields KeptFilters

// MarshalJSON gives Whole alone if that says everything. It is the only form that a program from before compat.Attributed reads.
func (k KeptFilters) MarshalJSON() ([]byte, error) {
	if k.Erased == (takedown.Interval{}) && !k.Stalled {
		return json.Marshal(k.Whole)
	}
	return json.Marshal(keptFields(k))
}

// UnmarshalJSON reads either form.
func (k *KeptFilters) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &k.Whole) == nil {
		return nil
	}
	return json.Unmarshal(data, (*keptFields)(k))
}

// Filters returns the deletes by filter of a restored collection, which may have been dropped.
func (c Client) Filters(ctx context.Context, id catalog.ID) (kept KeptFilters, err error) {
	var calls []gateway.DeleteByFilter
	err = c.call(ctx, "filters", id, &kept, func(next chunk) error {
		calls = append(calls, gateway.DeleteByFilter{})
		return codec.Unmarshal(next.Data, &calls[len(calls)-1])
	})
	if errors.Is(err, errNoRoute) {
		return KeptFilters{Whole: true}, nil // Such a gateway stores none.
	}
	slices.SortFunc(calls, func(a, b gateway.DeleteByFilter) int { return cmp.Compare(a.Time, b.Time) })
	kept.Calls = calls
	return kept, err
}

func (s *Server) filters(ctx context.Context, id catalog.ID, out reply) error {
	_, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID == id && def.Origin != nil })
	if i < 0 {
		return out.answer(KeptFilters{})
	}
	collected := s.Gateway.CollectFilters(ctx, id)
	var unsent error
	reading, failedRead := blob.WatchReads(ctx)
	erased, err := s.Gateway.EachDeleteByFilter(reading, all[i], func(call gateway.DeleteByFilter) { unsent = cmp.Or(unsent, out.data(codec.Marshal(&call), 0)) })
	if err != nil && failedRead() != nil { // Filters that are said to have expired are still read, as far as they are left.
		return failure.Unavailable.Errorf("cannot read the filters of the deletes in %q: %w", all[i].Name, failedRead())
	}
	if err != nil && !errors.Is(err, failure.Invalid) {
		return err
	}
	return cmp.Or(unsent, out.answer(KeptFilters{Erased: erased, Whole: collected && err == nil, Stalled: !collected}))
}

// Changes passes to visit every key that was written or deleted in a restored collection after some time.
// It returns a later time, up to which that is all of them.
func (c Client) Changes(ctx context.Context, id catalog.ID, after hlc.Timestamp, visit func([]takedown.Entry) error) (through hlc.Timestamp, err error) {
	err = c.call(ctx, "changes", takedownsRequest{id, after}, &through, decodeEntries(visit))
	return through, err
}

func (s *Server) changes(ctx context.Context, r takedownsRequest, out reply) error {
	def, err := s.openRestored(r.ID)
	if err != nil {
		return err
	}
	recent, err := s.Gateway.ChangesAfter(ctx, def.ID, r.After)
	if err != nil {
		return err
	}
	send := func(entries []takedown.Entry) error { return out.data(takedown.Marshal(entries), 0) }
	for _, change := range recent.Changes {
		var entries []takedown.Entry
		for _, key := range slices.Concat(change.Deletes, change.Rows.Keys) {
			entries = append(entries, takedown.Entry{Key: takedown.DigestOf(key), Time: change.Time})
		}
		if err := send(entries); err != nil {
			return err
		}
	}
	if sealed := (takedown.Interval{After: r.After, Through: recent.After}); sealed.After < sealed.Through {
		for _, record := range []takedown.Record{takedown.NewRecord(s.Store, uint64(def.ID)), takedown.NewWriteRecord(s.Store, uint64(def.ID))} {
			gaps, err := record.Scan(ctx, sealed, len(def.Shards), send)
			if err != nil {
				return err
			}
			if len(gaps) > 0 {
				return gateway.ReleaseUnsafeError(def)
			}
		}
	}
	if err := s.sendImportedKeys(ctx, def.ID, r.After, send); err != nil {
		return err
	}
	return out.answer(recent.Through)
}

type releaseRequest struct {
	Collection     catalog.ID
	Rows           []byte
	UnchangedSince hlc.Timestamp
	AcceptErased   bool `json:",omitempty"`
}

// Release writes held rows to a restored collection, unless their keys have changed after a time that Changes returned.
// It returns the keys that have, or may have, and those of the rows that would have been removed had they been there. It fails if a key is banned.
// Unless acceptErased is set, it also fails if the filter of one of the collection's deletes has been erased.
func (c Client) Release(ctx context.Context, id catalog.ID, rows *schema.Rows, unchangedSince hlc.Timestamp, acceptErased bool) (skipped, removed []schema.Key, err error) {
	err = c.call(ctx, "release", releaseRequest{id, codec.Marshal(rows), unchangedSince, acceptErased}, &skipped, func(next chunk) error {
		r := codec.NewReader(next.Data)
		removed = schema.DecodeKeys(r)
		return r.Finish()
	})
	return skipped, removed, err
}

func (s *Server) release(ctx context.Context, r releaseRequest, out reply) error {
	if err := s.Gateway.Refresh(ctx); err != nil {
		return err
	}
	def, err := s.openRestored(r.Collection)
	if err != nil {
		return err
	}
	var m gateway.Mutation
	if err := codec.Unmarshal(r.Rows, &m.Rows); err != nil || m.Rows.Dim() != def.Schema.Dim || r.UnchangedSince == 0 {
		return failure.Invalid.Errorf("this is not a release of rows of collection %q", def.Name)
	}
	removed, err := s.dropRemoved(ctx, def, &m.Rows, r.AcceptErased)
	if err != nil {
		return err
	}
	var encoded codec.Writer
	schema.EncodeKeys(&encoded, removed)
	if err := out.data(encoded.Buf, 0); err != nil || m.Rows.Len() == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	_, skipped, err := s.Gateway.WriteRestored(ctx, def.ID, m, protocol.Condition{UnchangedSince: r.UnchangedSince})
	if err != nil {
		return err
	}
	return out.answer(skipped)
}

// dropRemoved takes out the held rows that a delete by filter, a drop of a partition or their expiry would have removed, and returns their keys.
func (s *Server) dropRemoved(ctx context.Context, def *catalog.Collection, rows *schema.Rows, acceptErased bool) (removed []schema.Key, err error) {
	gone := make([]bool, rows.Len())
	mark := func(which *filter.Expr) {
		for i := range gone {
			row := rows.Row(i)
			gone[i] = gone[i] || which.Match(row.Key, row.Attrs)
		}
	}
	visible := def.Visible(time.Now())
	if def.Partitions != nil {
		visible = visible.And(def.InPartitions(def.Partitions))
	}
	if visible != nil {
		mark(visible.Not())
	}
	erased, err := s.Gateway.EachDeleteByFilter(ctx, def, func(call gateway.DeleteByFilter) { mark(call.Filter) })
	if err != nil {
		return nil, err
	}
	if erased.Through != 0 && !acceptErased {
		return nil, failure.Invalid.Errorf("the filter of a delete in %q has been erased, so a release could undo that delete; "+
			"give --accept-missing-takedowns to a program as new as the cluster's, and then repeat the delete", def.Name)
	}
	var kept schema.Rows
	for i := range gone {
		if gone[i] {
			removed = append(removed, rows.Keys[i])
		} else {
			kept.Append(rows.Row(i))
		}
	}
	*rows = kept
	return removed, nil
}

// openRestored returns the definition of a collection whose restore has finished.
func (s *Server) openRestored(id catalog.ID) (*catalog.Collection, error) {
	def := s.State.Catalog().Get(id)
	if def == nil {
		return nil, failure.NotFound.Errorf("the collection has been dropped")
	}
	if def.Origin == nil || def.Restoring() || def.CatchingUp() {
		return nil, failure.Invalid.Errorf("collection %q has no finished restore", def.Name)
	}
	return def, nil
}
