package operations

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// eraseWithin is the least limit that docs/operations.md says can be kept.
const eraseWithin = 5 * time.Minute

// holding returns the files, of every node and of the store, with any of the marks in them.
func (s *site) holding(marks ...[]byte) (files []string) {
	_ = filepath.WalkDir(s.Dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go
		data, _ := os.ReadFile(path)
		if slices.ContainsFunc(marks, func(mark []byte) bool { return bytes.Contains(data, mark) }) {
			files = append(files, strings.TrimPrefix(path, s.Dir))
		}
		return nil
	})
	return files
}

// In the idle collection two rows in thousands are too few for any other trigger of
// compaction, and nothing is written after their delete. The busy one never rests.
func TestADeletedRowLeavesEveryFileInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for three minutes")
	}
	t.Parallel()
	s := start(t, local.Options{Query: 2, Index: 1, Env: []string{"TIDEWATER_ERASE_WITHIN=" + eraseWithin.String(), "TIDEWATER_FAILPOINTS=1"}})
	// A seal file is collected within seconds, which may be sooner than the first search reaches it.
	coordinator := s.WithRole("meta")[0]
	s.setFailpoint(coordinator, "collect", "fail")
	c, err := client.Create[string](t.Context(), s.client, client.Spec{Name: "listings", Dim: 4})
	s.check(err)
	insert := func(rows ...client.Row[string]) {
		_, err := c.Insert(t.Context(), rows...)
		s.check(err)
		s.check(c.Flush(t.Context()))
	}
	var marks [][]byte
	marked := func(name string, x float32) client.Row[string] {
		r := client.Row[string]{Key: "the key of " + name, Vector: []float32{0, x, 0.456, 0.789}, Fields: map[string]any{"seller": "the seller of " + name}}
		marks = append(marks, []byte(" of "+name), codec.FloatBytes(r.Vector))
		return r
	}
	batch := []client.Row[string]{marked("the old row", 0.123)}
	for key := range int64(3000) {
		batch = append(batch, client.Row[string]{Key: time.Duration(key).String(), Vector: row(key, 0).Vector})
	}
	insert(batch...)
	insert(marked("the new row", 0.321))
	busy := s.create("busy")
	s.fill(busy, 3000)
	s.churn(busy, 3000)
	r := marked("the busy row", 0.213)
	_, err = busy.Insert(t.Context(), client.Row[int64]{Key: -1, Vector: r.Vector, Fields: r.Fields})
	s.check(err)
	s.check(busy.Flush(t.Context()))
	before := strings.Join(s.holding(marks...), " ")
	for _, kind := range []string{".wal", ".seal", ".delta", ".base", ".originals"} {
		if !strings.Contains(before, kind) {
			t.Fatalf("the search finds no %s file even now, so it proves nothing: %s", kind, before)
		}
	}

	s.setFailpoint(coordinator, "collect", "")
	textMarks, began := s.takeDownTexts()
	marks = append(marks, textMarks...)
	_, err = c.Delete(t.Context(), "the key of the old row", "the key of the new row")
	s.check(err)
	_, err = busy.Delete(t.Context(), -1)
	s.check(err)
	last := map[string]time.Duration{}
	s.until(eraseWithin, func() []string {
		files := s.holding(marks...)
		for _, file := range files {
			last[filepath.Ext(file)] = time.Since(began).Round(time.Second)
		}
		return files
	})
	t.Log("last seen after", last)
	for collection, key := range map[string]string{"listings": "the key of the old row", "busy": "-1"} {
		s.eventually("the audit log to say so of "+collection, func() bool {
			found, err := admin.NewClient(s.WithRole("gateway")[0].StatusURL, s.caller).AuditKeys(t.Context(), admin.AuditRequest{Collection: collection, Keys: []string{key}})
			return err == nil && len(found[0].Takedowns) == 1 && !found[0].Takedowns[0].Erased.IsZero()
		})
	}
	if left, err := c.Count(t.Context(), client.Options{Level: client.Strong}); err != nil || left.Count != 3000 {
		t.Fatalf("%d other rows are left: %v", left.Count, err)
	}
}
