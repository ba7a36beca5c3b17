package operations

import (
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/client"
)

// importLeavingOut runs an import that must finish with the status 3.
func (s *site) importLeavingOut(args ...string) string {
	s.t.Helper()
	out, err := s.try(append([]string{"import"}, args...)...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
		s.t.Fatalf("the import ended with %v, and not with the status 3: %s", err, out)
	}
	return out
}

// Rows that are removed from the start of a file must not make a resumed import skip others (bug 269).
func TestAnImportResumesOnlyAfterTheRowsThatItWrote(t *testing.T) {
	t.Parallel()
	s, file := start(t, small), filepath.Join(t.TempDir(), "rows.parquet")
	c := s.create("listings")
	type listing struct {
		ID     int64     `parquet:"id"`
		Vector []float32 `parquet:"vector,list"`
		Text   string    `parquet:"text"`
	}
	var listings []listing
	want := rows{}
	for key := range int64(600) {
		listings, want[key] = append(listings, listing{key, []float32{1, 0, 0, 0}, strings.Repeat("x", 10_000)}), 1
	}
	listings[500].Vector[1] = float32(math.NaN())
	s.check(parquet.WriteFile(file, listings))
	out, err := s.try("import", "listings", file)
	skip := regexp.MustCompile(`--skip (\d+)`).FindStringSubmatch(out)
	if err == nil || skip == nil {
		t.Fatal("the import did not stop at its bad row")
	}
	listings[500].Vector[1] = 0
	_, err = c.Delete(t.Context(), 0)
	s.check(err)
	delete(want, 0)

	for _, changed := range [][]listing{listings[1:], listings[:10]} {
		s.check(parquet.WriteFile(file, changed))
		s.refuses("does not begin with the rows", "import", "listings", file, "--skip", skip[1])
	}
	s.check(parquet.WriteFile(file, listings, parquet.MaxRowsPerRowGroup(77)))
	s.run("import", "listings", file, "--skip", skip[1])
	s.expect("listings", want)

	// Another collection lacks the rows that would be skipped (bug 296).
	s.create("other")
	s.refuses("another collection", "import", "other", file, "--skip", skip[1])
}

func TestImportOfFilesFromElsewhere(t *testing.T) {
	t.Parallel()
	s, folder := start(t, small), t.TempDir()
	save := func(name, text string) string {
		s.check(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o666))
		return filepath.Join(folder, name)
	}
	expectCount := func(name, filter string, want int64) {
		t.Helper()
		if got, err := s.open(name).Count(t.Context(), client.Options{Level: client.Strong, Filter: filter}); err != nil || int64(got.Count) != want {
			t.Errorf("%d rows of %s have %s, want %d: %v", got.Count, name, filter, want, err)
		}
	}

	const parts = "../../internal/storage/dataset/testdata/spark"
	s.run("import", "made", parts, "--create", "--dry-run")
	s.refuses("--create", "import", "made", parts)
	s.run("import", "made", parts, "--create", "--metric", "L2")
	expectCount("made", "id > 0", 3)
	expectCount("made", `array_contains(tags, "oak") and price == 19.99 and seller["stars"][1] == 5 and category == "home/garden"`, 1)

	s.create("listings")
	s.run("import", "listings", save("a.csv", "id,vector\n1,[1 0 0 0]\n2,[2 0 0 0]"), save("b.jsonl", `{"id": 2, "vector": [3, 0, 0, 0]}`))
	s.expect("listings", rows{1: 1, 2: 3})

	keyless := save("c.jsonl", `{"vector": [0.5, 0, 0, 0]} {"vector": [0.5, 0, 0, 0]}`)
	s.run("import", "auto", keyless, "--create", "--auto-id")
	s.says(s.importLeavingOut("auto", keyless), "an earlier import of the same data has added")
	s.run("import", "auto", keyless, "--as-of", "now")
	s.refuses("chooses its own IDs", "import", "auto", filepath.Join(folder, "a.csv"))
	expectCount("auto", "id > 0", 4)
}
