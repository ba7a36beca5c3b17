// Package houserules checks the repository's own conventions.
package houserules

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// files calls visit with each of the repository's files that has the suffix.
func files(t *testing.T, suffix string, visit func(name string, text []byte)) {
	t.Helper()
	err := fs.WalkDir(repository, ".", func(name string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case slices.Contains([]string{".git", ".tools", "node_modules", "testdata"}, e.Name()) && e.IsDir():
			return fs.SkipDir
		case e.IsDir() || !strings.HasSuffix(name, suffix):
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		visit(name, text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

var (
	code = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link = regexp.MustCompile(`\]\(([^)#\s]+)[^)]*\)`)
)

func TestLinksResolve(t *testing.T) {
	files(t, ".md", func(name string, text []byte) {
		for _, match := range link.FindAllSubmatch(code.ReplaceAll(text, nil), -1) {
			target := string(match[1])
			if _, err := fs.Stat(repository, path.Join(path.Dir(name), target)); err != nil && !strings.Contains(target, ":") {
				t.Errorf("%s links to %s, which is not in the repository", name, target)
			}
		}
	})
}
