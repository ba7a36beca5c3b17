package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// HeldRow is a row that a restore has left out, with the deletes for which it did.
type HeldRow struct {
	Key     schema.Key
	Deletes []Delete
}

// Delete says where and when a key was deleted.
type Delete struct {
	Cluster, Collection string
	Time                hlc.Timestamp
}

// listHeld returns a visitor for deleteSet.each, which passes on the rows that are held and have not been released.
func listHeld(visit func(HeldRow)) func(row, []deletion) error {
	return func(r row, deletions []deletion) error {
		result := HeldRow{Key: r.key}
		for _, x := range deletions {
			if x.flags.has(held) {
				result.Deletes = append(result.Deletes, Delete{x.in.cluster, x.in.name, x.time})
			}
		}
		if len(result.Deletes) > 0 && !anyHas(deletions, released|banned) {
			visit(result)
		}
		return nil
	}
}

// ListHeld passes to visit the rows that the plan would hold, in no particular order. It must precede Restore.
func (p *Plan) ListHeld(visit func(HeldRow)) error { return p.eachSettled(listHeld(visit)) }

// HeldList is the rows that a finished restore has held. The cluster has their digests, and the backup has their keys and contents.
type HeldList struct {
	Target *catalog.Collection

	gateway admin.Client
	plan    *Plan // whose deletes are those of the list
}

// OpenHeld reads the list of the job's collection, which must have been restored from one of the backups. The list must be closed.
func (j Job) OpenHeld(ctx context.Context, store blob.Store, backups []*Manifest) (*HeldList, error) {
	def, err := j.Gateway.Describe(ctx, j.Collection)
	if err != nil {
		return nil, err
	}
	if def.Origin == nil || def.Origin.HeldRows == nil || def.Restoring() {
		return nil, fmt.Errorf("collection %q has no list of held rows: it was not restored, or its restore has not finished, or an older program restored it", def.Name)
	}
	backup := restoredFrom(def, backups)
	if backup == nil {
		return nil, fmt.Errorf("collection %q was restored from backup %s, which is not among those of that name in that place", def.Name, nameAt(def.Origin.BackupTime))
	}
	keys, err := backup.indexKeys(ctx, store)
	if err != nil {
		return nil, err
	}
	l := &HeldList{def, j.Gateway, newPlan(j.Gateway, store, backup, keys, def.Name, Options{Until: hlc.Max})}
	if err := l.read(ctx); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *HeldList) read(ctx context.Context) error {
	damaged, err := readSettled(ctx, l.gateway, l.Target.ID, l.plan.deletes.add)
	if err != nil {
		return err
	}
	rows := int64(0)
	err = l.plan.deletes.each(func(_ row, deletions []deletion) error {
		if anyHas(deletions, held) {
			rows++
		}
		return nil
	})
	if err == nil && (damaged > 0 || rows < *l.Target.Origin.HeldRows) {
		err = fmt.Errorf("files of the list of held rows, under %s in the object store, are missing or cannot be read; "+
			"a new restore of the backup makes a new list", l.Target.ID.Folder())
	}
	return err
}

// Close frees the list's temporary files.
func (l *HeldList) Close() { l.plan.Close() }

// Each passes to visit the rows that have not been released, in no particular order.
func (l *HeldList) Each(visit func(HeldRow)) error { return l.plan.deletes.each(listHeld(visit)) }

// Choice says which held rows to release.
type Choice struct {
	Keys []schema.Key
	// DeletedIn chooses the rows in doubt that are held only for the deletes of collections with these names.
	DeletedIn []string
	// AcceptGaps lets the release go ahead although some deletes since the restore cannot be read.
	AcceptGaps bool
}

// ErrNewGaps means that nothing was released, because some deletes since the restore cannot be read.
var ErrNewGaps = errors.New("nothing was released, because rows that were taken down since the restore could come back")

// Released counts the chosen rows.
type Released struct {
	// Written rows are now in the collection.
	Written int64
	// Changed rows are not: since the restore, their keys have been written or deleted there, or deleted in a related collection.
	Changed int64
	// Removed rows would have gone since the restore, by a filter, with their partition or at their expiry.
	Removed int64
	// Banned rows are not either.
	Banned int64
	// Gaps are the intervals since the restore whose deletes cannot be read.
	Gaps []admin.Gap
}

// Release writes the chosen rows to the collection. It may be repeated after an error, and uses up the list.
func (l *HeldList) Release(ctx context.Context, choice Choice) (Released, error) {
	r := &release{HeldList: l, pending: newRowSet(l.plan.Rows), written: newRowSet(l.plan.Rows), checked: l.Target.Origin.Opened}
	r.withdrawnAt = map[uint64]hlc.Timestamp{}
	if len(choice.DeletedIn) == 0 {
		l.plan.releasesByKeySince = l.Target.Origin.Opened
	}
	if err := l.plan.readDeletes(ctx); err != nil {
		return Released{}, err
	}
	for _, gap := range l.plan.unreadFilters {
		if len(choice.DeletedIn) > 0 && !slices.Contains(choice.DeletedIn, gap.Name) { // No earlier delete stops a release by key.
			l.plan.Gaps = append(l.plan.Gaps, gap)
		}
	}
	erased, erasedInTarget, err := l.erasedGaps(ctx, choice)
	if err != nil {
		return Released{}, err
	}
	gaps, needsConsent := l.gapsSinceRestore()
	r.Gaps, r.acceptErased = append(gaps, erased...), erasedInTarget
	if (needsConsent || len(erased) > 0) && !choice.AcceptGaps {
		return r.Released, ErrNewGaps
	}
	bannedRows := newRowSet(l.plan.Rows)
	err = Job{Gateway: l.gateway}.eachBanned(ctx, l.plan, func(row row, _ bool) error {
		bannedRows.add(row.number)
		return nil
	})
	if err != nil {
		return Released{}, err
	}
	if err := r.choose(choice, bannedRows); err != nil {
		return Released{}, err
	}
	err = r.writePending(ctx)
	return r.Released, errors.Join(err, r.markWritten(ctx))
}

// gapsSinceRestore returns the plan's gaps that may hide a delete made since the restore. Only those of the cluster's own
// collections need consent: another cluster's latest deletes can never be read. The target's own record is checked by dropChanged.
func (l *HeldList) gapsSinceRestore() (gaps []admin.Gap, needsConsent bool) {
	opened := l.Target.Origin.Opened
	for _, gap := range l.plan.Gaps {
		s := l.plan.sources.find(gap.Relative)
		local := s != nil && s.local
		if gap.Through > opened && !(local && (s.ID == l.Target.ID || s.Dropped && s.DroppedAt <= opened)) {
			gaps, needsConsent = append(gaps, gap), needsConsent || local
		}
	}
	return gaps, needsConsent
}

const (
	// releaseBytes and releaseRows bound one write of a release, which must arrive before the logs are next trimmed.
	releaseBytes = 1 << 20
	releaseRows  = 2048
	// releaseAttempts bounds the writes of one batch, each of which may skip keys that it cannot check.
	releaseAttempts = 100
)

// release is the state of HeldList.Release.
type release struct {
	*HeldList
	Released
	pending, written rowSet
	// No pending row's key has changed in the target between its opening and checked.
	checked hlc.Timestamp
	// withdrawnAt has the times of takedown.Withdrawn, by row. No change until then counts.
	withdrawnAt map[uint64]hlc.Timestamp
	// acceptErased says that the operator does without the target's erased filters.
	acceptErased bool
}

func (r *release) choose(choice Choice, bannedRows rowSet) error {
	unseen := map[schema.Key]bool{}
	for _, key := range choice.Keys {
		unseen[key] = true
	}
	unseenNames := slices.Clone(choice.DeletedIn)
	disregarded := func(x deletion) bool {
		return slices.Contains(choice.DeletedIn, x.in.name) && !r.plan.isTakedownSince(x)
	}
	err := r.plan.deletes.each(func(row row, deletions []deletion) error {
		if !anyHas(deletions, held|banned) {
			return nil
		}
		byName, deletedSince := anyHas(deletions, held), false
		var withdrawnAt hlc.Timestamp
		for _, x := range deletions {
			if x.flags.has(withdrawn) {
				withdrawnAt = x.time
			}
		}
		for _, x := range deletions {
			if disregarded(x) {
				unseenNames = slices.DeleteFunc(unseenNames, func(name string) bool { return name == x.in.name && x.flags.has(held) })
				continue
			}
			byName = byName && !x.flags.has(held)
			deletedSince = deletedSince || !x.flags.has(settled|known) && x.time > withdrawnAt
		}
		switch chosen := byName || unseen[row.key]; {
		case chosen && bannedRows.has(row.number):
			r.Banned++
		case chosen && deletedSince:
			r.Changed++
		case chosen:
			r.pending.add(row.number)
			if withdrawnAt != 0 {
				r.withdrawnAt[row.number] = withdrawnAt
			}
		}
		delete(unseen, row.key)
		return nil
	})
	switch {
	case err != nil:
		return err
	case len(unseen) > 0:
		first := slices.MinFunc(slices.Collect(maps.Keys(unseen)), schema.Key.Compare)
		return fmt.Errorf("nothing was released, because the restore held no row with the key %s", first.Spell(r.Target.Schema.Key.Type))
	case len(unseenNames) > 0:
		return fmt.Errorf("nothing was released, because no row is in doubt for a delete in %q; a row that was deleted since the backup, "+
			"under the backup's own name, can be released only by its key", unseenNames[0])
	}
	return nil
}

// writePending reads the backup, and writes its pending rows in batches.
func (r *release) writePending(ctx context.Context) error {
	var batch schema.Rows
	var numbers []uint64
	next, size := uint64(0), 0
	flush := func() error {
		defer func() { batch, numbers, size = schema.Rows{}, nil, 0 }()
		return r.writeBatch(ctx, &batch, numbers)
	}
	err := r.plan.readRows(ctx, r.plan.store, func(rows *schema.Rows) error {
		first := next
		next += uint64(rows.Len())
		for i := range rows.Len() {
			if !r.pending.has(first + uint64(i)) {
				continue
			}
			row := rows.Row(i)
			batch.Append(row)
			numbers = append(numbers, first+uint64(i))
			size += len(takedown.Digest{}) + len(row.Key.Str) + 4*len(row.Vector) + len(row.Attrs)
			if size >= releaseBytes || len(numbers) == releaseRows {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return flush()
}

// writeBatch writes those of some rows whose keys have not changed. The write is conditional, so that holds however late it arrives.
func (r *release) writeBatch(ctx context.Context, batch *schema.Rows, numbers []uint64) error {
	for attempt := 0; slices.ContainsFunc(numbers, r.pending.has); attempt++ {
		if attempt == releaseAttempts {
			return errors.New("the release could not catch up with the changes to the collection; run it again")
		}
		if err := r.dropChanged(ctx); err != nil {
			return err
		}
		var rows schema.Rows
		sent := map[schema.Key]uint64{}
		for i, number := range numbers {
			if r.pending.has(number) {
				rows.Append(batch.Row(i))
				sent[batch.Keys[i]] = number
			}
		}
		if rows.Len() == 0 {
			break
		}
		skipped, removed, err := r.gateway.Release(ctx, r.Target.ID, &rows, r.checked, r.acceptErased)
		if err != nil {
			return err
		}
		for _, key := range skipped {
			delete(sent, key)
		}
		for _, key := range removed {
			r.pending.remove(sent[key])
			r.Removed++
			delete(sent, key)
		}
		for _, number := range sent {
			r.pending.remove(number)
			r.written.add(number)
			r.Written++
		}
	}
	return nil
}

// dropChanged advances checked, and removes from pending the rows whose keys have changed meanwhile.
func (r *release) dropChanged(ctx context.Context) error {
	changes := newDeleteSet(r.plan.keys)
	defer changes.close()
	through, err := r.gateway.Changes(ctx, r.Target.ID, r.checked, eachEntry(func(e takedown.Entry) error {
		return changes.add(deletion{key: e.Key, time: e.Time})
	}))
	if err != nil {
		return err
	}
	r.checked = through
	return changes.each(func(row row, changed []deletion) error {
		if r.pending.has(row.number) && changed[len(changed)-1].time > r.withdrawnAt[row.number] {
			r.pending.remove(row.number)
			r.Changed++
		}
		return nil
	})
}

// markWritten adds to the stored list that the written rows have been released.
func (r *release) markWritten(ctx context.Context) error {
	out := deletionWriter{store: func(file []byte) error { return r.gateway.StoreSettled(ctx, r.Target.ID, file) }}
	err := r.plan.deletes.each(func(row row, deletions []deletion) error {
		if !r.written.has(row.number) {
			return nil
		}
		deletions[0].flags |= released
		return out.add(deletions[:1])
	})
	if err != nil {
		return err
	}
	return out.flush()
}
