package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Bug 1001.
func TestWhoseTakedownsANameHas(t *testing.T) {
	first, second := &Collection{ID: 1, Name: "v1"}, &Collection{ID: 2, Name: "v2"}
	holder := &Collection{ID: 3, Name: "v3", Naming: Naming{Aliases: []string{"c"}, AllAliases: []string{"c"}}}
	dropped := &Collection{ID: 4, Name: "c", Notes: map[string]string{noteDropped: "25"}}
	fresh := &Collection{ID: 5, Name: "v5"}
	for name, c := range map[string]struct {
		moves   []Move
		history []*Collection
		to      *Collection
		want    string
	}{
		"the first holder":  {nil, nil, fresh, "3:0-"},
		"a chain":           {[]Move{{From: 1, At: 10, Left: 12, Taken: 9}, {From: 2, At: 20, Taken: 19}}, nil, fresh, "1:0-12 2:9-20 3:19-"},
		"a switch back":     {[]Move{{From: 1, At: 10, Taken: 9}, {From: 2, At: 20, Taken: 19}}, nil, first, "1:0-10 2:9-20 3:19-"},
		"not fenced yet":    {[]Move{{From: 1, At: 10, Taken: 9, Unfenced: true}}, nil, fresh, "1:0- 3:9-"},
		"dropped meanwhile": {[]Move{{From: 1, At: 10, Version: 3}, {At: 30, Taken: 29, Version: 6}}, []*Collection{dropped}, fresh, "1:0-10 4:0- 3:29-"},
	} {
		for i := range c.moves {
			c.moves[i].Name = "c"
		}
		current := &Catalog{Version: 9, Collections: []*Collection{first, second, holder, fresh}, Moves: c.moves}
		var got []string
		for _, tenure := range current.TenuresBefore("c", c.to, c.history, "here") {
			text := fmt.Sprintf("%d:%d-%d", tenure.Holder.ID, uint64(tenure.After), uint64(tenure.Through))
			got = append(got, strings.TrimSuffix(text, fmt.Sprint(uint64(hlc.Max))))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
	}
}
