package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxPasses bounds one round's readings of the records, or of the views. A pass is repeated only if the primary has changed under it.
	maxPasses = 8
	// pruneEvery is how many checkpoints a ledger prunes at once.
	pruneEvery = 64
)

// recordFolders have what belongs to no view. The standby leaves out the logs' members, etcd's generations,
// roll calls, and the files that wait to be imported.
var recordFolders = []string{"takedowns/", "last-writes/", "bans/", "audit/", "horizon/", "logs/"}

// ErrStopped is matched by an error of a Copier that another round will not cure.
var ErrStopped = errors.New("cannot copy")

var errOvertaken = errors.New("the standby has a checkpoint that this copier did not know of")

// Copier copies one store to another, a round at a time. It only reads the primary.
type Copier struct {
	from, to    blob.Store
	identity    Checkpoint // the fields that all its checkpoints share
	catalogs    *catalog.Ledger
	views       map[catalog.ID]*view.Ledger
	checkpoints checkpoints
	published   bool // one of the checkpoints has been its own
	number      uint64
	// segments has the log segments of each run that has been listed, since a run that has ended never changes.
	segments map[view.Run][]string
	// unpublished has the data files that failed rounds have tried to copy, and that no checkpoint names.
	unpublished map[string]bool

	mu       sync.Mutex      // guards held
	held     map[string]bool // the standby's objects, or nil if they must be listed again
	unwanted map[string]bool // those that the last round did not need
}

// NewCopier returns a copier from the store at a location.
func NewCopier(ctx context.Context, from blob.Store, location string, to blob.Store) (*Copier, error) {
	cluster, err := from.Get(ctx, blob.ClusterIDObject)
	if err != nil {
		return nil, fmt.Errorf("cannot tell which cluster %s belongs to: %w", location, err)
	}
	from = blob.Bind(from, string(cluster)) // A store that is not mounted would look as if all had been deleted.
	return &Copier{
		from: from, to: to, identity: Checkpoint{Cluster: string(cluster), From: location, Copier: rand.Uint64()},
		catalogs: catalog.NewLedger(from), views: map[catalog.ID]*view.Ledger{}, checkpoints: checkpointsOf(to),
	}, nil
}

// Round brings the standby up to what the primary has sealed. After an error the standby is as it was, but
// for some more objects, which the next round need not copy. The checkpoint is zero unless it was published.
func (c *Copier) Round(ctx context.Context) (Checkpoint, error) {
	if err := c.resume(ctx); err != nil {
		return Checkpoint{}, err
	}
	next := c.identity
	next.Began = time.Now()
	// The catalog is listed before the records, so they have the last deletes of what it has dropped.
	current, views, staged, err := c.readDefinitionsAndViews(ctx)
	if err != nil {
		return Checkpoint{}, err
	}
	// A copier that has been paused must store no rows in a store that was promoted meanwhile.
	if err := c.checkStillCopier(ctx); errors.Is(err, errOvertaken) {
		c.held = nil
		return Checkpoint{}, cmp.Or(c.resume(ctx), err)
	} else if err != nil {
		return Checkpoint{}, err
	}
	for i, v := range views {
		next.Collections = append(next.Collections, Collection{v.Collection, current.Collections[i].Name, v.Frontier})
		if v.Number > 0 {
			staged = append(staged, c.views[v.Collection].Object(v.Number))
		}
	}
	next.Staged = staged
	var files, segments, records []string
	var copies errgroup.Group
	copies.Go(func() error { return c.copy(ctx, staged, stagingFolder) })
	copies.Go(func() (err error) {
		files, err = c.copyFiles(ctx, views)
		return err
	})
	copies.Go(func() (err error) {
		segments, err = c.copySegments(ctx, views)
		return err
	})
	copies.Go(func() (err error) {
		records, err = c.copyRecords(ctx, current)
		return err
	})
	if err := cmp.Or(copies.Wait(), checkSealed(current, views)); errors.Is(err, errOvertaken) {
		c.held = nil
		return Checkpoint{}, cmp.Or(c.resume(ctx), err)
	} else if err != nil {
		return Checkpoint{}, errors.Join(err, c.deleteUnpublished(ctx, files))
	}
	c.unpublished = nil // Even a checkpoint that fails may have been published.
	if err := c.checkpoints.publish(ctx, c.number+1, next); err != nil {
		c.held = nil
		return Checkpoint{}, fmt.Errorf("cannot publish a checkpoint: %w", err)
	}
	c.number, c.published = c.number+1, true
	wanted := slices.Concat(files, segments, records)
	for _, name := range staged {
		wanted = append(wanted, stagingFolder+name)
	}
	err = c.deleteAllBut(ctx, wanted)
	if err == nil && c.number%pruneEvery == 0 {
		err = c.checkpoints.Prune(ctx, c.number)
	}
	return next, err
}

// resume finds out what the standby has, unless that is known.
func (c *Copier) resume(ctx context.Context) error {
	if c.held != nil {
		return nil
	}
	n, last, err := c.checkpoints.latest(ctx)
	if err != nil {
		return err
	}
	_, err = c.to.Get(ctx, blob.ClusterIDObject)
	switch {
	case last.Promoted != 0:
		return fmt.Errorf("%w: %w", ErrStopped, ErrPromoted)
	case err == nil:
		return fmt.Errorf("%w: the standby's store belongs to a cluster; give an empty one", ErrStopped)
	case !errors.Is(err, blob.ErrNotFound):
		return err
	case n > 0 && last.Cluster != c.identity.Cluster:
		return fmt.Errorf("%w: the store is the standby of another cluster, whose own is %s", ErrStopped, last.From)
	case c.published && last.Copier != c.identity.Copier:
		return fmt.Errorf("%w: another copier has taken over the standby", ErrStopped)
	}
	names, err := list(ctx, c.to, append([]string{stagingFolder, "collections/"}, recordFolders...)...)
	if err != nil {
		return err
	}
	_, err = c.to.Get(ctx, Marker)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	if err != nil && len(names) > 0 {
		return fmt.Errorf("%w: the standby's store has other objects, such as %s; give an empty one", ErrStopped, names[0])
	}
	if err := putOnce(ctx, c.to, Marker, nil); err != nil {
		return err
	}
	c.number, c.held, c.unwanted, c.unpublished = n, setOf(names), nil, nil
	return nil
}

// readDefinitionsAndViews returns the primary's catalog, the names of its objects, and views that were the newest under its definitions.
// An older definition may not decode a view's rows. A newer one may no longer hide those of a dropped partition, or of a restore.
func (c *Copier) readDefinitionsAndViews(ctx context.Context) (*catalog.Catalog, []*view.View, []string, error) {
	before, err := c.catalogs.Latest(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	for range maxPasses {
		views, err := c.readViews(ctx, before)
		if err != nil {
			return nil, nil, nil, err
		}
		names, err := list(ctx, c.from, "catalog/")
		if err != nil {
			return nil, nil, nil, err
		}
		after, err := c.catalogs.Latest(ctx)
		if err != nil || reflect.DeepEqual(before.Collections, after.Collections) {
			return before, views, names, err
		}
		before = after
	}
	return nil, nil, nil, errors.New("the collections' definitions keep changing")
}

// checkSealed fails if a collection's view lacks writes that its name or its restore relies on.
func checkSealed(current *catalog.Catalog, views []*view.View) error {
	for i, def := range current.Collections {
		if views[i].Frontier < def.Naming.Settled && !def.Dropping() {
			return fmt.Errorf("collection %q has been restored or has gained a name, and the primary has yet to seal its rows", def.Name)
		}
	}
	return nil
}

// readViews returns the newest view of each of a catalog's collections.
func (c *Copier) readViews(ctx context.Context, current *catalog.Catalog) ([]*view.View, error) {
	if current.Version > 0 && !current.Allows(compat.Retained) {
		return nil, fmt.Errorf("%w: %w", ErrStopped, current.Require(compat.Retained, "a standby"))
	}
	maps.DeleteFunc(c.views, func(id catalog.ID, _ *view.Ledger) bool { return current.Get(id) == nil })
	views := make([]*view.View, len(current.Collections))
	var reads errgroup.Group
	reads.SetLimit(requestsAtOnce)
	for i, def := range current.Collections {
		if c.views[def.ID] == nil {
			c.views[def.ID] = view.NewLedger(c.from, def.ID)
		}
		ledger := c.views[def.ID]
		reads.Go(func() (err error) {
			views[i], err = ledger.Latest(ctx)
			return err
		})
	}
	return views, reads.Wait()
}

// copyFiles copies the data files of some views, and returns their names even if it fails. The primary deletes a file seconds after
// it has replaced it, so those that it replaces soonest go first. A round may then take far longer than a delta lasts.
func (c *Copier) copyFiles(ctx context.Context, views []*view.View) ([]string, error) {
	var deltas []view.Delta
	var regions []view.Region
	var names, checkpoints []string
	for _, v := range views {
		deltas, regions = append(deltas, v.Deltas...), append(regions, v.Regions...)
		for _, checkpoint := range slices.Backward(v.Checkpoints) {
			checkpoints = append(checkpoints, checkpoint.File)
		}
	}
	slices.SortStableFunc(deltas, func(a, b view.Delta) int { return cmp.Compare(a.Tier, b.Tier) })
	slices.SortStableFunc(regions, func(a, b view.Region) int { return cmp.Compare(a.Base, b.Base) })
	for _, d := range deltas {
		names = append(names, d.File)
	}
	names = append(names, checkpoints...)
	for _, r := range regions {
		names = append(names, r.File)
	}
	if c.unpublished == nil {
		c.unpublished = map[string]bool{}
	}
	for _, name := range names {
		if !c.holds(name) {
			c.unpublished[name] = true
		}
	}
	return names, c.copy(ctx, names, "")
}

// deleteUnpublished follows a round that has failed. It deletes what such rounds have copied and the
// primary has since replaced, so that a standby which is behind neither fills up nor gathers erased rows.
func (c *Copier) deleteUnpublished(ctx context.Context, wanted []string) error {
	obsolete := maps.Clone(c.unpublished)
	for _, name := range wanted {
		delete(obsolete, name)
	}
	if len(obsolete) == 0 {
		return nil
	}
	if err := c.checkStillCopier(ctx); err != nil {
		return err
	}
	maps.DeleteFunc(c.unpublished, func(name string, _ bool) bool { return obsolete[name] })
	return c.deleteAll(ctx, obsolete)
}

// copySegments copies the log segments of some views, and returns their names.
func (c *Copier) copySegments(ctx context.Context, views []*view.View) (names []string, _ error) {
	segments := map[view.Run][]string{}
	for _, v := range views {
		for _, run := range v.Archive.Runs {
			listed, known := c.segments[run]
			if !known {
				var err error
				listed, err = list(ctx, c.from, run.ID.Folder(v.Collection))
				if err != nil {
					return nil, err
				}
				listed = slices.DeleteFunc(listed, func(name string) bool {
					segment, _ := view.ParseLogSegment(v.Collection, name)
					return segment.Through > run.Through
				})
			}
			segments[run], names = listed, append(names, listed...)
		}
	}
	c.segments = segments
	return names, c.copy(ctx, names, "")
}

// copyRecords copies the records of deletes, bans and the like, and returns their names. A merge stores its output and then
// deletes its inputs, and no listing is atomic, so one listing may miss both. So it lists them twice, and again until none goes before it is copied.
func (c *Copier) copyRecords(ctx context.Context, current *catalog.Catalog) (names []string, err error) {
	folders := slices.Clone(recordFolders)
	for _, def := range current.Collections {
		if def.Origin != nil { // Only a restored collection has its held rows and its filters.
			folders = append(folders, def.ID.Folder()+"restore/", def.ID.Folder()+"filters/")
		}
	}
	for pass, whole := 0, 0; pass < maxPasses; pass++ {
		var listed []string
		listed, err = list(ctx, c.from, folders...)
		if err == nil {
			err = c.checkStillCopier(ctx)
		}
		if err != nil {
			return nil, err
		}
		listed = slices.DeleteFunc(listed, func(name string) bool { return strings.HasPrefix(name, "logs/") && !lastwrite.IsWritten(name) })
		names, err = append(names, listed...), c.copy(ctx, listed, "")
		whole++
		switch {
		case errors.Is(err, blob.ErrNotFound):
			whole = min(whole, 1)
		case err != nil || whole > 1:
			return names, err
		}
	}
	return nil, err
}

// checkStillCopier follows a listing of records. One that was stored after a promotion could pass for the new cluster's own.
func (c *Copier) checkStillCopier(ctx context.Context) error {
	end, err := c.checkpoints.End(ctx, c.number)
	if err == nil && end != c.number {
		return errOvertaken
	}
	return err
}

// copy gives the standby those of some objects that it lacks, under a prefix. It goes on past one that the primary has deleted meanwhile.
func (c *Copier) copy(ctx context.Context, names []string, prefix string) error {
	var copies errgroup.Group
	copies.SetLimit(requestsAtOnce)
	failures := make([]error, len(names))
	for i, name := range names {
		if c.holds(prefix + name) {
			continue
		}
		copies.Go(func() error {
			data, err := c.from.Get(ctx, name)
			if errors.Is(err, blob.ErrNotFound) {
				failures[i] = fmt.Errorf("%s went from the primary before it was copied: %w", name, err)
				return nil
			}
			if err == nil {
				err = putOnce(ctx, c.to, prefix+name, data)
			}
			if err == nil {
				c.setHeld(prefix+name, true)
			}
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return failures[i]
	}
	return nil
}

// deleteAllBut deletes the objects that neither this round nor the last has needed. That erases what the primary has erased.
func (c *Copier) deleteAllBut(ctx context.Context, wanted []string) error {
	before := c.unwanted
	c.unwanted = maps.Clone(c.held)
	for _, name := range wanted {
		delete(c.unwanted, name)
	}
	maps.DeleteFunc(before, func(name string, _ bool) bool { return !c.unwanted[name] })
	return c.deleteAll(ctx, before)
}

func (c *Copier) deleteAll(ctx context.Context, names map[string]bool) error {
	var deletes errgroup.Group
	deletes.SetLimit(requestsAtOnce)
	for name := range names {
		c.setHeld(name, false) // Even a delete that fails may have applied.
		deletes.Go(func() error { return c.to.Delete(ctx, name) })
	}
	err := deletes.Wait()
	if err != nil {
		c.held = nil
	}
	return err
}

func (c *Copier) holds(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held[name]
}

func (c *Copier) setHeld(name string, held bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held {
		c.held[name] = true
	} else {
		delete(c.held, name)
	}
}

// list returns the names of the objects in some folders.
func list(ctx context.Context, store blob.Store, folders ...string) ([]string, error) {
	names := make([][]string, len(folders))
	var listings errgroup.Group
	listings.SetLimit(requestsAtOnce)
	for i, folder := range folders {
		listings.Go(func() error {
			objects, err := store.List(ctx, folder)
			for _, object := range objects {
				names[i] = append(names[i], object.Name)
			}
			return err
		})
	}
	err := listings.Wait()
	return slices.Concat(names...), err
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
