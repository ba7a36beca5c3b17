package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// world is a place for backups, and the clusters that share it. Beside the real code, it keeps
// a model of the rule in which every backup remembers every delete that it has applied or known.
type world struct {
	t      *testing.T
	place  blob.Store
	now    hlc.Timestamp
	copied modelSet // what the model's place has
	models map[*Manifest]modelBackup
}

type modelDelete struct {
	name string
	key  int64
	time hlc.Timestamp
}

type modelSet = map[modelDelete]bool

type modelBackup struct {
	keys           []int64
	applied, known modelSet
}

func newWorld(t *testing.T) *world {
	return &world{t: t, place: blob.NewMemory(), now: hlc.At(time.Now()), copied: modelSet{}, models: map[*Manifest]modelBackup{}}
}

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) tick() hlc.Timestamp {
	w.now = w.now.Add(7 * time.Minute)
	return w.now
}

// fakeCluster implements records.
type fakeCluster struct {
	*world
	id          string
	collections []fakeCollection // by ID, from 1
	forgotten   hlc.Timestamp    // it lists no collection that was dropped by this time
}

type fakeCollection struct {
	def       catalog.Collection
	droppedAt hlc.Timestamp
	rows      map[int64]bool
	deletes   []takedown.Entry
	expired   hlc.Timestamp // the record has nothing up to this time
	settled   [][]byte

	made, applied modelSet
}

// save returns what rollBack needs to put the whole cluster back as it is now.
func (c *fakeCluster) save() []fakeCollection {
	saved := slices.Clone(c.collections)
	for i := range saved {
		x := &saved[i]
		x.rows, x.deletes, x.made, x.applied = maps.Clone(x.rows), slices.Clone(x.deletes), maps.Clone(x.made), maps.Clone(x.applied)
	}
	return saved
}

func (c *fakeCluster) rollBack(saved []fakeCollection) {
	c.collections = saved
	c.collections = c.save()
}

func (c *fakeCluster) named(name string) *fakeCollection {
	for i := range c.collections {
		if x := &c.collections[i]; x.def.Name == name && x.droppedAt == 0 {
			return x
		}
	}
	return nil
}

func (c *fakeCluster) drop(name string) {
	if x := c.named(name); x != nil {
		x.droppedAt = c.tick()
	}
}

func (c *fakeCluster) create(name string, keys ...int64) *fakeCollection {
	c.drop(name)
	def := catalog.Collection{ID: catalog.ID(len(c.collections) + 1), Name: name, Notes: map[string]string{catalog.NoteCreated: fmt.Sprint(uint64(c.tick()))}}
	c.collections = append(c.collections, fakeCollection{def: def, rows: map[int64]bool{}, made: modelSet{}, applied: modelSet{}})
	c.write(name, keys...)
	return c.named(name)
}

func (c *fakeCluster) write(name string, keys ...int64) {
	for _, key := range keys {
		c.named(name).rows[key] = true
	}
}

func (c *fakeCluster) delete(name string, keys ...int64) {
	x, at := c.named(name), c.tick()
	for _, key := range keys {
		delete(x.rows, key)
		x.deletes = append(x.deletes, takedown.Entry{Key: takedown.DigestOf(schema.Key{Int: key}), Time: at})
		x.made[modelDelete{name, key, at}], x.applied[modelDelete{name, key, at}] = true, true
	}
}

// expire empties the cluster's record of deletes.
func (c *fakeCluster) expire() {
	for i := range c.collections {
		x := &c.collections[i]
		x.deletes, x.expired = nil, c.now
		if x.droppedAt != 0 {
			x.expired = hlc.Max
		}
	}
}

func (c *fakeCluster) Relatives(_ context.Context, of admin.Snapshot) (cluster string, relatives []admin.Relative, err error) {
	of.Cluster = cmp.Or(of.Cluster, c.id)
	for _, x := range c.collections {
		r := admin.Relative{Cluster: c.id, ID: x.def.ID, Name: x.def.Name, Created: x.def.Created(), Root: x.def.Root(c.id), Dropped: x.droppedAt != 0, DroppedAt: x.droppedAt}
		r = r.Named(&x.def)
		if origin := x.def.Origin; origin != nil {
			r.Restored, r.Since, r.Namesakes = true, origin.Opened, origin.Namesakes
		}
		if of.RelatedTo(r) && (!r.Dropped || r.DroppedAt > c.forgotten) {
			relatives = append(relatives, r)
		}
	}
	return c.id, relatives, nil
}

func (c *fakeCluster) Forgotten(context.Context) (hlc.Timestamp, error) { return c.forgotten, nil }

func (c *fakeCluster) Takedowns(_ context.Context, id catalog.ID, after hlc.Timestamp, visit func([]takedown.Entry) error) (admin.Reading, error) {
	x, reading := c.collections[id-1], admin.Reading{Through: c.now}
	if x.droppedAt != 0 {
		reading.Through, reading.DroppedAt = hlc.Max, x.droppedAt
	}
	reading.Gaps = takedown.Interval{After: after, Through: x.expired}.Without(nil)
	if after == hlc.Max {
		return reading, nil
	}
	return reading, visit(slices.DeleteFunc(slices.Clone(x.deletes), func(e takedown.Entry) bool { return e.Time <= after }))
}

func (c *fakeCluster) Filters(context.Context, catalog.ID) (admin.KeptFilters, error) {
	return admin.KeptFilters{Whole: true}, nil
}

func (c *fakeCluster) Settled(_ context.Context, id catalog.ID, visit func([]byte) error) (int, error) {
	for _, file := range c.collections[id-1].settled {
		c.check(visit(file))
	}
	return 0, nil
}

func (c *fakeCluster) Writes(context.Context, catalog.ID, func([]takedown.Entry) error) error {
	return nil // They matter only to filters.
}

func (w *world) sorted(keys []int64) *keySorter {
	var rows schema.Rows
	for _, key := range keys {
		rows.Keys = append(rows.Keys, schema.Key{Int: key})
	}
	sorter := &keySorter{}
	w.check(sorter.add(&rows))
	return sorter
}

// backUp makes a backup, which has no files of rows. Each edit may change its manifest.
func (c *fakeCluster) backUp(name string, edits ...func(*Manifest)) *Manifest {
	x := c.named(name)
	def, keys := x.def, slices.Sorted(maps.Keys(x.rows))
	d, err := beginBackup(c.t.Context(), c, c.place, &def)
	c.check(err)
	d.Snapshot, d.Rows = admin.Snapshot{Cluster: c.id, Collection: &def, Time: c.tick()}, int64(len(keys))
	c.check(d.recordDeletes(c.t.Context(), c.sorted(keys)))
	for _, edit := range edits {
		edit(d.Manifest)
	}
	c.check(d.commit(c.t.Context(), c.place))
	c.copied = c.visible()
	c.models[d.Manifest] = modelBackup{keys, maps.Clone(x.applied), c.visible()}
	return d.Manifest
}

// asVersion2 makes a manifest as the programs without lists of known deletes wrote it.
func asVersion2(m *Manifest) { m.Version, m.Known, m.Earlier = 2, nil, nil }

func (c *fakeCluster) visible() modelSet {
	all := maps.Clone(c.copied)
	for _, x := range c.collections {
		maps.Copy(all, x.made)
	}
	return all
}

// outcome is what a restore did.
type outcome struct {
	*Plan
	held, heldByModel []int64
	gapsIn            []string // the names of the collections that have gaps
}

// restore drops the target if it exists, and restores a backup with consent.
func (c *fakeCluster) restore(m *Manifest, target string, ignore ...string) outcome {
	c.drop(target)
	model := c.models[m]
	keys, err := c.sorted(model.keys).index()
	c.check(err)
	p := newPlan(c, c.place, m, keys, target, Options{Until: hlc.Max, Ignore: ignore})
	defer p.Close()
	c.check(p.readDeletes(c.t.Context()))
	c.check(p.holdRows())
	o := outcome{Plan: p}
	for _, gap := range p.Gaps {
		o.gapsIn = append(o.gapsIn, gap.Name)
	}

	x := c.create(target)
	x.def.Notes, x.def.Origin = m.Collection.Notes, p.origin()
	x.def.Origin.Phase, x.def.Origin.Opened = catalog.RestoreDone, c.tick()
	for number, key := range model.keys {
		if p.leftOut.has(uint64(number)) {
			o.held = append(o.held, key)
		} else {
			x.rows[key] = true
		}
	}
	list := deletionWriter{store: func(file []byte) error {
		x.settled = append(x.settled, file)
		return nil
	}}
	c.check(p.eachSettled(func(_ row, deletions []deletion) error { return list.add(deletions) }))
	c.check(list.flush())
	if p.Restored() != int64(len(x.rows)) || p.Held.Total() != int64(len(o.held)) {
		c.t.Fatalf("%d rows are restored and %d held, but the plan counts %+v", len(x.rows), len(o.held), p.Held)
	}

	x.applied = maps.Clone(model.applied)
	inPlace := m.Cluster == c.id && m.Collection.Name == target
	for d := range c.visible() {
		if !model.applied[d] && !slices.Contains(ignore, d.name) && (!model.known[d] || d.name == target && !inPlace) {
			x.applied[d] = true
			if slices.Contains(model.keys, d.key) {
				o.heldByModel = append(o.heldByModel, d.key)
			}
		}
	}
	slices.Sort(o.heldByModel)
	o.heldByModel = slices.Compact(o.heldByModel)
	return o
}
