package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each earlier release made a place under testdata/backups. It wrote keys 1 to 10, deleted 1 and 2, wrote 1 again
// and made a backup. Then it deleted 3 and 4, wrote 3 again and made another.
func TestTheBackupsOfEarlierReleasesRestore(t *testing.T) {
	t.Parallel()
	s := start(t, small)
	for _, release := range []string{"5685f9e", "624ed7e", "ef1d3e8"} {
		place := t.TempDir()
		s.check(os.CopyFS(place, os.DirFS(filepath.Join("testdata", "backups", release))))
		backups, err := os.ReadDir(filepath.Join(place, "c"))
		s.check(err)
		first, second, again := "first_"+release, "second_"+release, "again_"+release

		want := rows{1: 2, 3: 2, 5: 1, 6: 1, 7: 1, 8: 1, 9: 1, 10: 1}
		warning := s.exits(1, "restore", "c", place, "--as", second)
		s.run("retire", "c", place, "--cluster", regexp.MustCompile(`--cluster (\S+)'`).FindStringSubmatch(warning)[1])
		s.restoreAs("c", place, second, want)
		s.run("restore", "c", place, "--as", first, "--backup", backups[0].Name())
		s.expect(first, want.less(3))

		// The deletes that the old backups copied are in the new collection's history, so they hold nothing under their own name.
		s.run("backup", second, place)
		s.restoreAs(second, place, again, want)
		if out := s.run("restore", second, place, "--as", "c", "--dry-run"); strings.Contains(out, "WARNING") {
			t.Fatal("a restore under the old name should be certain")
		}
	}
}
