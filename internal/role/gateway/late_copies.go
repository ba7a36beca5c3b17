package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file keeps a plain copy that no switch will compare from undoing a takedown. See journal/api/late-copies.md.

// checkLateCopies refuses a plain write to def's own name, after a switch, that would create a key which has ended in either collection.
// The write carries def's epoch, so one that a switch overtakes is checked again. It gets the check's time, so its leaders leave out a key whose takedown overtakes it.
func (g *Gateway) checkLateCopies(ctx context.Context, def *catalog.Collection, name string, w *shardclient.Write) error {
	if name != def.Name || w.BanMode != protocol.RefuseBanned || !hasRows(w) {
		return nil
	}
	for _, old := range g.State.Catalog().Collections {
		if !old.SwitchedAliasTo(def) {
			continue
		}
		keys, _ := keysOf(w)
		ended, checkedAt, err := g.revivedBy(ctx, old.ID, def.ID, keys)
		if err != nil && !g.State.Catalog().Closed(old.ID) {
			return errNotRead(err)
		}
		if len(ended) > 0 {
			return errLateCopy(def, strconv.Quote(old.Name), ended)
		}
		if w.Retry.AsOf == 0 && checkedAt != 0 && len(listedRows(w)) > 0 && g.Allows(compat.Audited) { // No edit creates a key that has been taken down.
			w.Retry.AsOf, w.Retry.OfCopy = checkedAt, true
		}
	}
	if len(def.Naming.Aliases) == 0 {
		return nil
	}
	down, err := g.downAtOriginalsDrop(ctx, def.ID, w)
	if len(down) > 0 {
		return errLateCopy(def, "the dropped collection that it replaced", down)
	}
	return err
}

func errLateCopy(def *catalog.Collection, from string, keys []schema.Key) error {
	return failure.Invalid.Errorf("a write to %q by that name is a copy from %s, and these keys were taken down or have expired; "+
		"to list them again, write through an alias: %s", def.Name, from, schema.NameKeys(def.Schema.Key.Type, keys))
}

// downAtOriginalsDrop returns those of a write's keys whose last change in a successor is a takedown from before its original was dropped.
func (g *Gateway) downAtOriginalsDrop(ctx context.Context, id catalog.ID, w *shardclient.Write) ([]schema.Key, error) {
	current, now := g.State.Catalog(), failpoint.Wall()
	def := current.Get(id)
	if def == nil || def.Naming.OriginalDropped == 0 || now.Sub(def.Naming.OriginalDropped.Time()) > current.Horizon() {
		return nil, nil
	}
	keys, _ := keysOf(w)
	down, err := g.TakenDown(ctx, id, sortedKeys(keys), AsOfUnknown)
	var since []schema.Key
	if err == nil && len(down) > 0 {
		since, err = g.TakenDown(ctx, id, down, def.Naming.OriginalDropped)
	}
	if err != nil {
		return nil, errTakedownsUnread(def, err)
	}
	later := keySet(since)
	return sortedKeys(slices.DeleteFunc(down, func(key schema.Key) bool { return later[key] })), nil
}

func errTakedownsUnread(def *catalog.Collection, err error) error {
	if errors.Is(err, ErrTakedownsLost) {
		return failure.Invalid.Errorf("a write to %q by that name may be a late copy, and the object store has lost part of the record of its deletes; write through an alias", def.Name)
	}
	return failure.Unavailable.Errorf("cannot tell whether a write to %q by that name is a late copy: %v", def.Name, err)
}

// successorTimeWait bounds the wait for a successor's logs. The time that this gateway last heard from them is then used, which may refuse a true copy.
const successorTimeWait = 500 * time.Millisecond

// successorTime returns a time in the logs of def's SwitchedSuccessor that precedes every takedown which has yet to be sent there. It is zero if there is none.
func (g *Gateway) successorTime(ctx context.Context, def *catalog.Collection) hlc.Timestamp {
	if def.Naming.Successor == 0 || !g.Allows(compat.Audited) {
		return 0
	}
	next := g.State.Catalog().SwitchedSuccessor(def)
	if next == nil {
		return 0
	}
	ctx, cancel := wait.WithRunningTimeout(ctx, successorTimeWait)
	defer cancel()
	at, err := g.Now(ctx, next.ID)
	if err != nil {
		return g.LogTime(next)
	}
	return at
}

// noteSuccessorTime fills in schema.SuccessorTimeField for the rows that a write lists.
func (g *Gateway) noteSuccessorTime(ctx context.Context, def *catalog.Collection, w *shardclient.Write) {
	if def.Naming.Successor == 0 || !def.HasSuccessorTimes() {
		return
	}
	listed := listedRows(w)
	if len(listed) == 0 {
		return
	}
	at := g.successorTime(ctx, def)
	if w.Retry.IsImport() { // An import lists its rows as of when they were read.
		at = min(at, w.Retry.AsOf)
	}
	for _, rows := range listed {
		setHidden(def, rows, schema.SuccessorTimeField, int64(at))
	}
}

// revivedBy returns those of some keys that the successor does not show, and that have ended. It has allowed for the successor's takedowns up to checkedAt.
func (g *Gateway) revivedBy(ctx context.Context, old, next catalog.ID, keys []schema.Key) (revived []schema.Key, checkedAt hlc.Timestamp, _ error) {
	p, err := g.pairOf(old, next)
	if err != nil {
		return nil, 0, err
	}
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		originals, copies, err := p.readBoth(ctx, some)
		if err != nil {
			return nil, 0, err
		}
		checkedAt = cmp.Or(checkedAt, copies.at)
		some = slices.DeleteFunc(some, func(key schema.Key) bool { return p.next.shows(copies.rows[key]) })
		ended, err := p.ended(ctx, some, originals)
		if err != nil {
			return nil, 0, err
		}
		endedHere, err := p.endedSinceSwitch(ctx, some, originals, copies)
		if err != nil {
			return nil, 0, err
		}
		endedAgain, err := p.endedSinceListing(ctx, some, originals, copies)
		if err != nil {
			return nil, 0, err
		}
		revived = slices.Concat(revived, ended, endedHere, endedAgain)
	}
	return sortedKeys(revived), checkedAt, nil
}

// dryRunsAtOnce bounds the questions that one write has under way.
const dryRunsAtOnce = 16

// endedSinceListing takes keys that the successor does not show. It returns those whose originals have been listed since the last switch,
// and that the successor has taken down or written since that listing. A row that was written earlier and has merely expired awaits its copy.
func (p *pair) endedSinceListing(ctx context.Context, keys []schema.Key, originals, copies rowPage) ([]schema.Key, error) {
	switched := p.g.State.Catalog().LastSwitch(p.old.Collection, p.next.Collection).Version
	keys = slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool {
		return !p.old.shows(originals.rows[key]) || p.old.ListedIn(originals.rows[key].Attrs) < switched
	})
	if len(keys) == 0 || !p.old.HasSuccessorTimes() {
		return nil, nil
	}
	deleted, err := p.takenDown(ctx, p.next, keys)
	if err != nil {
		return nil, err
	}
	byListing := map[hlc.Timestamp][]schema.Key{}
	expired := slices.DeleteFunc(keys, func(key schema.Key) bool { return copies.rows[key] == nil })
	for _, key := range sortedKeys(slices.Concat(deleted, expired)) {
		at := max(hlc.Timestamp(p.old.field(originals.rows[key], schema.SuccessorTimeField).Int), AsOfUnknown)
		byListing[at] = append(byListing[at], key)
	}
	down := make([][]schema.Key, len(byListing))
	var asks panics.Group
	asks.SetLimit(dryRunsAtOnce)
	for i, at := range slices.Collect(maps.Keys(byListing)) {
		asks.Go(func() (err error) {
			down[i], err = p.g.wouldSkip(ctx, p.next.ID, byListing[at], protocol.GuardFlags{AsOf: at, OfCopy: true})
			return err
		})
	}
	if err := asks.Wait(); err != nil {
		return nil, errTakedownsUnread(p.next.Collection, err)
	}
	return slices.Concat(down...), nil
}

// endedSinceSwitch takes keys that the successor does not show. It returns those that it has taken
// down or let expire itself, and whose originals live but have not been listed again since the last switch.
func (p *pair) endedSinceSwitch(ctx context.Context, keys []schema.Key, originals, copies rowPage) ([]schema.Key, error) {
	switched := p.g.State.Catalog().LastSwitch(p.old.Collection, p.next.Collection).Version
	keys = slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool {
		return !p.old.shows(originals.rows[key]) || p.old.ListedIn(originals.rows[key].Attrs) >= switched
	})
	if len(keys) == 0 || !p.hasStamps() {
		return nil, nil
	}
	recorded, err := p.takenDown(ctx, p.next, keys)
	if err != nil {
		return nil, err
	}
	deleted := keySet(recorded)
	return slices.DeleteFunc(keys, func(key schema.Key) bool { return !deleted[key] && copies.rows[key] == nil }), nil
}

// ended returns those of some keys whose originals were taken down or have expired.
func (p *pair) ended(ctx context.Context, keys []schema.Key, originals rowPage) ([]schema.Key, error) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return p.old.shows(originals.rows[key]) })
	if len(keys) == 0 {
		return nil, nil
	}
	recorded, err := p.takenDown(ctx, p.old, keys)
	if err != nil {
		return nil, err
	}
	deleted := keySet(recorded)
	return slices.DeleteFunc(keys, func(key schema.Key) bool { return !deleted[key] && originals.rows[key] == nil }), nil
}
