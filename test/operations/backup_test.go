package operations

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

var small = local.Options{Stream: 1, Query: 1, Index: 1}

func timestampIn(out string) client.Timestamp {
	t, _ := strconv.ParseUint(regexp.MustCompile(`timestamp (\d+)`).FindStringSubmatch(out)[1], 10, 64)
	return client.Timestamp(t)
}

// without returns the rows at t, less those whose keys were deleted in (t, until].
func (r rows) without(t, until client.Timestamp, changes []change) rows {
	r = r.at(t, changes)
	for _, c := range changes {
		if c.version == 0 && c.at > t && c.at <= until {
			delete(r, c.key)
		}
	}
	return r
}

func TestBackupsUnderChurnAndTheTakedownsSince(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	c := s.create("listings")
	filled := s.fill(c, 3000)
	stop := s.churn(c, 3000)
	out := s.run("backup", "listings", place)
	first, name := timestampIn(out), regexp.MustCompile(`Backup (\S+)`).FindStringSubmatch(out)[1]
	s.check(c.Compact(t.Context()))
	second := timestampIn(s.run("backup", "listings", place))
	s.check(c.Compact(t.Context()))
	changes := stop()

	// A key that is used again must not bring back the row that was taken down.
	deleted, err := c.Delete(t.Context(), 7)
	s.check(err)
	inserted, err := c.Insert(t.Context(), row(7, 1))
	s.check(err)
	changes = append(changes, change{deleted, 7, 0}, change{inserted, 7, 1})
	restore := func(s *site, as string, want rows, warning string, args ...string) {
		t.Helper()
		out := s.run(append(args, "restore", "listings", place, "--backup", name, "--as", as)...)
		if s.expect(as, want); strings.Contains(out, "WARNING") != (warning != "") || !strings.Contains(out, warning) {
			t.Fatalf("the warning should be %q", warning)
		}
	}
	s.refuses("exists", "restore", "listings", place)
	restore(s, "replayed", filled.without(first, math.MaxUint64, changes), "")
	restore(s, "exact", filled.at(first, changes), "you asked", "--replay-until="+hlc.Timestamp(first).Time().Format(time.RFC3339Nano))
	s.check(s.client.Drop(t.Context(), "listings"))
	restore(s, "listings", filled.without(first, math.MaxUint64, changes), "")

	// With the cluster lost, only the second backup knows of any takedowns.
	s.Stop()
	s = start(t, small)
	s.refuses("nothing was restored", "restore", "listings", place, "--backup", name)
	out = s.run("restore", "listings", place, "--backup", name, "--accept-missing-takedowns")
	if known := timestampIn(out); known != second || !strings.Contains(out, "not this one") {
		t.Fatalf("it should warn of the time after %d", second)
	}
	found, err := client.Open[int64](t.Context(), s.client, "listings")
	s.check(err)
	for _, c := range changes {
		if c.version == 0 && c.at > first && c.at <= second {
			if result, err := found.Get(t.Context(), []int64{c.key}, client.Options{Level: client.Strong}); err != nil || len(result.Hits) > 0 {
				t.Fatalf("key %d has come back: %v", c.key, err)
			}
		}
	}

	folder := filepath.Join(place, "listings", name)
	s.check(os.WriteFile(filepath.Join(folder, "rows-00000.parquet"), []byte("rot"), 0o644))
	s.refuses("damaged", "restore", "listings", place, "--backup", name, "--as", "other")
	s.check(os.WriteFile(filepath.Join(folder, "manifest.json"), []byte(`{"Version": 99}`), 0o644))
	s.refuses("has version 99", "restore", "listings", place, "--as", "other")
}

func TestARestoreKnowsOfEveryDeleteBeforeADrop(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Stream: 3, Query: 1, Index: 1, Env: []string{"TIDEWATER_SEAL=100000,1h"}})
	c, place, streams := s.create("listings"), t.TempDir(), s.WithRole("stream")
	want := s.fill(c, 3000)
	s.run("backup", "listings", place)
	restore := func() {
		t.Helper()
		if out := s.run("restore", "listings", place); strings.Contains(out, "WARNING") {
			t.Fatal("it should be certain")
		}
	}

	// The deletes run into the drop, and a replica never hears of it.
	var dropping sync.WaitGroup
	var key int64
	for ; key < 2000; key++ {
		if _, err := c.Delete(t.Context(), key); err != nil && key <= 20 {
			t.Fatal(err)
		} else if err != nil {
			break
		}
		if delete(want, key); key == 20 {
			streams[0].Kill()
			dropping.Go(func() {
				if err := s.client.Drop(t.Context(), "listings"); err != nil {
					t.Error(err)
				}
			})
		}
	}
	dropping.Wait()
	restore()
	c, err := client.Open[int64](t.Context(), s.client, "listings")
	s.check(err)
	_, err = c.Delete(t.Context(), key, 2999) // the first was left in doubt
	s.check(err)
	delete(want, key)
	delete(want, 2999)
	s.expect("listings", want)

	// The restored collection's deletes are on disks that are all down, so it cannot be dropped.
	streams[1].Kill()
	streams[2].Kill()
	if err := s.client.Drop(t.Context(), "listings"); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a drop with no log to commit it should be refused, but gave: %v", err)
	}
	if out := s.run("restore", "listings", place, "--as", "copy", "--dry-run"); !strings.Contains(out, "bring back its stream nodes") {
		t.Fatal("it should warn")
	}
	for _, n := range streams {
		s.check(s.Launch(n))
	}
	s.check(s.AwaitReady(t.Context(), streams...))
	s.check(s.client.Drop(t.Context(), "listings"))
	restore()
	s.expect("listings", want)
}

func TestExportAndImport(t *testing.T) {
	t.Parallel()
	s, file := start(t, small), filepath.Join(t.TempDir(), "rows.parquet")
	c := s.create("listings")
	s.run("export", "listings", file)
	s.run("import", "empty", file)
	s.expect("empty", rows{})

	filled := s.fill(c, 3000)
	stop := s.churn(c, 3000)
	at := timestampIn(s.run("export", "listings", file))
	want := filled.at(at, stop())
	for range 2 {
		s.run("import", "copy", file)
		s.expect("copy", want)
	}

	type foreign struct {
		ID     int64     `parquet:"id"`
		Vector []float32 `parquet:"vector,list"`
		Colour string    `parquet:"colour"`
	}
	s.check(parquet.WriteFile(file, []foreign{{1, []float32{1, 0, 0, 0}, "red"}, {2, []float32{2, 0, 0, 0}, "red"}, {2, []float32{3, 0, 0, 0}, "blue"}}))
	s.refuses("create it first", "import", "shoes", file)
	shoes := s.create("shoes")
	s.run("import", "shoes", file, "--skip", "1")
	s.expect("shoes", rows{2: 3})
	if blue, err := shoes.Count(t.Context(), client.Options{Level: client.Strong, Filter: `colour == "blue"`}); err != nil || blue.Count != 1 {
		t.Fatalf("%d rows are blue: %v", blue.Count, err)
	}
}

func TestABackupDoesNotTakeAMissingViewForAnEmptyCollection(t *testing.T) {
	t.Parallel()
	s := start(t, small)
	s.fill(s.create("listings"), 100)
	first, err := filepath.Glob(filepath.Join(s.Dir, "store/collections/*/views/records/*00001"))
	if err != nil || len(first) != 1 {
		t.Fatalf("the first view is %v: %v", first, err)
	}
	s.check(os.Remove(first[0]))
	for _, command := range []string{"backup", "export"} {
		if out, err := s.try(command, "listings", filepath.Join(t.TempDir(), "place")); err == nil && !strings.Contains(out, " 100 rows") {
			t.Errorf("the %s succeeded without every row", command)
		}
	}
}

func TestAnExportLeavesAnothersDraftAlone(t *testing.T) {
	t.Parallel()
	s, file := start(t, small), filepath.Join(t.TempDir(), "rows.parquet")
	want := s.fill(s.create("listings"), 100)
	stalled, err := os.Create(file + ".partial")
	s.check(err)
	defer stalled.Close()
	s.run("export", "listings", file)
	_, err = stalled.Write(make([]byte, 1<<20))
	s.check(err)
	s.run("import", "copy", file)
	s.expect("copy", want)
}

// An idle log ticks every 200 ms, so several of these backups begin at the time of the one before.
func TestBackupsOfAnIdleCollectionCanFollowEachOther(t *testing.T) {
	t.Parallel()
	s, store := start(t, small), blob.NewMemory()
	s.fill(s.create("a"), 100)
	job := backup.Job{Gateway: admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller), Collection: "a", Progress: func(int64, float64) {}}
	const made = 10
	for range made {
		_, err := job.Backup(t.Context(), store)
		s.check(err)
	}
	backups, unreadable, err := backup.List(t.Context(), store, "a")
	s.check(err)
	if len(backups) != made || len(unreadable) > 0 {
		t.Fatalf("%d of %d backups are listed, and these cannot be read: %v", len(backups), made, unreadable)
	}
}
