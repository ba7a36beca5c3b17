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

// layers lists the packages from the ground up, by their folder under internal/
// or at the top. A package may import only from earlier lines, and from its own
// folder. The roles share a line, so they can meet only through messages.
var layers = []string{
	"codec failpoint failure hlc recall vector wait",
	"access blob cell router schema transport workload",
	"catalog filter meta shardlog takedown",
	"archive read view",
	"growing",
	"placement protocol segment",
	"atlas cluster planner sealed shard snapshot",
	"coordinator gateway indexer query stream",
	"admin console milvus",
	"backup client local node",
	"bench history",
	"demo sim",
	"cmd test tools",
}

var repository = os.DirFS("../..")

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

// place returns the folder that a file or package belongs to, and its layer or -1.
func place(name string) (folder string, layer int) {
	folder, _, _ = strings.Cut(strings.TrimPrefix(name, "internal/"), "/")
	return folder, slices.IndexFunc(layers, func(line string) bool {
		return slices.Contains(strings.Fields(line), folder)
	})
}

func TestImportsFlowOneWay(t *testing.T) {
	files(t, ".go", func(name string, text []byte) {
		if strings.HasSuffix(name, "_test.go") {
			return
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		folder, layer := place(name)
		if layer < 0 {
			t.Errorf("%s: add %q to the table of layers", name, folder)
			return
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if other, its := place(imported); ours && other != folder && its >= layer {
				t.Errorf("%s imports %s, which is not in a lower layer", name, imported)
			}
		}
	})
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
