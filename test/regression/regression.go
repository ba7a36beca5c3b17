// Package regression holds the tests that show known bugs on real clusters, which are in Python,
// and lets a Go test of an open bug be marked as expected to fail.
package regression

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

//go:embed open-bugs.txt
var openBugs string

// IsOpen reports whether the bug is listed in open-bugs.txt.
func IsOpen(bug int) bool {
	return slices.Contains(strings.Split(openBugs, "\n"), strconv.Itoa(bug))
}

// Fatalf ends a test that has just shown the bug. The test is skipped while the bug is open,
// and fails once it is listed as fixed. A failure in a test's set-up must use t.Fatal instead.
func Fatalf(t testing.TB, bug int, format string, args ...any) {
	t.Helper()
	if IsOpen(bug) {
		t.Skipf("expected to fail, since bug %d is open: %s", bug, fmt.Sprintf(format, args...))
	}
	t.Fatalf(format, args...)
}
