package operations

import (
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/backup"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func (s *site) says(out, want string) {
	s.t.Helper()
	if !strings.Contains(out, want) {
		s.t.Fatalf("the command should have said %q", want)
	}
}

func TestRestoresAndReleasesKeepBans(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	ban := func(name, key string) { s.run("ban", name, key, "--reason", "counterfeit") }
	all := s.fill(s.create("a"), 10)
	s.fill(s.create("unrelated"), 10)
	ban("unrelated", "9")
	s.run("backup", "unrelated", place)
	s.restoreAs("unrelated", place, "staging", all.less(9))
	s.drop("staging")

	first := regexp.MustCompile(`Backup (\S+)`).FindStringSubmatch(s.run("backup", "a", place))[1]
	ban("a", "1")
	ban("a", "500")
	s.restoreAs("a", place, "staging", all.less(1, 9))
	s.run("unban", "staging", "1", "--reason", "a test")
	ban("staging", "2")
	s.delete("a", 3, 4)
	s.run("backup", "a", place)

	// Neither the lift in staging nor the unrelated collection's ban reaches a restore of the original.
	const counts = "6 were restored, 2 are held and 2 are banned"
	s.says(s.exits(heldForOthers, "restore", "a", place, "--backup", first, "--as", "b", "--ignore-deletes-in", "staging"), counts)
	s.expect("b", all.less(1, 2, 3, 4))
	s.expectBanned(s.open("b"), 1, 2, 500)
	ban("a", "3")
	s.says(s.run("restore", "a", place, "--as", "b", "--release=1", "--release=2", "--release=3", "--release=4"), "3 rows were not released, because their keys are banned")
	s.expect("b", all.less(1, 2, 3))
	s.run("unban", "b", "2", "--reason", "it was a test")
	s.release("a", place, "b", all.less(1, 3), 2)

	// Another cluster has only the place, and the operator asks for no delete to be replayed.
	s.Stop()
	s = start(t, small)
	s.says(s.exits(heldForOthers, "restore", "a", place, "--backup", first, "--replay-until", "2020-01-01T00:00:00Z"), "8 were restored, 0 are held and 2 are banned")
	s.expect("a", all.less(1, 2))
	s.expectBanned(s.open("a"), 1, 2, 500)
}

// Only a scan finds the row of a banned text key, and this restore replays no delete.
func TestABanDuringARestoreHolds(t *testing.T) {
	t.Parallel()
	s, store := start(t, small), blob.NewMemory()
	c, err := client.Create[string](t.Context(), s.client, client.Spec{Name: "a", Dim: 4, Shards: 2})
	s.check(err)
	fake, honest := client.Row[string]{Key: "fake", Vector: []float32{1, 0, 0, 0}}, client.Row[string]{Key: "honest", Vector: []float32{1, 0, 0, 0}}
	_, err = c.Insert(t.Context(), fake, honest)
	s.check(err)
	job := backup.Job{Gateway: admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller), Collection: "a", Progress: func(int64, float64) {}}
	m, err := job.Backup(t.Context(), store)
	s.check(err)
	job.Collection = "b"
	plan, err := job.Plan(t.Context(), store, m, backup.Options{Until: m.Time})
	s.check(err)
	defer plan.Close()
	var banErr error
	job.Progress = func(int64, float64) {
		_, banErr = job.Gateway.Ban(t.Context(), "a", []schema.Key{{Str: "fake"}}, "counterfeit")
	}
	s.check(job.Restore(t.Context(), plan))
	s.check(banErr)

	c, err = client.Open[string](t.Context(), s.client, "b")
	s.check(err)
	found, err := c.Get(t.Context(), []string{"fake", "honest"}, client.Options{Level: client.Strong})
	if err != nil || len(found.Hits) != 1 || found.Hits[0].Key != "honest" || plan.Banned != 1 || plan.Restored() != 1 {
		t.Fatalf("the copy has %v, and %d rows are counted as banned: %v", found.Hits, plan.Banned, err)
	}
	if _, err := c.Insert(t.Context(), fake); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a write of the banned key gave %v", err)
	}
}

func TestAnImportLeavesOutAndNamesBannedRows(t *testing.T) {
	t.Parallel()
	s, file := start(t, small), filepath.Join(t.TempDir(), "rows.parquet")
	all := s.fill(s.create("a"), 10)
	s.run("export", "a", file)
	s.run("ban", "a", "7", "--reason", "counterfeit")
	s.drop("a")
	out := s.importLeavingOut("a", file)
	s.says(out, "the banned key 7.")
	s.says(out, "Imported 9 rows.\nLeft out 1 more")
	s.expect("a", all.less(7))
}
