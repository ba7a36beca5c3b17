package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file checks a collection that is about to take a name, unless it is the declared successor of the name's holder.
// It must show no key that the name has banned, or has taken down and not listed again. A restored copy holds such rows
// for release, and for any other collection the move is refused. See journal/api/a-name-keeps-its-takedowns.md.

// maxBansLookedUp is the most banned keys that are looked up one by one, and not by their digests.
const maxBansLookedUp = 1 << 16

type takeoverKey struct {
	name string
	to   catalog.ID
	// lastImport is to's. A scan that began before a bulk import has not seen its rows.
	lastImport int64
}

// takeover is one such check. Its scan runs in the background, since it may take longer than a call may last.
type takeover struct {
	takeoverKey
	g       *Gateway
	keyType schema.Type
	close   func()
	scanned chan struct{} // closed once the scan has ended, with scanErr
	scanErr error

	mu     sync.Mutex // guards the rest, once the scan has ended
	record *nameRecord
	bans   ban.Union // the name's, and then the collection's own
	// These follow the collection's changes, and those of the name's holder. The second is nil if the name is free.
	written, deleted *changedKeys
	// suspects has every key that the collection may show and must not, as of the last collect.
	suspects map[schema.Key]bool
	// skipped says that the record has passed over some deletes. The keys in unchecked have yet to be looked up in those.
	skipped   bool
	unchecked []schema.Key
}

// checkTakedowns scans a collection that is to take a name, and settles what it finds. It returns nil if there is nothing to check.
// Otherwise the caller must settle again just before the move, and then call end.
func (g *Gateway) checkTakedowns(ctx context.Context, before *catalog.Catalog, name string, to *catalog.Collection) (*takeover, error) {
	if err := g.checkKeyType(ctx, before, name, to); err != nil {
		return nil, err
	}
	tenures, err := g.tenuresBefore(ctx, before, name, to)
	if err != nil {
		return nil, errNotChecked(name, err)
	}
	if n := len(tenures); n > 0 && before.Get(tenures[n-1].Holder.ID) != nil && before.ChecksSwitch(tenures[n-1].Holder, to) {
		return nil, nil
	}
	if len(tenures) == 0 && lastHolder(before, name) == to.ID {
		return nil, nil // Any bans that were imported meanwhile are of these very rows.
	}
	for _, t := range tenures {
		if len(t.Holder.DroppedPartitions) > 0 && !before.Closed(t.Holder.ID) { // Their keys are on record only after this.
			if err := g.Purge(ctx, t.Holder.ID); err != nil {
				return nil, errNotChecked(name, err)
			}
		}
	}
	t := g.resumeTakeover(takeoverKey{name, to.ID, to.LastImport()}, tenures)
	if t == nil {
		t = g.beginTakeover(name, to, before.Resolve(name), tenures)
	}
	select {
	case <-t.scanned:
	case <-ctx.Done():
		t.leave()
		return nil, failure.Unavailable.Errorf("the name has not moved yet; this gateway goes on checking its takedowns, so repeat the call: %v", ctx.Err())
	}
	err = errNotChecked(name, t.scanErr)
	if err == nil {
		err = t.settle(ctx)
	}
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// errNotChecked makes a refusal of any error.
func errNotChecked(name string, err error) error {
	switch {
	case errors.Is(err, ban.ErrLost):
		return errBansLost(name, err)
	case err == nil || errors.Is(err, failure.Invalid):
		return err
	}
	return failure.Unavailable.Errorf("the name %q has not moved, because its takedowns could not be checked: %v", name, err)
}

func (g *Gateway) beginTakeover(name string, to, holder *catalog.Collection, tenures []catalog.Tenure) *takeover {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t := &takeover{
		takeoverKey: takeoverKey{name, to.ID, to.LastImport()}, g: g, keyType: to.Schema.Key.Type, scanned: make(chan struct{}),
		record: g.newNameRecord(tenures), suspects: map[schema.Key]bool{},
		close: func() {
			cancel()
			running.Wait()
		},
	}
	follow := func(id catalog.ID) (*changedKeys, error) {
		changed, err := g.watchKeys(ctx, id)
		if err == nil {
			running.Go(func() { changed.follow(ctx) })
		}
		return changed, err
	}
	running.Go(func() {
		t.written, t.scanErr = follow(to.ID)
		if t.scanErr == nil && holder != nil {
			t.deleted, t.scanErr = follow(holder.ID)
		}
		if t.scanErr == nil {
			t.scanErr = t.scan(ctx)
		}
		close(t.scanned)
		for t.scanErr == nil && wait.Sleep(ctx, unattendedPause) == nil {
			t.mu.Lock()
			_ = t.catchUp(ctx) // The next call covers the same changes, or reports that they are lost.
			t.mu.Unlock()
		}
	})
	return t
}

// leave keeps t for the next call that reaches this gateway.
func (t *takeover) leave() {
	if _, another := t.g.takeovers.LoadOrStore(t.takeoverKey, t); another {
		t.close()
		return
	}
	time.AfterFunc(unattendedLife, func() {
		if t.g.takeovers.CompareAndDelete(t.takeoverKey, t) {
			t.close()
		}
	})
}

// resumeTakeover returns the check that an earlier call left, unless it has failed or the name has moved since.
func (g *Gateway) resumeTakeover(key takeoverKey, tenures []catalog.Tenure) *takeover {
	left, found := g.takeovers.LoadAndDelete(key)
	if !found {
		return nil
	}
	t := left.(*takeover)
	usable := slices.EqualFunc(t.record.tenures, tenures, func(a, b catalog.Tenure) bool {
		return a.Holder.ID == b.Holder.ID && a.After == b.After && a.Through == b.Through && a.Settled == b.Settled
	})
	select {
	case <-t.scanned:
		usable = usable && t.scanErr == nil
	default:
	}
	if !usable {
		t.close()
		return nil
	}
	return t
}

// end takes the outcome of the move. The scan is kept if the move is about to be tried again.
func (t *takeover) end(err error) {
	switch {
	case t == nil:
	case errors.Is(err, errVetoed):
		t.leave()
	default:
		t.close()
	}
}

// scan finds the first suspects. It reads the collection's keys only to name those that are known by their digests alone.
func (t *takeover) scan(ctx context.Context) error {
	byKey, err := t.readRecord(ctx)
	if err != nil {
		return err
	}
	unnamed, err := t.loadBans(ctx)
	if err != nil {
		return err
	}
	def := t.g.State.Catalog().Get(t.to)
	if def == nil {
		return ErrDropped
	}
	maps.Copy(t.suspects, keySet(keysFor(def, t.record.keys)))
	mayHave := byKey
	if !byKey {
		mayHave, err = t.mayHaveAny(ctx, def, unnamed)
	}
	if err != nil || !mayHave {
		return cmp.Or(err, failpoint.Hit("alias/scanning"))
	}
	err = t.g.eachKeyPage(ctx, def, func(keys []schema.Key) error {
		t.suspect(keys)
		if byKey {
			t.postpone(keys)
		}
		err := cmp.Or(failpoint.Hit("alias/scanning"), failpoint.Hit("alias/reading-keys"), t.collect(ctx))
		if err != nil || len(t.unchecked) < lookedUpAtOnce {
			return err
		}
		return t.lookUpUnchecked(ctx)
	})
	if err != nil {
		return err
	}
	return t.lookUpUnchecked(ctx)
}

// loadBans also suspects the keys of the name's new bans. It returns the digests of those whose keys it cannot tell.
func (t *takeover) loadBans(ctx context.Context) (unnamed []ban.Digest, err error) {
	def := t.g.State.Catalog().Get(t.to)
	if def == nil {
		return nil, ErrDropped
	}
	var keys []schema.Key
	named, own := new(ban.Set), new(ban.Set)
	err = t.g.BanSource(t.name)(ctx, func(records []ban.Record) error {
		for _, r := range append(ban.Converted(t.keyType, records), records...) {
			named.Add(r)
			if r.Lifted || t.bans != nil && t.bans[0].Has(r) {
				continue
			}
			if key, isInteger := r.Key.IntKey(); isInteger && len(keys) < maxBansLookedUp {
				keys = append(keys, key)
			} else {
				unnamed = append(unnamed, r.Key)
			}
		}
		return nil
	})
	if err == nil && !named.Empty() { // Its lifts count too.
		own, err = t.g.BanSource(def.Name).Load(ctx)
	}
	if err == nil {
		t.bans = ban.Union{named, own}
		maps.Copy(t.suspects, keySet(keysFor(def, keys)))
	}
	return unnamed, err
}

// suspect adds those of the collection's keys that are known to be banned or taken down.
func (t *takeover) suspect(keys []schema.Key) {
	for _, key := range keys {
		if _, down := t.record.takedownOf(key, t.keyType); down || t.bans.Banned(key) {
			t.suspects[ownKey(key)] = true
		}
	}
}

// collect adds the suspects among the keys that have changed. The record may not have their takedowns yet.
func (t *takeover) collect(ctx context.Context) error {
	written, err := t.written.take(ctx)
	t.suspect(written)
	t.postpone(written)
	def := t.g.State.Catalog().Get(t.to)
	if err != nil || t.deleted == nil || def == nil {
		return err
	}
	deleted, err := t.deleted.takeTakedowns(ctx)
	if len(t.suspects) > maxNameTakedowns {
		t.deleted.lose()
	}
	maps.Copy(t.suspects, keySet(keysFor(def, deleted)))
	return err
}

// catchUp makes the suspects complete.
func (t *takeover) catchUp(ctx context.Context) error {
	if err := t.collect(ctx); err != nil {
		return err
	}
	return t.lookUpUnchecked(ctx)
}

// settle returns nil once the collection shows no key that had been taken down or banned under the name when it was called.
func (t *takeover) settle(ctx context.Context) error {
	if t == nil {
		return nil
	}
	// The bans come first, since only those that have been checked may be copied. Each new one is also a delete that collect finds.
	t.mu.Lock()
	_, err := t.loadBans(ctx)
	t.mu.Unlock()
	if err != nil {
		return errNotChecked(t.name, err)
	}
	return t.settleChanges(ctx)
}

// settleChanges is settle without reading the bans again.
func (t *takeover) settleChanges(ctx context.Context) error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	err := t.catchUp(ctx)
	if err == nil {
		err = t.record.update(ctx)
	}
	if err == nil {
		err = t.settleSuspects(ctx)
	}
	return errNotChecked(t.name, err)
}

func (t *takeover) settleSuspects(ctx context.Context) error {
	shown, err := t.g.shownKeys(ctx, t.to, slices.Collect(maps.Keys(t.suspects)))
	if err != nil {
		return err
	}
	down := map[schema.Key]nameTakedown{}
	for _, key := range shown {
		if x, found := t.record.takedownOf(key, t.keyType); found {
			down[key] = x
		}
	}
	if err := t.record.dropRelisted(ctx, down); err != nil {
		return err
	}
	def := t.g.State.Catalog().Get(t.to)
	if def == nil {
		return ErrDropped
	}
	if err := t.dropSettled(ctx, def, down); err != nil {
		return err
	}
	var held []heldRow
	var refused []schema.Key
	for _, key := range shown {
		x, isDown := down[key]
		row := heldRow{key: key, banned: t.bans.Banned(key)}
		switch tenures := t.record.tenures; {
		case isDown:
			row.in, row.at = tenures[x.tenure].Holder, x.at
		case !row.banned:
			continue
		case len(tenures) > 0:
			row.in = tenures[len(tenures)-1].Holder
		}
		if row.in != nil && def.IsRestoredCopyOf(row.in, t.g.Net.Cluster()) {
			held = append(held, row)
		} else {
			refused = append(refused, key)
		}
	}
	if len(refused) == 0 && len(held) > 0 {
		refused, err = t.g.holdRows(ctx, def, held)
	}
	if len(refused) > 0 {
		return t.refusal(def, refused)
	}
	if err == nil {
		clear(t.suspects) // Each is suspected again if it is written or taken down.
	}
	return err
}

func (t *takeover) refusal(def *catalog.Collection, keys []schema.Key) error {
	remedy := "delete those keys in " + strconv.Quote(def.Name)
	if n := len(t.record.tenures); n > 0 {
		if holder := t.g.State.Catalog().Get(t.record.tenures[n-1].Holder.ID); holder != nil && holder.HasName(t.name) {
			remedy += ", or set the property tidewater.forward_takedowns_to of " + strconv.Quote(holder.Name) + " to have the switch do so"
		}
	}
	if slices.ContainsFunc(keys, t.bans.Banned) {
		remedy += "; 'tidewater bans copy " + t.name + " " + def.Name + "' deletes the banned ones"
	}
	return failure.Invalid.Errorf("the name has not moved, because %[1]q has rows whose keys were taken down or banned under %[2]q, and not listed again there. "+
		"If they are the same listings, %[3]s. Then repeat the call, and insert through %[2]q any that should be listed. If they are unrelated, give %[1]q another name or alias. The keys, %[4]d in all: %[5]s",
		def.Name, t.name, remedy, len(keys), schema.NameKeys(def.Schema.Key.Type, sortedKeys(keys)))
}

// checkedBans returns those of the name's records that the last settle knew of. If t is nil, it returns them all.
func (t *takeover) checkedBans(all ban.Source) ban.Source {
	if t == nil {
		return all
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	checked := t.bans[0]
	return func(ctx context.Context, visit func([]ban.Record) error) error {
		return all(ctx, func(records []ban.Record) error {
			return visit(slices.DeleteFunc(records, func(r ban.Record) bool { return !checked.Has(r) }))
		})
	}
}
