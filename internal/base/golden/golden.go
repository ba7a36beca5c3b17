// Package golden compares what a test makes with a file in the repository, so that a
// change of format shows in review. Running the test with -update rewrites the file.
package golden

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the golden files")

// Lines checks that the file has exactly these lines, in any order. The file keeps them
// sorted and a blank line apart, so that Git can merge changes to neighbouring ones.
func Lines(t *testing.T, file string, lines []string) {
	t.Helper()
	if *update {
		text := strings.Join(slices.Sorted(slices.Values(lines)), "\n\n") + "\n"
		if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	saved := Read(t, file)
	var diff strings.Builder
	for _, line := range saved {
		if !slices.Contains(lines, line) {
			diff.WriteString("\n- " + line)
		}
	}
	for _, line := range lines {
		if !slices.Contains(saved, line) {
			diff.WriteString("\n+ " + line)
		}
	}
	if diff.Len() > 0 {
		t.Errorf("%s is out of date. If the change follows docs/reference/formats.md, run this test with -update.%s", file, &diff)
	}
}

// Read returns the lines of a file that Lines wrote.
func Read(t *testing.T, file string) []string {
	t.Helper()
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return strings.FieldsFunc(string(text), func(c rune) bool { return c == '\n' || c == '\r' })
}
