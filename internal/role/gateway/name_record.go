package gateway

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file finds which keys a name has taken down and not listed again, from the records of the collections that have had it.

// maxNameTakedowns bounds the keys that one move of a name holds in memory, at about 60 bytes each.
const maxNameTakedowns = 1 << 24

// nameRecord is the last delete of each key in some tenures of a name.
type nameRecord struct {
	g       *Gateway
	tenures []catalog.Tenure
	through []hlc.Timestamp // how far each has been read
	last    map[takedown.Digest]lastDelete
	// keys has those of the takedowns that were read from mirrors. If sealed is set, others are known only by their digests.
	keys   []schema.Key
	sealed bool
}

type lastDelete struct {
	at     hlc.Timestamp
	tenure int32
	cause  schema.DeleteCause
}

// nameTakedown is a key that is down, in the form that its holder had.
type nameTakedown struct {
	key schema.Key
	lastDelete
}

// isTakedown is false for a delete that only ended a row's life. Such a row had been listed since any earlier takedown.
func isTakedown(cause schema.DeleteCause) bool {
	return cause != schema.Expiry && cause != schema.Truncate
}

// begin finds from when each tenure's deletes concern a collection.
func (r *nameRecord) begin(ctx context.Context, to catalog.ID) error {
	for _, t := range r.tenures {
		since, err := r.g.sinceInHolder(ctx, t, to)
		if err != nil {
			return fmt.Errorf("collection %q: %w", t.Holder.Name, err)
		}
		r.through = append(r.through, max(t.After, since))
	}
	return nil
}

// sinceInHolder returns a tenure's Since, less the time by which the holder's logs are now behind the clock that it is from.
func (g *Gateway) sinceInHolder(ctx context.Context, t catalog.Tenure, to catalog.ID) (_ hlc.Timestamp, err error) {
	now := hlc.At(failpoint.Wall())
	if t.IsCopy {
		now, err = g.presentIn(ctx, to)
	}
	if err != nil || t.Since > now { // That clock was ahead, by an unknown amount.
		return 0, err
	}
	if g.State.Catalog().Closed(t.Holder.ID) || t.Since == 0 {
		return t.Since, nil
	}
	present, err := g.presentIn(ctx, t.Holder.ID)
	return t.Since.Add(min(present.Time().Sub(now.Time()), 0)), err
}

// presentIn is Now, except that it shows the time of logs that have been idle too.
func (g *Gateway) presentIn(ctx context.Context, id catalog.ID) (hlc.Timestamp, error) {
	def := g.State.Catalog().Get(id)
	if def == nil {
		return 0, ErrDropped
	}
	return g.Write(Decoded(ctx, "", def), id, Mutation{Confirm: true})
}

// update reads the deletes that have been acknowledged since it last succeeded.
func (r *nameRecord) update(ctx context.Context) error {
	for i, t := range r.tenures {
		if r.through[i] >= t.Through {
			continue
		}
		through, err := r.readTenure(ctx, i)
		if err != nil {
			return err
		}
		r.through[i] = max(r.through[i], through)
	}
	return nil
}

func (r *nameRecord) readTenure(ctx context.Context, i int) (through hlc.Timestamp, err error) {
	holder := r.tenures[i].Holder
	// The unsealed deletes come first. Whatever is sealed meanwhile is then in the store.
	recent := RecentDeletes{After: hlc.Max, Through: hlc.Max}
	switch def := r.g.State.Catalog().Get(holder.ID); {
	case def == nil:
	case def.Dropping():
		err = r.g.FinishDrop(ctx, def)
	default:
		recent, err = r.g.DeletesAfter(ctx, def.ID, r.through[i])
	}
	if err != nil {
		return 0, fmt.Errorf("collection %q: %w", holder.Name, err)
	}
	for _, change := range recent.Changes {
		for _, key := range change.Deletes {
			if r.add(i, takedown.Entry{Key: takedown.DigestOf(key), Time: change.Time, Cause: change.Cause}) {
				r.keys = append(r.keys, ownKey(key))
			}
		}
	}
	stored := takedown.Interval{After: r.through[i], Through: recent.After}
	if stored.After >= stored.Through {
		return recent.Through, nil
	}
	gaps, err := takedown.NewRecord(r.g.Store, uint64(holder.ID)).Scan(ctx, stored, len(holder.Shards), func(entries []takedown.Entry) error {
		for _, e := range entries {
			r.sealed = r.add(i, e) || r.sealed
		}
		if len(r.last) > maxNameTakedowns {
			return failure.Invalid.Errorf("the name has not moved, because it has had over %d deletes since the other collection got its rows, "+
				"which is too many to check; set the property tidewater.forward_takedowns_to of %q, and switch again", maxNameTakedowns, holder.Name)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return recent.Through, r.checkGaps(r.tenures[i], gaps)
}

// add reports whether the entry is a takedown under the name, and the last that is known of its key.
func (r *nameRecord) add(tenure int, e takedown.Entry) bool {
	known, found := r.last[e.Key]
	isLater := !found || int32(tenure) > known.tenure || int32(tenure) == known.tenure && e.Time > known.at
	if !isLater || e.Time > r.tenures[tenure].Through {
		return false
	}
	r.last[e.Key] = lastDelete{e.Time, int32(tenure), e.Cause}
	return isTakedown(e.Cause)
}

// checkGaps allows only the gaps that the horizon explains. A restored copy is known to have
// the holder's listings, so like a restore it must be able to prove that it knows every delete.
func (r *nameRecord) checkGaps(t catalog.Tenure, gaps []takedown.Interval) error {
	now := failpoint.Wall()
	expired := hlc.At(now.Add(-r.g.State.Catalog().EffectiveHorizon(now)))
	for _, gap := range gaps {
		end := min(gap.Through, t.Through)
		if r.g.State.Catalog().Dropped(t.Holder.ID) {
			end = min(end, t.Holder.DroppedAt())
		}
		if end > gap.After && end <= expired && t.IsCopy {
			return failure.Invalid.Errorf("the name has not moved, because the other collection was restored before the horizon, and the record of the deletes in %q since then "+
				"has expired; restore a newer backup, or set the property tidewater.forward_takedowns_to of %[1]q", t.Holder.Name)
		}
		if end > max(gap.After, expired) {
			return fmt.Errorf("some files under takedowns/%d/ in the object store, which have the deletes in %q until %s, are missing or cannot be read. "+
				"If they are lost, forward that collection's takedowns before the switch, or use a collection that is newer than they are",
				t.Holder.ID, t.Holder.Name, end.Time().UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// takedownOf looks up a key of a collection with some type of key, whether or not it has been listed again.
func (r *nameRecord) takedownOf(key schema.Key, of schema.Type) (found nameTakedown, ok bool) {
	if len(r.last) == 0 {
		return found, false
	}
	for _, t := range [...]schema.Type{schema.Int64, schema.String} {
		form, exists := convertKey(key, of, t)
		if !exists {
			continue
		}
		last, deleted := r.last[takedown.DigestOf(form)]
		if deleted && (!ok || last.tenure > found.tenure) {
			found, ok = nameTakedown{form, last}, true
		}
	}
	return found, ok && isTakedown(found.cause)
}

// dropRelisted removes the takedowns whose keys the name has listed again.
func (r *nameRecord) dropRelisted(ctx context.Context, down map[schema.Key]nameTakedown) error {
	for i, t := range slices.Backward(r.tenures) {
		forms := map[schema.Key]schema.Key{} // A holder that has been dropped may have had either type of key.
		for key, x := range down {
			if int(x.tenure) <= i {
				forms[key], forms[x.key] = key, key
			}
		}
		written, err := r.g.writtenIn(ctx, t, i == len(r.tenures)-1, forms)
		if err != nil {
			return err
		}
		for form, at := range written {
			x, found := down[forms[form]]
			if found && (int(x.tenure) < i || at > x.at) {
				delete(down, forms[form])
			}
		}
	}
	return nil
}

// writtenIn returns when some keys were last written during a tenure. For a live row of the name's last holder, that is hlc.Max.
func (g *Gateway) writtenIn(ctx context.Context, t catalog.Tenure, isLast bool, wanted map[schema.Key]schema.Key) (map[schema.Key]hlc.Timestamp, error) {
	if len(wanted) == 0 {
		return nil, nil
	}
	var keys []schema.Key
	for key := range wanted {
		keys = append(keys, key)
	}
	written, during := map[schema.Key]hlc.Timestamp{}, takedown.Interval{After: t.After, Through: t.Through}
	def := g.State.Catalog().Get(t.Holder.ID)
	if def != nil && isLast {
		fitting := slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return typeOfKey(key, def) != def.Schema.Key.Type })
		stored, err := g.storedKeys(ctx, def, nil, fitting) // One that has expired was listed again too.
		for _, key := range stored {
			written[key] = hlc.Max
		}
		if err != nil || t.Through == hlc.Max {
			return written, err
		}
	}
	if def != nil {
		recent, err := g.ChangesAfter(ctx, def.ID, t.After)
		if err != nil {
			return nil, err
		}
		for _, change := range recent.Changes {
			for _, key := range change.Rows.Keys {
				if _, found := wanted[key]; found && change.Time <= t.Through {
					written[key] = max(written[key], change.Time)
				}
			}
		}
	}
	sealed, err := lastwrite.WrittenWithin(ctx, g.Store, t.Holder, keys, during)
	for key, at := range sealed {
		written[key] = max(written[key], at)
	}
	return written, err
}

// typeOfKey takes the zero key, which is both 0 and "", to be of a collection's type.
func typeOfKey(key schema.Key, def *catalog.Collection) schema.Type {
	switch {
	case key.Str != "":
		return schema.String
	case key.Int != 0:
		return schema.Int64
	}
	return def.Schema.Key.Type
}

// convertKey returns what stands for a key in a collection with some type of key. As with bans, 7 stands for "7".
func convertKey(key schema.Key, from, to schema.Type) (_ schema.Key, exists bool) {
	switch {
	case from == to:
		return key, true
	case to == schema.String:
		return schema.Key{Str: strconv.FormatInt(key.Int, 10)}, true
	}
	n, err := strconv.ParseInt(key.Str, 10, 64)
	return schema.Key{Int: n}, err == nil && strconv.FormatInt(n, 10) == key.Str
}

// keysFor converts keys of any type to those of a collection, and leaves out those that it cannot have.
func keysFor(def *catalog.Collection, keys []schema.Key) (converted []schema.Key) {
	for _, key := range keys {
		from := schema.Int64
		if key.Str != "" {
			from = schema.String
		}
		if form, exists := convertKey(key, from, def.Schema.Key.Type); exists {
			converted = append(converted, form)
		}
		if key == (schema.Key{}) {
			converted = append(converted, key)
		}
	}
	return converted
}

// storedKeys returns those of some keys whose rows pass a filter, at Strong snapshots.
func (g *Gateway) storedKeys(ctx context.Context, def *catalog.Collection, which *filter.Expr, keys []schema.Key) (stored []schema.Key, _ error) {
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{read.Scan(which.Among(&def.Schema, some), len(some))}})
		if err != nil {
			return nil, err
		}
		for _, hit := range answer.Results[0].Hits {
			stored = append(stored, ownKey(hit.Key))
		}
	}
	return stored, nil
}

// shownKeys returns those of some keys whose rows clients can see.
func (g *Gateway) shownKeys(ctx context.Context, id catalog.ID, keys []schema.Key) ([]schema.Key, error) {
	def := g.State.Catalog().Get(id)
	if def == nil {
		return nil, ErrDropped
	}
	return g.storedKeys(ctx, def, def.Visible(g.ExpiryTime(def)), keysFor(def, keys))
}

// ownKey returns a copy that does not pin the batch which a key came from.
func ownKey(key schema.Key) schema.Key {
	key.Str = strings.Clone(key.Str)
	return key
}
