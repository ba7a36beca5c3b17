package houserules

import (
	"fmt"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/golden"
	_ "github.com/parcelbright/tidewater/internal/cluster/replicarpc" // so that the test cache sees its changes, and those of package protocol
)

const internalPath = "github.com/parcelbright/tidewater/internal/"

// A node ignores a JSON field that it does not know, and misreads a binary one. Either can lose rows, so every
// change to a message must be deliberate. testdata/wire.golden has a line for each kind of message, each
// failure code, each struct that package protocol exports, and each struct that those contain.
func TestMessagesMatchTheGoldenFile(t *testing.T) {
	golden.Lines(t, "testdata/wire.golden", describeMessages(t))
}

func describeMessages(t *testing.T) []string {
	w := wire{}
	kinds := map[string]string{} // by number
	for _, path := range []string{"cluster/protocol", "cluster/replicarpc", "base/failure"} {
		scope := loadPackage(t, path).Scope()
		for _, name := range scope.Names() {
			if !token.IsExported(name) {
				continue
			}
			switch object := scope.Lookup(name).(type) {
			case *types.TypeName:
				w.describe(object.Type())
			case *types.Var:
				if strings.Contains(shortName(object.Type()), "protocol.Method[") {
					w[name] = "method " + name + " " + w.describe(object.Type())
				}
			case *types.Const:
				typ, number := shortName(object.Type()), object.Val().String()
				if typ == "transport.Kind" {
					if other := kinds[number]; other != "" {
						t.Errorf("%s and %s are both %s", other, name, number)
					}
					kinds[number] = name
				}
				if typ == "transport.Kind" || strings.HasPrefix(typ, "failure.") {
					w[name] = fmt.Sprintf("%s %s = %s", typ, name, number)
				}
			}
		}
	}
	w.describe(loadPackage(t, "data/read").Scope().Lookup("Result").Type())
	for _, name := range []string{"Forwarded", "Outcome"} {
		w.describe(loadPackage(t, "cluster/shardclient").Scope().Lookup(name).Type())
	}
	return slices.Collect(maps.Values(w))
}

// loadPackage returns what a package under internal/ exports.
func loadPackage(t *testing.T, path string) *types.Package {
	t.Helper()
	pkg, err := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		file, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output()
		if err != nil {
			return nil, err
		}
		return os.Open(strings.TrimSpace(string(file)))
	}).Import(internalPath + path)
	if err != nil {
		t.Fatal(err)
	}
	return pkg
}

func shortName(t types.Type) string { return types.TypeString(t, (*types.Package).Name) }

// wire has the golden file's lines, by the name of what each describes.
type wire map[string]string

// describe returns how a field of type t is shown, and adds a line for each struct that t names.
func (w wire) describe(t types.Type) string {
	switch t := types.Unalias(t).(type) {
	case *types.Pointer:
		return "*" + w.describe(t.Elem())
	case *types.Slice:
		return "[]" + w.describe(t.Elem())
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), w.describe(t.Elem()))
	case *types.Map:
		return fmt.Sprintf("map[%s]%s", w.describe(t.Key()), w.describe(t.Elem()))
	case *types.Struct:
		var fields []string
		for i := range t.NumFields() {
			field := t.Field(i)
			if !field.Exported() && !field.Embedded() {
				continue
			}
			name := field.Name()
			if sent, _, _ := strings.Cut(reflect.StructTag(t.Tag(i)).Get("json"), ","); sent != "" && sent != "-" {
				name = sent
			}
			fields = append(fields, name+" "+w.describe(field.Type()))
		}
		return "{" + strings.Join(fields, "; ") + "}"
	case *types.Named:
		if _, ok := t.Underlying().(*types.Struct); !ok {
			return w.describe(t.Underlying())
		}
		name := t.Obj().Pkg().Name() + "." + t.Obj().Name()
		if _, seen := w[name]; !seen && strings.HasPrefix(t.Obj().Pkg().Path(), internalPath) {
			w[name] = "" // A type may contain itself.
			w[name] = name + " " + w.describe(t.Origin().Underlying())
		}
		for argument := range t.TypeArgs().Types() {
			name += "[" + w.describe(argument) + "]"
		}
		return name
	}
	return shortName(t)
}

func TestTheGuideGivesTheCurrentMessageVersion(t *testing.T) {
	if want := fmt.Sprintf("This release supports cluster version %v.", compat.Supported()); !strings.Contains(read(t, "docs/reference/formats.md"), want) {
		t.Errorf("docs/reference/formats.md must say %q", want)
	}
}
