package houserules

import (
	"fmt"
	"io/fs"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/test/regression"
)

var restElsewhere = regexp.MustCompile(`\nState: partly fixed.*bug \d+`)

// The journal, its index, the docs and the list of tests that may fail must agree about which bugs are open.
func TestEveryBugIsAccountedFor(t *testing.T) {
	published := read(t, "docs/known-issues.md") + read(t, "docs/sdk-faults.md")
	index := read(t, "journal/bugs/README.md")
	names, err := fs.Glob(repository, "journal/bugs/bug-[0-9]*-*.md")
	if err != nil {
		t.Fatal(err)
	}
	hasFile := map[string]bool{}
	for _, name := range names {
		bug, _ := strconv.Atoi(strings.Split(name, "-")[1])
		hasFile[strconv.Itoa(bug)] = true
		// A bug that is partly fixed is closed if the rest has a number of its own.
		open, fixed := regression.IsOpen(bug), strings.Contains(read(t, name), "\nState: fixed")
		if open == fixed && (open || !restElsewhere.MatchString(read(t, name))) {
			t.Errorf("%s and test/regression/open-bugs.txt disagree about whether the bug is fixed", name)
		}
		if !strings.Contains(read(t, name), "\nFound by: ") {
			t.Errorf("%s does not say who found the bug", name)
		}
		if open != strings.Contains(published, fmt.Sprintf("(%d)", bug)) {
			t.Errorf("docs/known-issues.md or docs/sdk-faults.md must name bug %d just while it is open", bug)
		}
		row := regexp.MustCompile(fmt.Sprintf(`(?m)^\| \[%d\].* \| ([a-z ]+) \|$`, bug)).FindStringSubmatch(index)
		if row == nil || (row[1] == "fixed") != fixed {
			t.Errorf("journal/bugs/README.md lacks bug %d, or has the wrong state", bug)
		}
	}
	for _, bug := range regexp.MustCompile(`(?m)^\d+$`).FindAllString(read(t, "test/regression/open-bugs.txt"), -1) {
		if !hasFile[bug] {
			t.Errorf("bug %s has no file in journal/bugs/", bug)
		}
	}
}
