package operations

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreReadsTheMergedRecordOfTakedowns(t *testing.T) {
	t.Parallel()
	s, place := start(t, small), t.TempDir()
	s.run("horizon", "2m") // The record is merged every 7.5 s, and nothing expires during the test.
	c := s.create("a")
	want := s.fill(c, 100)
	s.run("backup", "a", place)
	for key := range int64(20) {
		s.delete("a", key)
		delete(want, key)
		s.check(c.Flush(t.Context()))
	}
	// No seal had more than one delete. The fourth part of a file's name is its count.
	s.until(patience, func() []string {
		_, err := c.Insert(t.Context(), row(50, want[50]))
		s.check(err)
		files, err := filepath.Glob(filepath.Join(s.Dir, "store/takedowns/*/*/*-*-*-*-false-*"))
		s.check(err)
		for _, file := range files {
			if count := strings.Split(filepath.Base(file), "-")[3]; count != "0" && count != "1" {
				return nil
			}
		}
		return []string{"a merge"}
	})
	s.restoreAs("a", place, "b", want)
}
