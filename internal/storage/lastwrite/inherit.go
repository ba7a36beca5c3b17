package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A retry names its collection, and so can reach a later collection of that name. Each shard of that one
// therefore begins by merging the earlier ones' deletes and calls into one inherited run. Once all its
// shards have done so, the earlier records are removed.

// namesake is the listing of one collection's record.
type namesake struct {
	id      catalog.ID
	byShard [][]blob.Object
}

// listNamesakes returns the records of the collections that have had the shard's name, the latest first.
func (s Shard) listNamesakes(ctx context.Context) ([]namesake, error) {
	objects, err := s.Store.List(ctx, s.nameFolder())
	return namesakesIn(s.nameFolder(), objects), err
}

// namesakesIn sorts the objects of a name's folder into records, the latest first.
func namesakesIn(nameFolder string, objects []blob.Object) []namesake {
	byID := map[catalog.ID]namesake{}
	for _, object := range objects {
		var id catalog.ID
		var index, shards int
		_, err := fmt.Sscanf(strings.TrimPrefix(object.Name, nameFolder), shardFolderFormat, &id, &index, &shards)
		if err != nil || index < 0 || index >= shards {
			continue
		}
		if byID[id].byShard == nil {
			byID[id] = namesake{id, make([][]blob.Object, shards)}
		}
		if byShard := byID[id].byShard; len(byShard) == shards {
			byShard[index] = append(byShard[index], object)
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b namesake) int { return int(b.id) - int(a.id) })
}

// allInherited reports whether the collection's record makes those of the name's earlier collections needless.
func (n namesake) allInherited() bool {
	return !slices.ContainsFunc(n.byShard, func(objects []blob.Object) bool { return !hasInherited(objects) })
}

func hasInherited(objects []blob.Object) bool {
	return slices.ContainsFunc(wholeRuns(objects), func(h header) bool { return h.inherited() || h.expired() })
}

// source is the record of one shard of an earlier collection.
type source struct {
	id      catalog.ShardID
	path    string
	objects []blob.Object
}

func (s source) isSibling(other source) bool {
	return other.id.Collection == s.id.Collection && other.id != s.id
}

func (s source) folder(store blob.Store, dir string) *folder {
	return &folder{store: store, path: s.path, dir: dir, owner: &s.id}
}

// loadWhole loads the record of an earlier collection's shard, with the deletes that can be recovered.
func (f *folder) loadWhole(ctx context.Context, objects []blob.Object) (coverage, error) {
	c, err := f.load(ctx, objects, hlc.Max)
	if err == nil {
		err = f.recoverDeletes(ctx, c)
	}
	if err != nil {
		return c, err
	}
	return f.load(ctx, objects, hlc.Max)
}

// sources returns what the shard has to inherit, which is nothing if it has already done so.
func (s Shard) sources(ctx context.Context) (found []source, err error) {
	found, done, err := s.sourcesThrough(ctx, s.ID.Collection)
	if err != nil || done || s.Namesake.ID == 0 {
		return found, err
	}
	s.Name = s.Namesake.RecordName
	more, _, err := s.sourcesThrough(ctx, s.Namesake.ID)
	return append(found, more...), err
}

// sourcesThrough is sources for the collections up to last in the folder of s.Name. It also reports whether the shard has inherited already.
func (s Shard) sourcesThrough(ctx context.Context, last catalog.ID) (found []source, done bool, err error) {
	namesakes, err := s.listNamesakes(ctx)
	for _, n := range namesakes {
		if n.id > last {
			continue
		}
		sufficient := true
		for index, objects := range n.byShard {
			if len(n.byShard) == s.Shards && index != s.ID.Index {
				continue // With as many shards, a key or a call goes to the same one.
			}
			sufficient = sufficient && hasInherited(objects)
			if n.id < s.ID.Collection {
				path := s.nameFolder() + fmt.Sprintf(shardFolderFormat, n.id, index, len(n.byShard))
				found = append(found, source{catalog.ShardID{Collection: n.id, Index: index}, path, objects})
			}
		}
		if sufficient {
			return found, n.id == s.ID.Collection, err
		}
	}
	return found, false, err
}

// inherit stores the shard's inherited run, unless it has one or the name is new. It returns the run that it made, or nil.
func (s Shard) inherit(ctx context.Context, dir string) (_ *run, failure error) {
	if s.Migration != nil {
		if err := s.Migration.migrate(ctx, s.Store, dir, func(name string) bool { return name == s.Name || name == unknownName }); err != nil {
			return nil, err
		}
	}
	var sources []source
	for { // A listing can be trusted only if nothing was merged or removed meanwhile.
		again, err := s.sources(ctx)
		if err != nil || len(again) == 0 {
			return nil, err
		}
		if slices.EqualFunc(sources, again, func(a, b source) bool { return slices.Equal(a.objects, b.objects) }) {
			break
		}
		sources = again
	}
	// This follows the listing, so it covers any record that was being pruned meanwhile.
	expired, err := s.Expiry.refresh(ctx)
	if err != nil {
		return nil, err
	}
	sources = slices.DeleteFunc(sources, func(x source) bool { return expired.Through(x.id.Collection) == hlc.Max })
	if len(sources) == 0 {
		return nil, nil
	}
	// What a source has itself inherited is from logs that the mark cannot name. So it goes by wall clocks, and two
	// must agree: the coordinator's of a horizon ago, and this node's now. A name that is reused daily would otherwise keep everything.
	expiredBefore := min(expired.Wall, hlc.At(failpoint.Wall().Add(-s.Expiry.horizon())))
	var h header
	var cursors []cursor
	var size int64
	var folders []*folder
	inherited := newRun(0, 0, nil) // It has what has been merged so far.
	closeSources := func() {
		for _, f := range folders {
			f.keepOnly(nil)
		}
	}
	defer func() {
		closeSources()
		if failure != nil {
			inherited.close()
		}
	}()
	// A shard may have inherited keys that belong to its siblings, so their takedowns overrule its marks too.
	siblings := map[catalog.ID][]*run{}
	for _, source := range sources {
		if !slices.ContainsFunc(sources, source.isSibling) {
			continue
		}
		f := source.folder(s.Store, dir)
		defer f.keepOnly(nil)
		c, err := f.loadWhole(ctx, source.objects)
		if err != nil {
			return nil, err
		}
		own := slices.DeleteFunc(slices.Clone(c.runs), func(r *run) bool { return r.inherited() })
		f.keepOnly(own)
		siblings[source.id.Collection] = append(siblings[source.id.Collection], own...)
	}
	for i, source := range sources {
		f := source.folder(s.Store, dir)
		folders = append(folders, f)
		c, err := f.loadWhole(ctx, source.objects)
		if err != nil {
			return nil, err
		}
		// A record that does not reach the drop is lost up to now.
		h.lost = max(h.lost, min(max(c.lost, c.inheritedLost), hlc.At(time.Now())))
		lastDelete, err := lastDeleteIn(c.runs)
		if err != nil {
			return nil, err
		}
		for _, r := range c.runs {
			next := r.cursor().after(expired.Through(source.id.Collection))
			if r.inherited() {
				next = r.cursor().after(expiredBefore).withoutOverruledCauses(slices.Concat(c.runs, siblings[source.id.Collection]))
			}
			cursors, size = append(cursors, s.markHarmlessCalls(next, lastDelete)), size+r.size()
		}
		// Each source may have inherited the same record, so to hold them all would take the disk many times over.
		if size < inherited.size() && i+1 < len(sources) {
			continue
		}
		merged, err := merge(dir, h, append(cursors, inherited.cursor()), size+inherited.size())
		if err != nil {
			return nil, err
		}
		closeSources()
		inherited.close()
		inherited, cursors, size = merged, nil, 0
	}
	if err := s.lasting().put(ctx, inherited); err != nil {
		return nil, err
	}
	return inherited, nil
}

// withoutOverruledCauses takes the cursor of a collection's inherited run, and all of its runs. It omits the mark of a truncate or an expiry
// if the collection's own last delete of that key is a takedown.
// A merge goes by time, so a mark from a clock that was ahead would hide that.
func (next cursor) withoutOverruledCauses(runs []*run) cursor {
	own := slices.DeleteFunc(slices.Clone(runs), func(r *run) bool { return r.inherited() })
	var cursors []cursor
	for _, r := range own {
		cursors = append(cursors, r.cursor())
	}
	nextOwn := interleave(cursors)
	ahead, aheadErr := nextOwn()
	var pair uint64 // A delete's digest and its mark's differ in clearedBit, and latest has the times of both in the own runs.
	var latest [2]hlc.Timestamp
	return func() (entry, error) {
		for {
			e, err := next()
			if err != nil || e.digest&callBit != 0 || isVersion(e.time) {
				return e, err
			}
			if pair != e.digest|clearedBit {
				pair, latest = e.digest|clearedBit, [2]hlc.Timestamp{}
			}
			for ; aheadErr == nil && ahead.digest <= pair; ahead, aheadErr = nextOwn() {
				if ahead.digest|clearedBit == pair && !isVersion(ahead.time) {
					latest[ahead.digest&clearedBit] = max(latest[ahead.digest&clearedBit], ahead.time)
				}
			}
			if aheadErr != nil && !errors.Is(aheadErr, io.EOF) {
				return entry{}, aheadErr
			}
			if side := e.digest & clearedBit; latest[side] >= latest[side^clearedBit] { // No mark is later than its delete, so no delete is omitted.
				return e, nil
			}
		}
	}
}

func lastDeleteIn(runs []*run) (last hlc.Timestamp, err error) {
	for _, r := range runs {
		next := r.cursor()
		e, err := next()
		for ; err == nil && e.digest&callBit == 0; e, err = next() {
			if !isVersion(e.time) {
				last = max(last, e.time)
			}
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	return last, nil
}

// markHarmlessCalls sets harmlessBit in the calls that no delete followed, or clears it in all if their rows may have been restored.
func (s Shard) markHarmlessCalls(next cursor, lastDelete hlc.Timestamp) cursor {
	// An entry with the bit set can follow one that has just been given it, or precede one that has just lost it. So the order holds.
	return func() (entry, error) {
		e, err := next()
		switch {
		case e.digest&callBit == 0:
		case s.Restored:
			e.digest &^= harmlessBit
		case e.time > lastDelete:
			e.digest |= harmlessBit
		}
		return e, err
	}
}

// removeInherited deletes the records of the earlier collections, if every shard of this one has inherited them.
func (s Shard) removeInherited(ctx context.Context) error {
	namesakes, err := s.listNamesakes(ctx)
	own := slices.IndexFunc(namesakes, func(n namesake) bool { return n.id == s.ID.Collection })
	if err != nil || own < 0 || !namesakes[own].allInherited() {
		return err
	}
	var earlier []blob.Object
	for _, n := range namesakes[own+1:] {
		earlier = append(earlier, slices.Concat(n.byShard...)...)
	}
	return blob.DeleteAll(ctx, s.Store, earlier)
}
