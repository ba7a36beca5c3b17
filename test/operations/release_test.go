package operations

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
)

func TestAReleaseUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	const filled = 5000 // more than one batch of a release
	all := s.fill(s.create("a"), filled)
	s.run("backup", "a", place)
	s.restoreAs("a", place, "staging", all)
	s.delete("staging", slices.Collect(maps.Keys(all))...)
	s.delete("a", 1)
	if listed := s.run("restore", "a", place, "--as", "b", "--dry-run", "--list-held"); strings.Count(listed, "\n") != filled {
		t.Fatal("the dry run should list every row")
	}
	if out := s.exits(heldForOthers, "restore", "a", place, "--as", "b"); !strings.Contains(out, "and 4899 more") {
		t.Fatal("the restore should name only the first rows")
	}
	s.expect("b", rows{})

	// Two changes are sealed, two are not, and one is made only in the original.
	for _, key := range []int64{2, 4} {
		_, err := s.open("b").Insert(t.Context(), row(key, 9))
		s.check(err)
		all[key] = 9
		s.delete("b", key+1)
		if key == 2 {
			s.check(s.open("b").Flush(t.Context()))
		}
	}
	s.delete("a", 6)
	s.refuses("held no row with the key -5", "restore", "a", place, "--as", "b", "--release=7", "--release=-5")
	s.refuses("needs the name of a collection", "restore", "a", place, "--as", "unmade", "--release-deleted-in=") // Bug 676.
	s.refuses("released only by its key", "restore", "a", place, "--as", "b", "--release-deleted-in", "a,staging")
	s.release("a", place, "b", rows{2: 9, 4: 9}, 2, 3, 4, 5, 6)
	if out := s.run("restore", "a", place, "--as", "b", "--release-deleted-in", "staging"); !strings.Contains(out, "Released 4994 rows") || !strings.Contains(out, "5 rows were not") {
		t.Fatal("the release is miscounted")
	}
	s.expect("b", all.less(1, 3, 5, 6))

	// A repeated release brings back no row that was taken down after the first.
	s.delete("b", 7)
	s.run("restore", "a", place, "--as", "b", "--release-deleted-in", "staging")
	s.release("a", place, "b", all.less(3, 5, 6, 7), 1)
}

// The target has the name whose deletes are disregarded, so only its own record can stop the release.
func TestAReleaseNeedsItsRecords(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	all := s.fill(s.create("a"), 10)
	s.run("backup", "a", place)
	s.restoreAs("a", place, "b", all)
	s.delete("b", 1, 2)
	s.drop("b")
	s.restoreHolding("a", place, "b", all.less(1, 2), 0, 1, 2)
	s.delete("b", 1)
	s.check(s.open("b").Flush(t.Context()))
	def, err := admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller).Describe(t.Context(), "b")
	s.check(err)
	hide := func(folder ...string) (putBack func()) {
		from, to := filepath.Join(s.Dir, "store", filepath.Join(folder...)), filepath.Join(s.Dir, "hidden")
		s.check(os.Rename(from, to))
		return func() {
			s.check(os.CopyFS(from, os.DirFS(to)))
			s.check(os.RemoveAll(to))
		}
	}

	putBack := hide(def.ID.Folder(), "restore")
	s.refuses("are missing or cannot be read", "restore", "a", place, "--as", "b", "--list-held")
	putBack()

	// Until the logs are trimmed, the gateways still have the delete.
	putBack = hide("takedowns", fmt.Sprint(def.ID))
	s.until(patience, func() []string {
		_, err := s.open("b").Insert(t.Context(), row(9, 9))
		s.check(errors.Join(err, s.open("b").Flush(t.Context())))
		if out, _ := s.try("restore", "a", place, "--as", "b", "--release=1"); strings.Contains(out, "has expired or is damaged") {
			return nil
		}
		return []string{"a refusal"}
	})
	all[9] = 9
	s.expect("b", all.less(1, 2))
	putBack()
	s.run("restore", "a", place, "--as", "b", "--release-deleted-in", "b")
	s.expect("b", all.less(1))
}

// Bug 1900: a delete by filter from before the restore was taken for one made since.
func TestOnlyALaterFilterStopsTheReleaseOfARowThatTheNameKeepsDown(t *testing.T) {
	t.Parallel()
	s, first, place := start(t, small), t.TempDir(), t.TempDir()
	all := s.fill(s.create("a"), 10)
	s.run("backup", "a", first)
	s.delete("a", 1, 2)
	s.restoreAs("a", first, "b", all.less(1, 2))
	s.drop("a")
	s.check(second(s.open("b").DeleteWhere(t.Context(), "id > 0 and id < 3")))
	s.check(s.client.Rename(t.Context(), "b", "old"))

	// The rebuild is related to the copy by its name, and to the original by nothing.
	s.fill(s.create("b"), 10)
	s.run("backup", "b", place)
	s.restoreHolding("b", place, "a", all.less(1, 2), 0, 1, 2)
	s.check(second(s.open("old").DeleteWhere(t.Context(), "id > 1 and id < 3")))
	s.release("b", place, "a", all.less(2), 1, 2)
}

// Bug 1920: a row was listed as deleted by a filter that was older than the row, and in the backup's own history.
func TestAFilterInTheBackupsOwnHistoryHoldsNoRow(t *testing.T) {
	t.Parallel()
	s, first, place := start(t, small), t.TempDir(), t.TempDir()
	all := s.fill(s.create("a"), 10)
	s.delete("a", 1, 2)
	s.drop("a")
	s.fill(s.create("a"), 1)
	s.run("backup", "a", first)
	s.delete("a", 0) // A copy keeps its filters only if it holds some row.
	s.restoreAs("a", first, "b", rows{})
	s.check(second(s.open("b").DeleteWhere(t.Context(), "id > 0 and id < 3")))
	s.drop("b")
	s.restoreAs("a", first, "b", rows{})
	s.drop("a")
	s.fill(s.open("b"), 10)

	// Back under their first name, the rows meet deletes that their backup knows nothing of.
	s.run("backup", "b", place)
	s.run("restore", "b", place, "--as", "a")
	s.expect("a", all.less(1, 2))
	listed := s.run("restore", "b", place, "--as", "a", "--list-held")
	if strings.Count(listed, "deleted in a ") != 2 || strings.Contains(listed, "deleted in b ") {
		t.Errorf("only the deletes in a should hold the rows, but the list is:\n%s", listed)
	}
	s.run("restore", "b", place, "--as", "a", "--release-deleted-in", "a")
	s.expect("a", all)
}
