package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const collection = catalog.ID(1)

// primary is a store with one collection of one region.
type primary struct {
	blob.Store
	t    *testing.T
	view *view.View
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPrimary(t *testing.T, cluster string) *primary {
	p := &primary{Store: blob.NewMemory(), t: t, view: &view.View{Collection: collection}}
	check(t, p.Put(t.Context(), blob.ClusterIDObject, []byte(cluster)))
	_, err := catalog.NewLedger(p).Update(t.Context(), func(c *catalog.Catalog) error {
		nodes := []transport.Addr{"10.0.0.1:1"}
		c.Collections = []*catalog.Collection{{ID: collection, Name: "c", Shards: []catalog.Shard{{Founders: nodes, Members: nodes}}}}
		return nil
	})
	check(t, err)
	p.seal()
	return p
}

// seal publishes a view in which the region has been compacted, and deletes its last file. Its clock is an hour ahead.
func (p *primary) seal() {
	ctx, next := p.t.Context(), *p.view
	next.Number, next.LastRegion = next.Number+1, next.LastRegion+1
	next.Frontier = max(next.Frontier+1, hlc.At(time.Now().Add(time.Hour)))
	file := view.BaseFile(view.FilePrefix(collection, p.view.Number, 1), 0)
	next.Regions = []view.Region{{ID: next.LastRegion, File: file, Base: next.Frontier, Owners: []transport.Addr{"10.0.0.2:1"}}}
	check(p.t, p.Put(ctx, file, []byte(file)))
	sealed := takedown.Interval{After: p.view.Frontier, Through: next.Frontier}
	check(p.t, takedown.NewRecord(p, uint64(collection)).AddSealed(ctx, 0, sealed, []takedown.Entry{{Time: next.Frontier}}))
	check(p.t, view.NewLedger(p, collection).Publish(ctx, p.view, &next))
	for old := range p.view.Files() {
		check(p.t, p.Delete(ctx, old))
	}
	p.view = &next
}

func (p *primary) copier(to blob.Store) *Copier {
	c, err := NewCopier(p.t.Context(), p.Store, "primary", to)
	check(p.t, err)
	return c
}

// dying is a store whose user is killed after some changes.
type dying struct {
	blob.Store
	left atomic.Int64
}

var errKilled = errors.New("killed")

func dieAfter(store blob.Store, changes int) *dying {
	d := &dying{Store: store}
	d.left.Store(int64(changes))
	return d
}

func (d *dying) Put(ctx context.Context, name string, data []byte) error {
	if d.left.Add(-1) < 0 {
		return errKilled
	}
	return d.Store.Put(ctx, name, data)
}

func (d *dying) Delete(ctx context.Context, name string) error {
	if d.left.Add(-1) < 0 {
		return errKilled
	}
	return d.Store.Delete(ctx, name)
}

// checkPromoted fails unless a store has all of the collection at the frontier that a promotion has reported.
func checkPromoted(t *testing.T, store blob.Store, reported Checkpoint) {
	t.Helper()
	ctx := t.Context()
	v, err := view.Latest(ctx, store, collection)
	check(t, err)
	_, err = store.Get(ctx, v.Regions[0].File)
	check(t, err)
	gaps, err := takedown.NewRecord(store, uint64(collection)).Scan(ctx, takedown.Interval{Through: v.Frontier}, 1, func([]takedown.Entry) error { return nil })
	check(t, err)
	c, err := catalog.NewLedger(store).Latest(ctx)
	check(t, err)
	recorded, err := takedown.NewRecord(store, uint64(collection)).Newest(ctx)
	check(t, err)
	def := c.Get(collection)
	if v.Frontier != reported.Collections[0].Frontier || len(gaps) > 0 || !slices.Equal(v.Regions[0].Owners, []transport.Addr{catalog.Unplaced}) {
		t.Fatalf("%+v was reported, and the store has the view %+v and the gaps %v", reported, v, gaps)
	}
	if p := def.Promotion(); !def.IsUnplaced() || !p.Pending || p.Frontier != v.Frontier || p.At <= recorded {
		t.Fatalf("the shards are %+v, at the frontier %v, with records up to %v", def.Shards, v.Frontier, recorded)
	}
}

func TestACopierMayBeKilledAtAnyStep(t *testing.T) {
	for changes, killed := 0, true; killed; changes++ {
		p, to := newPrimary(t, "a"), blob.NewMemory()
		last, err := p.copier(to).Round(t.Context())
		check(t, err)
		c := p.copier(dieAfter(to, changes))
		for round := 0; err == nil && round < 4; round++ {
			p.seal()
			var next Checkpoint
			next, err = c.Round(t.Context())
			if err == nil {
				last = next
			}
		}
		killed = errors.Is(err, errKilled)
		reported, err := Promote(t.Context(), to)
		check(t, err)
		checkPromoted(t, to, reported)
		if reported.Collections[0].Frontier < last.Collections[0].Frontier || !killed && changes < 12 {
			t.Fatalf("after %d changes, %+v was promoted, and the last round gave %+v", changes, reported, last)
		}
	}
}

func TestAPromotionMayBeKilledAtAnyStep(t *testing.T) {
	for changes, killed := 0, true; killed; changes++ {
		p, to := newPrimary(t, "a"), blob.NewMemory()
		_, err := p.copier(to).Round(t.Context())
		check(t, err)
		_, err = Promote(t.Context(), dieAfter(to, changes))
		killed = err != nil
		if _, unready := to.Get(t.Context(), blob.ClusterIDObject); unready == nil {
			last, err := Latest(t.Context(), to)
			check(t, err)
			checkPromoted(t, to, last)
		}
		reported, err := Promote(t.Context(), to)
		check(t, err)
		checkPromoted(t, to, reported)
		if left, err := list(t.Context(), to, stagingFolder); err != nil || len(left) > 0 {
			t.Fatalf("%v is left: %v", left, err)
		}
	}
}

func TestAStandbyLevelsOff(t *testing.T) {
	p, to := newPrimary(t, "a"), blob.NewMemory()
	c := p.copier(to)
	for range 3 * pruneEvery {
		p.seal()
		_, err := c.Round(t.Context())
		check(t, err)
	}
	for folder, most := range map[string]int{"collections/": 2, stagingFolder: 4, checkpointFolder + "records/": pruneEvery} {
		if names, err := list(t.Context(), to, folder); err != nil || len(names) > most {
			t.Errorf("%s has %d objects: %v", folder, len(names), err)
		}
	}
}

func TestACopierAddsNoRecordAfterAPromotion(t *testing.T) {
	p, to := newPrimary(t, "a"), blob.NewMemory()
	c := p.copier(to)
	_, err := c.Round(t.Context())
	check(t, err)
	reported, err := Promote(t.Context(), to)
	check(t, err)
	p.seal()
	if _, err := c.Round(t.Context()); !errors.Is(err, ErrStopped) || !errors.Is(err, ErrPromoted) {
		t.Errorf("the next round gave %v", err)
	}
	checkPromoted(t, to, reported)
}

func TestWhatACopierRefuses(t *testing.T) {
	p, ctx := newPrimary(t, "a"), t.Context()
	ofAnother, used, shared := blob.NewMemory(), blob.NewMemory(), blob.NewMemory()
	overtaken := p.copier(shared)
	for _, c := range []*Copier{newPrimary(t, "b").copier(ofAnother), overtaken, p.copier(shared)} {
		_, err := c.Round(ctx)
		check(t, err)
	}
	check(t, used.Put(ctx, "bans/a backup's", nil))
	for what, c := range map[string]*Copier{
		"its own primary": p.copier(p), "another cluster's standby": p.copier(ofAnother), "a store in use": p.copier(used), "a second copier's": overtaken,
	} {
		if _, err := c.Round(ctx); !errors.Is(err, ErrStopped) {
			t.Errorf("a copy to %s gave %v", what, err)
		}
	}
	if _, err := Promote(ctx, p); err == nil {
		t.Error("a store that is no standby was promoted")
	}

	// A primary that is not mounted must not empty its standby.
	c := p.copier(shared)
	everything, err := list(ctx, p, "catalog/", "collections/", "takedowns/")
	check(t, err)
	for _, name := range append(everything, blob.ClusterIDObject) {
		check(t, p.Delete(ctx, name))
	}
	for range 3 {
		if _, err := c.Round(ctx); !errors.Is(err, blob.ErrWrongStore) {
			t.Errorf("a copy of an empty store gave %v", err)
		}
	}
}

// slowBases is a store in which reading a base file takes longer than any delta lasts, unless they have all been read.
type slowBases struct {
	blob.Store
	deltasLeft atomic.Int64
	deltasGone context.Context
	endDeltas  context.CancelFunc
}

func (s *slowBases) Get(ctx context.Context, name string) ([]byte, error) {
	switch {
	case strings.Contains(name, "base-"):
		<-s.deltasGone.Done()
	case !strings.Contains(name, "delta-"):
	case s.deltasGone.Err() != nil:
		return nil, blob.ErrNotFound
	case s.deltasLeft.Add(-1) == 0:
		s.endDeltas()
	}
	return s.Store.Get(ctx, name)
}

func (p *primary) alter(edit func(*catalog.Collection)) {
	_, err := catalog.NewLedger(p).Update(p.t.Context(), func(c *catalog.Catalog) error {
		edit(c.Get(collection))
		return nil
	})
	check(p.t, err)
}

func TestARoundMayOutlastItsDeltas(t *testing.T) {
	const bases, deltas = 10 * requestsAtOnce, 20
	p, ctx := newPrimary(t, "a"), t.Context()
	v := &view.View{Collection: collection}
	for i := range bases {
		v.Regions = append(v.Regions, view.Region{File: fmt.Sprint(view.FileFolder(collection), "base-", i)})
	}
	for i := range deltas {
		v.Deltas = append(v.Deltas, view.Delta{File: fmt.Sprint(view.FileFolder(collection), "delta-", i)})
	}
	for file := range v.Files() {
		check(t, p.Put(ctx, file, nil))
	}
	from := &slowBases{Store: p.Store}
	from.deltasLeft.Store(deltas)
	from.deltasGone, from.endDeltas = context.WithTimeout(ctx, time.Minute) // It passes only if bases have taken every request.
	defer from.endDeltas()
	c, err := NewCopier(ctx, from, "primary", blob.NewMemory())
	check(t, err)
	check(t, c.resume(ctx))
	_, err = c.copyFiles(ctx, []*view.View{v})
	check(t, err)
}

func TestAStandbyThatIsBehindGathersNoFiles(t *testing.T) {
	p, to := newPrimary(t, "a"), blob.NewMemory()
	c := p.copier(to)
	complete, err := c.Round(t.Context())
	check(t, err)
	p.alter(func(def *catalog.Collection) { def.Naming.Settled = hlc.Max })
	for range 10 {
		p.seal()
		if _, err := c.Round(t.Context()); err == nil {
			t.Fatal("a view was copied that lacks what its definition relies on")
		}
	}
	if names, err := list(t.Context(), to, view.FileFolder(collection)); err != nil || len(names) != 2 {
		t.Errorf("the standby should have the checkpoint's file and the newest, and has %v: %v", names, err)
	}
	_, err = Promote(t.Context(), to)
	check(t, err)
	checkPromoted(t, to, complete)
}

// listed is a store that calls a function before each listing of the catalog.
type listed struct {
	blob.Store
	before func()
}

func (l listed) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if folder == "catalog/" {
		l.before()
	}
	return l.Store.List(ctx, folder)
}

func TestADefinitionIsNeverNewerThanItsView(t *testing.T) {
	p, to, ctx := newPrimary(t, "a"), blob.NewMemory(), t.Context()
	p.alter(func(def *catalog.Collection) { def.DroppedPartitions = []int64{7} })
	purge := func() {}
	c, err := NewCopier(ctx, listed{p.Store, func() { purge() }}, "primary", to)
	check(t, err)
	_, err = c.Round(ctx)
	check(t, err)
	purge = sync.OnceFunc(func() {
		p.seal()
		p.alter(func(def *catalog.Collection) { def.DroppedPartitions = nil })
	})
	copied, err := c.Round(ctx)
	check(t, err)
	if copied.Collections[0].Frontier != p.view.Frontier {
		t.Fatal("the standby has the rows of a dropped partition, and a definition that no longer hides them")
	}
}
