package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// The test finds links with expressions of its own, so that it sees any which the tool's pass over.
var (
	code       = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	linkTarget = regexp.MustCompile(`\]\(([^)#\s]+)[^)]*\)`)
)

func TestAnArchivesManualStandsAlone(t *testing.T) {
	folder := t.TempDir()
	if err := copyManual(os.DirFS("../.."), folder); err != nil {
		t.Fatal(err)
	}
	archive, links := os.DirFS(folder), 0
	err := fs.WalkDir(archive, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		page, err := fs.ReadFile(archive, name)
		for _, match := range linkTarget.FindAllSubmatch(code.ReplaceAll(page, nil), -1) {
			target := string(match[1])
			if strings.Contains(target, ":") {
				continue
			}
			links++
			if _, err := fs.Stat(archive, path.Join(path.Dir(name), target)); err != nil {
				t.Errorf("%s links to %s, which is not in the archive", name, target)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if links == 0 {
		t.Error("the archive's pages have no links at all")
	}

	readme, err := fs.ReadFile(archive, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	if first := regexp.MustCompile(`(?m)^    (\S+)`).FindSubmatch(readme); first == nil || string(first[1]) != "./tidewater" {
		t.Errorf("the README's first command is %q, and not the archive's program", first)
	}
	if strings.Contains(string(readme), "go run") {
		t.Error(`the README says "go run", but an archive has no source`)
	}
}

func TestOnlyLinksToTheSourceAreRewritten(t *testing.T) {
	for page, want := range map[string]string{
		"the [planner](../../internal/seal.go#L3) picks": "the planner (`internal/seal.go`) picks",
		"a [`Call`](../../internal/call.go)":             "a `Call` (`internal/call.go`)",
		"see [test/sdk](../../test/sdk)":                 "see `test/sdk`",
		"[two\nlines](../../Makefile)":                   "two\nlines (`Makefile`)",
		"[bans](bans.md#limits) and [above](#limits)":    "[bans](bans.md#limits) and [above](#limits)",
		"[a site](https://example.com/a.go)":             "[a site](https://example.com/a.go)",
		"`calls[0](../../x)`":                            "`calls[0](../../x)`",
		"```go\ncalls[0](../../x)\n```":                  "```go\ncalls[0](../../x)\n```",
	} {
		if got := unlinkSource("docs/guide/page.md", page); got != want {
			t.Errorf("%q became %q, want %q", page, got, want)
		}
	}
}
