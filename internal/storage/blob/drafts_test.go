package blob

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Bug 694. The shortest limit on erasure is five minutes, and a quiet store is listed once a minute.
func TestAKilledWritersDraftGoesWithinTheLimitOnErasure(t *testing.T) {
	dir := t.TempDir()
	store, err := Open(dir)
	must(t, err)
	for name, age := range map[string]time.Duration{"killed": 4 * time.Minute, "slow": time.Minute} {
		draft := filepath.Join(dir, drafts, name)
		must(t, os.WriteFile(draft, []byte("rows"), 0o644))
		must(t, os.Chtimes(draft, time.Time{}, time.Now().Add(-age)))
	}
	_, err = store.List(t.Context(), "")
	must(t, err)
	if left, _ := os.ReadDir(filepath.Join(dir, drafts)); len(left) != 1 || left[0].Name() != "slow" {
		t.Errorf("the drafts %v are left", left)
	}
}
