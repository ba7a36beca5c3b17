package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file finds which keys a name has taken down and not listed again, from the records of the collections that have had it.

// maxNameTakedowns bounds the keys that one move of a name holds in memory, at about 60 bytes each.
const maxNameTakedowns = 1 << 24

var errTooManyDeletes = errors.New("the name has had too many deletes")

// nameRecord is the last delete of each key in some tenures of a name.
type nameRecord struct {
	g       *Gateway
	tenures []catalog.Tenure
	through []hlc.Timestamp // how far each has been read
	settled []hlc.Timestamp // each one's Settled, in its holder's logs
	last    map[takedown.Digest]lastDelete
	// only, unless nil, passes the keys that the record is to have.
	only func(takedown.Digest) bool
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
	return !cause.Clears()
}

// tenuresBefore is catalog.Catalog.TenuresBefore, with the history that it needs.
func (g *Gateway) tenuresBefore(ctx context.Context, c *catalog.Catalog, name string, to *catalog.Collection) (_ []catalog.Tenure, err error) {
	var history []*catalog.Collection
	if c.NeedsHistory(name) {
		history, err = g.history.Through(ctx, g.Store, c.Version)
	}
	return c.TenuresBefore(name, to, history, g.Net.Cluster()), err
}

func (g *Gateway) newNameRecord(tenures []catalog.Tenure) *nameRecord {
	r := &nameRecord{g: g, tenures: tenures, settled: make([]hlc.Timestamp, len(tenures)), last: map[takedown.Digest]lastDelete{}}
	for _, t := range tenures {
		r.through = append(r.through, t.After)
	}
	return r
}

// skipSettled passes over the deletes that a collection's restore has settled, and reports whether there may be any.
func (r *nameRecord) skipSettled(ctx context.Context, to catalog.ID) (skipped bool, err error) {
	for i, t := range r.tenures {
		r.settled[i], err = r.g.settledInHolder(ctx, t, to)
		if err != nil {
			return false, fmt.Errorf("collection %q: %w", t.Holder.Name, err)
		}
		if r.settled[i] > r.through[i] {
			r.through[i], skipped = r.settled[i], true
		}
	}
	return skipped, nil
}

// settledInHolder returns a tenure's Settled, less the time by which the holder's logs are now behind the copy's.
func (g *Gateway) settledInHolder(ctx context.Context, t catalog.Tenure, to catalog.ID) (hlc.Timestamp, error) {
	if t.Settled == 0 || g.State.Catalog().Closed(t.Holder.ID) {
		return t.Settled, nil
	}
	now, err := g.presentIn(ctx, to)
	if err != nil {
		return 0, err
	}
	present, err := g.presentIn(ctx, t.Holder.ID)
	return t.Settled.Add(min(present.Time().Sub(now.Time()), 0)), err
}

// skipAll forgets what has been read, and passes over every delete so far.
func (r *nameRecord) skipAll(ctx context.Context) (err error) {
	r.last, r.keys = map[takedown.Digest]lastDelete{}, nil
	for i, t := range r.tenures {
		r.through[i] = hlc.Max
		if !r.g.State.Catalog().Closed(t.Holder.ID) {
			r.through[i], err = r.g.Now(ctx, t.Holder.ID)
		}
		if err != nil {
			return fmt.Errorf("collection %q: %w", t.Holder.Name, err)
		}
	}
	return nil
}

// lookUp reads every tenure again for some keys, whose deletes may have been skipped. It adds those that are still down.
func (r *nameRecord) lookUp(ctx context.Context, keys map[takedown.Digest]bool) error {
	if len(keys) == 0 {
		return nil
	}
	some := r.g.newNameRecord(r.tenures)
	some.only = func(key takedown.Digest) bool { return keys[key] }
	if err := some.update(ctx); err != nil {
		return err
	}
	down, err := some.stillDown(ctx, some.only)
	for key, last := range down {
		r.add(int(last.tenure), takedown.Entry{Key: key, Time: last.at, Cause: last.cause})
		r.sealed = true
	}
	if err == nil && len(r.last) > maxNameTakedowns {
		err = failure.Invalid.Errorf("the name has not moved, because the other collection has over %d keys that were taken down under it", maxNameTakedowns)
	}
	return err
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
	through, gaps, err := r.g.eachDelete(ctx, holder, r.through[i], func(e takedown.Entry, key *schema.Key) error {
		switch {
		case r.only != nil && !r.only(e.Key):
		case len(r.last) > maxNameTakedowns, r.only == nil && failpoint.Hit("alias/record-full") != nil:
			return failure.Invalid.Errorf("the name has not moved, because %w while it was being checked; "+
				"set the property tidewater.forward_takedowns_to of %q, and switch again", errTooManyDeletes, holder.Name)
		case !r.add(i, e):
		case key == nil:
			r.sealed = true
		default:
			r.keys = append(r.keys, ownKey(*key))
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return through, r.checkGaps(r.tenures[i], gaps)
}

// eachDelete visits a collection's deletes after a time, with their keys if those are still known. The collection may have
// been dropped. It returns a time that covers every delete that had been acknowledged, and the gaps in the record.
func (g *Gateway) eachDelete(ctx context.Context, def *catalog.Collection, after hlc.Timestamp, visit func(takedown.Entry, *schema.Key) error) (through hlc.Timestamp, gaps []takedown.Interval, err error) {
	// The unsealed deletes come first. Whatever is sealed meanwhile is then in the store.
	recent := RecentDeletes{After: hlc.Max, Through: hlc.Max}
	switch live := g.State.Catalog().Get(def.ID); {
	case live == nil:
	case live.Dropping():
		err = g.FinishDrop(ctx, live)
	default:
		recent, err = g.DeletesAfter(ctx, def.ID, after)
	}
	if err != nil {
		return 0, nil, fmt.Errorf("collection %q: %w", def.Name, err)
	}
	for _, change := range recent.Changes {
		for i, key := range change.Deletes {
			if err := visit(takedown.Entry{Key: takedown.DigestOf(key), Time: change.Time, Cause: change.Cause}, &change.Deletes[i]); err != nil {
				return 0, nil, err
			}
		}
	}
	if after >= recent.After {
		return recent.Through, nil, nil
	}
	stored := takedown.Interval{After: after, Through: recent.After}
	gaps, err = takedown.NewRecord(g.Store, uint64(def.ID)).Scan(ctx, stored, len(def.Shards), func(entries []takedown.Entry) error {
		for _, e := range entries {
			if err := visit(e, nil); err != nil {
				return err
			}
		}
		return nil
	})
	return recent.Through, gaps, err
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

// checkGaps allows only the gaps that the horizon explains, or that a restore has accepted. A restored copy is known to have
// the holder's listings, so like a restore it must be able to prove that it knows every delete.
func (r *nameRecord) checkGaps(t catalog.Tenure, gaps []takedown.Interval) error {
	now := failpoint.Wall()
	expired := hlc.At(now.Add(-r.g.State.Catalog().EffectiveHorizon(now)))
	for _, gap := range gaps {
		end := min(gap.Through, t.Through)
		if r.g.State.Catalog().Dropped(t.Holder.ID) {
			end = min(end, t.Holder.DroppedAt())
		}
		if end > max(gap.After, t.Opened) && end <= expired && t.IsCopy {
			return failure.Invalid.Errorf("the name has not moved, because the other collection was restored before the horizon, and the record of the deletes in %q since then "+
				"has expired; restore a newer backup, or set the property tidewater.forward_takedowns_to of %[1]q", t.Holder.Name)
		}
		if end > max(gap.After, expired, t.Settled) {
			return fmt.Errorf("some files under takedowns/%d/ in the object store, which have the deletes in %q until %s, are missing or cannot be read. "+
				"If they are lost, forward that collection's takedowns before the switch, or create a collection under the name and fill that",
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
		form, exists := key.Convert(of, t)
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
	keys := slices.Collect(maps.Keys(wanted))
	written := map[schema.Key]hlc.Timestamp{}
	if def := g.State.Catalog().Get(t.Holder.ID); def != nil && isLast {
		fitting := slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return typeOfKey(key, def) != def.Schema.Key.Type })
		stored, err := g.storedKeys(ctx, def, nil, fitting) // One that has expired was listed again too.
		for _, key := range stored {
			written[key] = hlc.Max
		}
		if err != nil || t.Through == hlc.Max {
			return written, err
		}
	}
	last := make(lastWrites, len(keys))
	for _, key := range keys {
		last[writeDigestOf(key)] = 0
	}
	_, err := g.findWrites(ctx, t.Holder, takedown.Interval{After: t.After, Through: t.Through}, last)
	for _, key := range keys {
		if at := last[writeDigestOf(key)]; at != 0 {
			written[key] = max(written[key], at)
		}
	}
	return written, err
}
