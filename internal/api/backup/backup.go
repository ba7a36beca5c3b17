package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// takedownsPerPart makes files of about 17 MB.
	takedownsPerPart = 1 << 20
	// A backup whose name is taken begins again after namePause, at most nameAttempts times in all.
	namePause    = 250 * time.Millisecond
	nameAttempts = 10
)

// Backup adds a backup to those in store.
//
// A backup is named after its time, and an idle log's time moves only at its ticks. So another backup
// may have the name already. Its files cannot be overwritten, and this one then takes a later snapshot.
// So it does if its gateway is lost part of the way through a reply.
func (j Job) Backup(ctx context.Context, store blob.Store) (*Manifest, error) {
	for attempt := 1; ; attempt++ {
		m, err := j.backupOnce(ctx, store)
		again := errors.Is(err, blob.ErrExists) || errors.Is(err, admin.ErrNodeLost) && errors.Is(err, failure.Unknown)
		if !again || attempt == nameAttempts {
			return m, err
		}
		if err := wait.Sleep(ctx, namePause); err != nil {
			return nil, err
		}
	}
}

func (j Job) backupOnce(ctx context.Context, store blob.Store) (*Manifest, error) {
	def, err := j.Gateway.Describe(ctx, j.Collection)
	if err != nil {
		return nil, err
	}
	d, err := beginBackup(ctx, j.Gateway, store, def)
	if err != nil {
		return nil, err
	}
	var keys keySorter
	defer keys.close()
	err = j.Gateway.Snapshot(ctx, j.Collection, &d.Snapshot, func(rows *schema.Rows, share float64) error {
		var file bytes.Buffer
		w, err := parquetio.NewWriter(&file, d.Collection)
		if err := errors.Join(err, w.Write(rows), w.Close(), keys.add(rows)); err != nil {
			return err
		}
		d.Rows += int64(rows.Len())
		defer j.Progress(d.Rows, share)
		return d.put(ctx, store, &d.Parts, "rows-%05d.parquet", file.Bytes())
	})
	if err != nil {
		return nil, err
	}
	if d.Collection.ID != def.ID {
		return nil, fmt.Errorf("collection %q was dropped and created again meanwhile", def.Name)
	}
	if err := d.recordDeletes(ctx, &keys); err != nil {
		return nil, err
	}
	if err := j.saveBans(ctx, d.Manifest, store); err != nil {
		return nil, err
	}
	if err := j.saveDeleteVersions(ctx, d.Manifest, store); err != nil {
		return nil, err
	}
	if err := j.saveAudit(ctx, d.Manifest, store); err != nil {
		return nil, err
	}
	return d.Manifest, d.commit(ctx, store)
}

// draft is a backup that is being made.
type draft struct {
	*Manifest
	records records
	store   blob.Store
	earlier []*Manifest // the related backups that were in the store when it began
	// previous is the backup whose copy of the record this one continues, or nil.
	previous *Manifest
}

// beginBackup notes which backups exist, and how far each related collection has got. It runs before
// the snapshot is taken, so that the backup does not know of a delete that races with it.
func beginBackup(ctx context.Context, records records, store blob.Store, def *catalog.Collection) (*draft, error) {
	d := &draft{Manifest: &Manifest{Version: version, Sequence: 1}, records: records, store: store}
	cluster, relatives, err := records.Relatives(ctx, admin.Snapshot{Collection: def})
	if err != nil {
		return nil, err
	}
	d.Forgotten, err = records.Forgotten(ctx)
	if err != nil {
		return nil, err
	}
	sameName, _, err := List(ctx, store, def.Name)
	if err != nil {
		return nil, err
	}
	if len(sameName) > 0 {
		d.Sequence = sameName[len(sameName)-1].Sequence + 1
	}
	// A backup does not know of what is in a damaged one. That can only make its restore hold more rows.
	place, err := listRelated(ctx, store, func(admin.Relative) bool { return true })
	if err != nil {
		return nil, err
	}
	self := Manifest{Snapshot: admin.Snapshot{Cluster: cluster, Collection: def}}
	var dependent []*Manifest // Their restores read this collection's deletes, although its own would not read theirs.
	for _, m := range place.backups {
		if self.RelatedTo(m.subject()) {
			d.earlier, d.Earlier = append(d.earlier, m), append(d.Earlier, m.path(""))
		} else if m.RelatedTo(self.subject()) {
			dependent = append(dependent, m)
		}
	}
	d.previous = cmp.Or(choosePrevious(cluster, d.earlier, sameName), choosePrevious(cluster, dependent, nil))
	relatives, err = addRelativesOf(ctx, records, dependent, relatives)
	if err != nil {
		return nil, err
	}
	for _, r := range relatives {
		reading, err := records.Takedowns(ctx, r.ID, hlc.Max, nil)
		if err != nil {
			return nil, err
		}
		r.Dropped, r.DroppedAt = reading.Through == hlc.Max, reading.DroppedAt // It may have been dropped since it was listed.
		d.Related = append(d.Related, Related{Relative: r, Position: reading.Through})
	}
	return d, nil
}

// addRelativesOf adds to a list, by rising ID, the cluster's collections that are related to some backups.
func addRelativesOf(ctx context.Context, records records, backups []*Manifest, relatives []admin.Relative) ([]admin.Relative, error) {
	asked := map[collection]bool{}
	for _, m := range slices.Backward(backups) {
		if asked[collectionOf(m.subject())] {
			continue
		}
		asked[collectionOf(m.subject())] = true
		_, more, err := records.Relatives(ctx, m.Snapshot)
		if err != nil {
			return nil, err
		}
		relatives = append(relatives, more...)
	}
	slices.SortStableFunc(relatives, func(a, b admin.Relative) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(relatives, func(a, b admin.Relative) bool { return a.ID == b.ID }), nil
}

// choosePrevious prefers a backup of the same name, so that deleting another collection's backups leaves no gap in this one's.
func choosePrevious(cluster string, related, sameName []*Manifest) *Manifest {
	for _, earlier := range slices.Backward(slices.Concat(related, sameName)) {
		if earlier.Cluster == cluster {
			return earlier
		}
	}
	if len(related) > 0 { // The collection was restored here from another cluster's backup.
		return related[len(related)-1]
	}
	return nil
}

// recordDeletes copies the deletes that the place lacks, for the sake of earlier backups, and writes this one's list of known deletes.
func (d *draft) recordDeletes(ctx context.Context, keys *keySorter) error {
	index, err := keys.index()
	if err != nil {
		return err
	}
	defer index.close()
	deletes := newDeleteSet(index)
	defer deletes.close()

	gaps := map[catalog.ID][]takedown.Interval{}
	for i := range d.Related {
		r := &d.Related[i]
		if r.ID == d.Collection.ID {
			r.Position = d.Time
		}
		gaps[r.ID], err = d.readCluster(ctx, r, deletes)
		if err != nil {
			return err
		}
	}
	if err := d.readEarlier(ctx, gaps, deletes); err != nil {
		return err
	}
	if d.Collection.Origin != nil {
		_, err = readSettled(ctx, d.records, d.Collection.ID, func(x deletion) error {
			if x.flags.has(banned | withdrawn) {
				return nil
			}
			if x.flags.has(held|applied) || d.wasUndone(x) {
				x.flags = known | applied // A row that was held has since been released, or written anew.
			} else {
				x.flags = known | settled
			}
			return deletes.add(x)
		})
		if err != nil {
			return err
		}
	}
	out := deletionWriter{store: func(file []byte) error { return d.put(ctx, d.store, &d.Known, "writes-%05d", file) }}
	err = deletes.each(func(_ row, deletions []deletion) error {
		for i := range deletions {
			if deletions[i].flags.has(settled) { // The collection's restore saw this delete, and loaded the row all the same.
				deletions[i].flags = known
			}
		}
		return out.add(deletions)
	})
	if err != nil {
		return err
	}
	return out.flush()
}

// wasUndone takes a delete for which the collection's restore held no row. It reports whether that was the operator's
// choice, as it must be if the backup did not know of the delete, and the row is back under the name that it was deleted from.
func (d *draft) wasUndone(x deletion) bool {
	noted, _ := d.note(admin.Relative{Cluster: x.in.cluster, ID: x.in.id})
	sameName := x.in.name == d.Collection.Name || noted.HasHadName(x.in.name) && noted.HasHadName(d.Collection.Name)
	return sameName && !x.flags.has(known)
}

// readCluster adds one collection's record to the set, and copies what the previous backup lacks. It returns the record's gaps.
func (d *draft) readCluster(ctx context.Context, r *Related, deletes *deleteSet) ([]takedown.Interval, error) {
	in, reflected := collectionOf(r.Relative), d.reflected(r.Relative)
	copyAfter, related := hlc.Max, d.RelatedTo(r.Relative)
	if d.previous != nil {
		copyAfter = max(d.previous.position(r.Relative), r.Since)
	}
	var copied []takedown.Entry
	flush := func(atLeast int) error {
		if len(copied) < atLeast {
			return nil
		}
		defer func() { copied = copied[:0] }()
		return d.put(ctx, d.store, &r.Takedowns, fmt.Sprintf("takedowns-%d-%%05d", r.ID), takedown.Marshal(copied))
	}
	copyEntry := func(e takedown.Entry) error {
		copied = append(copied, e)
		return flush(takedownsPerPart)
	}
	sums, atPrevious := hourlySums{}, hourlySums{}
	reading, err := d.records.Takedowns(ctx, r.ID, r.Since, eachEntry(func(e takedown.Entry) error {
		if e.Time <= r.Position {
			sums.add(e)
		}
		if e.Time <= r.Position && related {
			x := deletion{e.Key, e.Time, in, known}
			if e.Time <= reflected { // The cluster's record is of the backup's own history, so a position in it is exact.
				x.flags |= applied
			}
			if err := deletes.add(x); err != nil {
				return err
			}
		}
		if e.Time > copyAfter {
			return copyEntry(e)
		}
		atPrevious.add(e)
		return nil
	}))
	if err != nil {
		return nil, err
	}
	r.Sums = sums
	r.Covered = takedown.Interval{After: copyAfter, Through: r.Position}.Without(slices.Concat(reading.Gaps, reading.Lost))
	if d.previous != nil {
		// The previous backup may be from a history that lacked some older deletes, as when a rollback was undone.
		noted, _ := d.previous.note(r.Relative)
		maps.DeleteFunc(atPrevious, func(hour int64, sum uint64) bool { return noted.Sums[hour] == sum })
		if len(atPrevious) > 0 {
			_, err = d.records.Takedowns(ctx, r.ID, r.Since, eachEntry(func(e takedown.Entry) error {
				if _, differs := atPrevious[hourOf(e)]; differs && e.Time <= copyAfter {
					return copyEntry(e)
				}
				return nil
			}))
		}
	}
	return reading.Gaps, cmp.Or(err, flush(1))
}

// readEarlier adds to the set the deletes that earlier backups have copied, given the gaps in the cluster's records.
func (d *draft) readEarlier(ctx context.Context, gaps map[catalog.ID][]takedown.Interval, deletes *deleteSet) error {
	parent := restoredFrom(d.Collection, d.earlier)
	for _, m := range d.earlier {
		inherited := parent != nil && (m == parent || parent.follows(m))
		for _, r := range m.Related {
			if !d.RelatedTo(r.Relative) {
				continue // It is related only to a namesake.
			}
			in := collectionOf(r.Relative)
			now, inCatalog := d.note(r.Relative)
			if inCatalog && slices.Contains(now.FormerNames, r.Name) {
				in.name = now.Name
			}
			whole, err := m.readTakedowns(ctx, d.store, r, func(e takedown.Entry) error {
				x := deletion{e.Key, e.Time, in, known}
				switch {
				case !inCatalog && inherited && parent.hasOwnName(in):
					x.flags |= applied // The collection was restored after it, from the one that made it.
				case !inCatalog || !d.hasOwnName(in):
				case e.Time <= now.Position && takedown.Contains(gaps[r.ID], e.Time):
					x.flags |= applied // It has expired from the cluster's record.
				default:
					x.flags = 0 // If the cluster's record lacks it, a rollback has lost it, and a restore must repeat it.
				}
				return deletes.add(x)
			})
			if err == nil && !whole && len(d.Parts) > 0 {
				err = d.confirmPlace(ctx, d.store, d.Parts[0].Name)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// hourlySums has, for each hour in which a collection had deletes, the sum of their hashes.
type hourlySums map[int64]uint64

func hourOf(e takedown.Entry) int64 { return e.Time.Time().Unix() / 3600 }

func (sums hourlySums) add(e takedown.Entry) {
	sums[hourOf(e)] += codec.Mix(binary.LittleEndian.Uint64(e.Key[:]) ^ uint64(e.Time))
}
