package catalog

import (
	"reflect"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/golden"
)

// The catalog's JSON is also in every backup and export, so a name in it can never change.
func TestStoredNamesMatchTheGoldenFile(t *testing.T) {
	var lines []string
	var walk func(path string, typ reflect.Type)
	walk = func(path string, typ reflect.Type) {
		switch typ.Kind() {
		case reflect.Pointer:
			walk(path, typ.Elem())
		case reflect.Slice, reflect.Array:
			walk(path+"[]", typ.Elem())
		case reflect.Map:
			walk(path+"["+typ.Key().Kind().String()+"]", typ.Elem())
		case reflect.Struct:
			for field := range typ.Fields() {
				name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
				switch {
				case !field.IsExported() || name == "-":
				case name == "":
					t.Errorf("%s.%s needs a JSON name, so that renaming it cannot change what is stored", typ, field.Name)
				default:
					walk(path+"."+name, field.Type)
				}
			}
		default:
			lines = append(lines, path+" "+typ.Kind().String())
		}
	}
	walk("", reflect.TypeFor[record]())
	golden.Lines(t, "testdata/names.golden", lines)
}
