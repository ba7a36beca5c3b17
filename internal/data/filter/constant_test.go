package filter

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestOnlyConstantsMakeAFilterAlwaysTrue(t *testing.T) {
	s := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}}
	for want, sources := range map[bool][]string{
		true:  {"true", "1 == 1", "not false", `"a" != "b"`, "1 < 2 < 3", "1 == 1 or id == 7", "true and (id > 1 or 2 > 1)", "not (false and id == 7)"},
		false: {"false", "1 == 2", "1 == 1 and id == 7", "false or id == 7", "not (true and id == 7)", "id < 0 or id >= 0", "id in [1]"},
	} {
		for _, source := range sources {
			e, err := Parse(source, s, nil)
			if err != nil || e.AlwaysTrue() != want {
				t.Errorf("%s: AlwaysTrue should be %v (%v)", source, want, err)
			}
		}
	}
}
