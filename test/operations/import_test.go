package operations

import (
	"math"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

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
