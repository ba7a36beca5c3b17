// Package houserules checks the repository's own conventions.
package houserules

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/parcelbright/tidewater/"

var (
	repository = os.DirFS("../..")
	layerLine  = regexp.MustCompile("(?m)^\\|((?: `\\w+`)+) \\|")
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// layers maps each folder, under internal/ or at the top, to its line in the table
// of packages in ARCHITECTURE.md. The roles share a line, so they can meet only
// through messages.
func layers(t *testing.T) map[string]int {
	layer := map[string]int{}
	for i, line := range layerLine.FindAllStringSubmatch(read(t, "ARCHITECTURE.md"), -1) {
		for _, folder := range strings.Fields(strings.ReplaceAll(line[1], "`", "")) {
			layer[folder] = i + 1
		}
	}
	return layer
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

// folderOf returns the folder that a file or package belongs to.
func folderOf(name string) string {
	folder, _, _ := strings.Cut(strings.TrimPrefix(name, "internal/"), "/")
	return folder
}

func TestImportsFlowOneWay(t *testing.T) {
	layer, unseen := layers(t), layers(t)
	files(t, ".go", func(name string, text []byte) {
		if strings.HasSuffix(name, "_test.go") {
			return
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		folder := folderOf(name)
		if delete(unseen, folder); layer[folder] == 0 {
			t.Errorf("%s: add %q to the table in ARCHITECTURE.md", name, folder)
			return
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if other := folderOf(imported); ours && other != folder && layer[other] >= layer[folder] {
				t.Errorf("%s imports %s, which is not in a lower layer", name, imported)
			}
		}
	})
	for folder := range unseen {
		t.Errorf("ARCHITECTURE.md lists %q, which has no code", folder)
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
