package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

var listingsInEast = Collection{ID: listings.ID, Shards: listings.Shards, Cluster: "east-1"}

func exported(t *testing.T, l Log) (files [][]byte) {
	damaged, err := l.Export(t.Context(), listings, Excerpt{Of: Holder{listingsInEast, hlc.Max}}, func(e *Excerpt) error {
		file, err := e.Marshal()
		files = append(files, file)
		return err
	})
	if err != nil || damaged != nil {
		t.Fatal(damaged, err)
	}
	return files
}

func TestRestoredRecordsStayApartAndExpire(t *testing.T) {
	from, to, key := fourDeletes(t), Log{blob.NewMemory()}, schema.Key{Int: 1}
	many := make([]schema.Key, 1_700_000) // more than one excerpt holds
	for i := range many {
		many[i].Int = int64(i + 10)
	}
	must(t, from.AddDeletions(t.Context(), listings, 0, []Deletion{{Time: epoch, Keys: many}}))
	must(t, from.AddErasure(t.Context(), listings.ID, hlc.Max, epoch.Time()))
	files := exported(t, from)
	for _, file := range slices.Concat(files, files) {
		e, err := UnmarshalExcerpt(file)
		must(t, err)
		must(t, to.Import(t.Context(), e, e.Of, "listings"))
	}
	must(t, to.Merge(t.Context(), time.Hour))
	must(t, to.Expire(t.Context(), epoch.Add(-time.Hour), func(uint64) bool { return true }))
	holders, err := to.Holders(t.Context(), "listings", nil)
	if want := (Holder{listingsInEast, epoch.Add(3 * time.Hour)}); len(files) != 2 || !slices.Equal(holders, []Holder{want}) {
		t.Fatalf("%d excerpts gave the holders %+v: %v", len(files), holders, err)
	}
	found, _, err := to.Takedowns(t.Context(), listingsInEast, []schema.Key{key, many[99]})
	if len(found[key]) != 4 || len(found[many[99]]) != 1 {
		t.Errorf("the restored records are %+v: %v", found, err)
	}
	theirs, _, _ := to.Erasures(t.Context(), listingsInEast)
	ours, _, _ := to.Erasures(t.Context(), listings)
	if len(takedownsOf(t, to, 1)) > 0 || !ours.Of(epoch).IsZero() || theirs.Of(epoch).IsZero() {
		t.Error("the records are mixed with those of a collection that has the same ID")
	}
	must(t, to.Expire(t.Context(), epoch.Add(3*time.Hour), func(uint64) bool { return false }))
	if left, _ := stored(t, to); len(left) > 0 {
		t.Errorf("%v did not expire", left)
	}
}

func TestAnExcerptThatIsCutShortIsRefused(t *testing.T) {
	file := exported(t, fourDeletes(t))[0]
	for n := range len(file) {
		if _, err := UnmarshalExcerpt(file[:n]); err == nil {
			t.Fatalf("%d of %d bytes were accepted", n, len(file))
		}
	}
}
