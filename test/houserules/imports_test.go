package houserules

import (
	"go/parser"
	"go/token"
	"path"
	"regexp"
	"strings"
	"testing"
)

const module = "github.com/parcelbright/tidewater/"

var groupLine = regexp.MustCompile("(?m)^\\|((?: `\\w+`)+) \\|([^|]*)\\|")

// group is a folder's line in the table of packages in ARCHITECTURE.md.
type group struct {
	rank     int
	packages string
}

func groups(t *testing.T) map[string]group {
	byName := map[string]group{}
	for i, line := range groupLine.FindAllStringSubmatch(read(t, "ARCHITECTURE.md"), -1) {
		for _, name := range strings.Fields(strings.ReplaceAll(line[1], "`", "")) {
			byName[name] = group{rank: i, packages: line[2]}
		}
	}
	return byName
}

// locate returns the group that a package's folder is in, and its path within that group.
func locate(folder string) (group, within string) {
	folder, internal := strings.CutPrefix(folder, "internal/")
	group, within, _ = strings.Cut(folder, "/")
	if !internal {
		return group, ""
	}
	return group, within
}

func roleOf(within string) string {
	role, _, _ := strings.Cut(within, "/")
	return role
}

func TestImportsFlowOneWay(t *testing.T) {
	listed, unseen := groups(t), groups(t)
	files(t, ".go", func(name string, text []byte) {
		if strings.HasSuffix(name, "_test.go") {
			return
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		from, within := locate(path.Dir(name))
		delete(unseen, from)
		own, known := listed[from]
		if !known || within != "" && !strings.Contains(own.packages, "`"+within+"`") {
			t.Errorf("add %s to the table in ARCHITECTURE.md", path.Dir(name))
			return
		}
		for _, spec := range file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if !ours {
				continue
			}
			to, target := locate(imported)
			if to != from && listed[to].rank >= own.rank {
				t.Errorf("%s imports %s, which is not in a lower group", name, imported)
			}
			if from == "role" && to == "role" && roleOf(within) != roleOf(target) {
				t.Errorf("%s imports %s, but roles may meet only through messages", name, imported)
			}
		}
	})
	for name := range unseen {
		t.Errorf("ARCHITECTURE.md lists %q, which has no code", name)
	}
}
