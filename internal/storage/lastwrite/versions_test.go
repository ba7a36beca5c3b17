package lastwrite

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

var versionField = schema.VersionFieldOf("version")

func (r *replica) add(c growing.Change) {
	_, newest := r.segment.Bounds()
	c.Time = newest + 1
	r.segment.Append(&c)
}

// deleteAtOwnKey deletes each key at a version that is its own number.
func (r *replica) deleteAtOwnKey(keys []schema.Key) {
	versions := &schema.DeleteVersions{Field: versionField}
	for _, key := range keys {
		versions.Values = append(versions.Values, key.Int)
	}
	r.add(growing.Change{Write: schema.Write{Deletes: keys}, Versions: versions})
}

func (r *replica) lastDeletes(keys []schema.Key) map[schema.Key]LastDelete {
	_, newest := r.segment.Bounds()
	return r.record.LookUp(r.t.Context(), Query{
		Deleted: keys, PastDeletes: true, VersionField: versionField, Segment: r.segment, Began: r.began, Need: newest, Patience: time.Second,
	}).LastDeletes
}

func (r *replica) export(expiry *Expiry) (excerpts []Excerpt) {
	r.check(Export(r.t.Context(), expiry, filepath.Join(r.t.TempDir(), "new"), catalog.RecordOf{ID: r.ID.Collection, RecordName: r.Name}, func(e Excerpt) error {
		excerpts = append(excerpts, e)
		return e.Check()
	}))
	return excerpts
}

func TestVersionsAreCarriedToAnotherRecord(t *testing.T) {
	for name, lead := range map[string]time.Duration{"a clock that is behind": -time.Hour, "a clock that is ahead": time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			a, keys := newAgeing(t, 72*time.Hour), keysOf(-10_000, 25_000) // Their run is too large for memory.
			from := a.create()
			from.segment.Advance(a.wall().Add(time.Hour + lead))
			from.deleteAtOwnKey(keys)
			from.seal(true)
			from.write(nil, keys[:5], 77) // These have no versions.
			from.seal(true)
			excerpts := from.export(a.expiry)
			if len(excerpts) < 2 {
				t.Fatalf("there are %d excerpts", len(excerpts))
			}
			to := newReplica(t, shardOf(blob.NewMemory(), 9, 0, 1), a.wall().Add(time.Hour))
			for _, e := range append(excerpts, excerpts[0]) {
				to.add(growing.Change{Carried: string(e.Entries)})
			}
			to.seal(true)
			to.restart()
			got := to.lastDeletes(keys)
			for i, key := range keys {
				want := key.Int
				if i < 5 || lead > 0 {
					want = schema.FinalVersion
				}
				if got[key].Time == 0 || got[key].Version != want {
					t.Fatalf("from %s, key %d has %+v", name, key.Int, got[key])
				}
			}
			if to.ask(nil, 77).Applied != 0 {
				t.Error("a call was carried too")
			}
		})
	}
}

func TestVersionsExpireAtTheHorizon(t *testing.T) {
	for name, recreate := range map[string]bool{"one collection": false, "a collection that is made anew every four hours": true} {
		synctest.Test(t, func(t *testing.T) {
			const perRound = 100
			a := newAgeing(t, 12*time.Hour)
			r := a.create()
			for round := range 10 {
				r.deleteAtOwnKey(keysOf(round*perRound, perRound))
				a.pass(4)
				if recreate {
					a.drop()
					r = a.create()
				}
			}
			old, recent := schema.Key{Int: 1}, schema.Key{Int: 8 * perRound}
			got := r.lastDeletes([]schema.Key{old, recent})
			if got[old].Time != 0 || got[recent].Version != recent.Int {
				t.Errorf("%s has %+v", name, got)
			}
			exported := 0
			for _, e := range r.export(a.expiry) {
				exported += len(e.Entries) / entryBytes
			}
			if stored, _ := a.stored(root); stored > 3*5*perRound || exported > 3*4*perRound || exported < 3*2*perRound {
				t.Errorf("%s stores %d entries, and exports %d", name, stored, exported)
			}
		})
	}
}
