package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// records is the part of admin.Client that tells of a cluster's deletes.
type records interface {
	Relatives(ctx context.Context, of admin.Snapshot) (cluster string, relatives []admin.Relative, err error)
	Writes(ctx context.Context, id catalog.ID, visit func([]takedown.Entry) error) error
	Forgotten(ctx context.Context) (hlc.Timestamp, error)
	Takedowns(ctx context.Context, id catalog.ID, after hlc.Timestamp, visit func([]takedown.Entry) error) (admin.Reading, error)
	Filters(ctx context.Context, id catalog.ID) (admin.KeptFilters, error)
	Settled(ctx context.Context, id catalog.ID, visit func(file []byte) error) (damaged int, err error)
}

// Options are the deletes that an operator wants a restore to undo.
type Options struct {
	// No delete later than Until is replayed. It is hlc.Max unless the operator chose a time.
	Until hlc.Timestamp
	// Ignore names restored copies whose deletes are not replayed.
	Ignore []string
}

// Plan is a restore that has been checked, and has changed nothing yet. It must be closed.
type Plan struct {
	*Manifest
	Options
	// Held grows during the restore, by the rows that are deleted meanwhile.
	Held Held
	// Banned counts the rows whose keys are banned. They are not among Held. BannedByOthers
	// counts those of them that are banned under neither the backup's name nor the target's.
	Banned, BannedByOthers int64
	Settings               Settings
	// Expired counts the rows that a restore has loaded, but that the target's TTL already hides. They are among Restored.
	Expired int64
	// Gaps are the intervals for which nothing proves that all the deletes are known.
	Gaps []admin.Gap
	// ReplayedThrough is set by a restore that has opened the collection, or may have. It says, for each
	// related collection that is still live, up to when its deletes were certainly applied.
	ReplayedThrough map[string]hlc.Timestamp
	// Uncounted, unless nil, says why Held and the stored list may lack the rows that were deleted as the collection opened.
	Uncounted error
	// AuditNotRestored, unless nil, says why the audit log may lack some of the backup's records.
	AuditNotRestored error

	records records
	store   blob.Store
	backups []*Manifest // the related ones in store, oldest first
	target  string
	cluster string // that the target will be in
	sources sources
	keys    *keyIndex
	deletes *deleteSet // those that have been read, and are not in the target's list yet
	leftOut rowSet     // held or banned
	expired rowSet
	refused []schema.Key // by the target, as banned, during the load
	// unreadFilters has a gap for each collection whose deletes by filter may cover held rows, and are not all known.
	unreadFilters []admin.Gap
	// erasedFilters is the same for those that are known to have had such deletes.
	// Those of erasedOverLoaded may cover rows that a restore would load.
	erasedFilters, erasedOverLoaded []admin.Gap
	// releasesByKeySince is when the target opened, if the plan is that of a release by key alone, and otherwise 0.
	releasesByKeySince hlc.Timestamp
	// replacesOriginal says that the backup is of a copy, and the target has the name under which its rows were first written.
	replacesOriginal bool
}

// Close frees the plan's temporary files.
func (p *Plan) Close() {
	p.deletes.close()
	p.keys.close()
}

// Restored returns how many of the backup's rows are not left out.
func (p *Plan) Restored() int64 { return p.Rows - p.Held.Total() - p.Banned }

// Plan reads all of a backup, and works out which of its rows a restore must hold. It learns
// of the related collections' deletes from the other backups in store, and from the cluster.
func (j Job) Plan(ctx context.Context, store blob.Store, backup *Manifest, options Options) (*Plan, error) {
	existing, err := j.Gateway.Describe(ctx, j.Collection)
	switch {
	case err == nil && existing.Restoring():
		return nil, fmt.Errorf("collection %q exists, and is being restored; if that restore was interrupted, drop the collection first", j.Collection)
	case err == nil:
		return nil, fmt.Errorf("collection %q exists; drop it, or restore under another name", j.Collection)
	case !errors.Is(err, failure.NotFound):
		return nil, err
	}
	keys, err := backup.indexKeys(ctx, store)
	if err != nil {
		return nil, err
	}
	p := newPlan(j.Gateway, store, backup, keys, j.Collection, options)
	err = p.readDeletes(ctx)
	if err == nil {
		p.Gaps = append(p.Gaps, p.erasedOverLoaded...)
		err = j.readTakedownsOfName(ctx, p)
	}
	if err == nil {
		err = j.checkLedgers(ctx, p)
	}
	if err == nil {
		err = j.eachBanned(ctx, p, p.leaveBanned)
	}
	if err == nil {
		err = p.holdRows()
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func newPlan(records records, store blob.Store, backup *Manifest, keys *keyIndex, target string, options Options) *Plan {
	return &Plan{
		Manifest: backup, Options: options, Held: Held{InDoubt: map[string]int64{}},
		records: records, store: store, target: target, keys: keys, deletes: newDeleteSet(keys),
		leftOut: newRowSet(keys.rows), expired: newRowSet(keys.rows),
	}
}

// indexKeys reads and checks all the backup's rows.
func (m *Manifest) indexKeys(ctx context.Context, store blob.Store) (*keyIndex, error) {
	var keys keySorter
	defer keys.close()
	if err := m.readRows(ctx, store, keys.add); err != nil {
		return nil, err
	}
	if found := keys.sorter.Len(); found != m.Rows {
		return nil, fmt.Errorf("backup %s should have %d rows, but has %d", m.Name(), m.Rows, found)
	}
	return keys.index()
}

// holdRows sets Held.
func (p *Plan) holdRows() error {
	return p.eachSettled(func(r row, deletions []deletion) error {
		p.hold(r, deletions)
		return nil
	})
}

// readDeletes gathers every related delete that the place or the cluster has, and sets Gaps.
func (p *Plan) readDeletes(ctx context.Context) error {
	relatives, place, err := p.findRelated(ctx)
	if err == nil && p.target != p.Collection.Name && slices.Contains(p.originalNames(relatives, place.backups), p.target) {
		p.replacesOriginal = true
		relatives, place, err = p.findRelated(ctx)
	}
	if err != nil {
		return err
	}
	p.backups = place.backups
	p.findSources(relatives)
	p.chooseSettings()
	p.Gaps = p.gapsOfDamage(place.damaged)
	if err := p.readKnown(ctx); err != nil {
		return err
	}
	if err := p.readBackups(ctx); err != nil {
		return err
	}
	elsewhere, err := p.gapsElsewhere(ctx)
	if err != nil {
		return err
	}
	forgotten, err := p.records.Forgotten(ctx)
	if err != nil {
		return err
	}
	here, err := p.readCluster(ctx, 0)
	if err != nil {
		return err
	}
	p.Gaps = slices.Concat(p.Gaps, elsewhere, p.gapsOfForgotten(forgotten, relatives), here)
	return p.readFilters(ctx)
}

// readKnown reads the backup's list of the deletes that it knew of.
func (p *Plan) readKnown(ctx context.Context) error {
	for _, part := range p.Known {
		file, err := p.get(ctx, p.store, part)
		if err != nil && !blob.IsLost(err) {
			return err
		}
		if err != nil {
			if err := p.confirmPlace(ctx, p.store, manifestFile); err != nil {
				return err
			}
			reason := fmt.Sprintf("%v; without that file, rows that were listed again before the backup are held too", err)
			p.Gaps = append(p.Gaps, admin.Gap{Relative: p.subject(), Interval: takedown.Interval{Through: p.Time}, Reason: reason})
		} else if err := readDeletions(file, p.deletes.add); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readBackups reads the deletes that related backups have copied.
func (p *Plan) readBackups(ctx context.Context) error {
	for _, m := range p.backups {
		for _, r := range m.Related {
			s := p.sources.find(r.Relative)
			if s == nil {
				continue // It is related only to a namesake.
			}
			whole, err := m.readTakedowns(ctx, p.store, r, p.adder(s, collectionOf(r.Relative)))
			if err == nil && !whole {
				err = p.confirmPlace(ctx, p.store, manifestFile)
			}
			if err != nil {
				return err
			}
			if whole {
				for _, covered := range r.Covered {
					s.covered = append(s.covered, takedown.Interval{After: covered.After, Through: min(covered.Through, m.reach(r, s.Relative))})
				}
			}
		}
	}
	return nil
}

// adder returns a function that adds a source's deletes to p.deletes.
func (p *Plan) adder(s *source, in collection) func(takedown.Entry) error {
	implied := p.impliedFlags(s.Relative)
	if len(s.FormerNames) > 0 && s.GlobalID() == p.subject().GlobalID() && s.HasHadName(p.Collection.Name) {
		in.name = p.Collection.Name // The backup knows its own collection's deletes by the name that it had then.
	}
	return func(e takedown.Entry) error {
		s.hasDeletes = true
		return p.deletes.add(deletion{e.Key, e.Time, in, implied(e.Time)})
	}
}

// readCluster reads the deletes of the cluster's related collections, and returns the gaps among those.
// Once there is a target, it leaves that out, and reads only what has been deleted since the last call.
func (p *Plan) readCluster(ctx context.Context, target catalog.ID) (gaps []admin.Gap, err error) {
	relatives, err := p.relatives(ctx)
	if err != nil {
		return nil, err
	}
	loading := target != 0
	for _, r := range relatives {
		if r.ID == target {
			continue
		}
		s, after := p.localSource(r), r.Since
		if loading {
			if s.abandoned || s.position >= p.Until {
				continue
			}
			after = s.position
		}
		reading, err := p.records.Takedowns(ctx, r.ID, after, eachEntry(p.adder(s, collectionOf(r))))
		if err != nil {
			return nil, err
		}
		missing := p.gapsIn(s, reading)
		gaps = append(gaps, missing...)
		if loading && len(missing) > 0 {
			continue // The operator has not accepted this gap, so the interval must be read again.
		}
		s.advance(reading)
	}
	return gaps, nil
}
