package filter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestRowsThatPassOnlyThroughAnAbsentField(t *testing.T) {
	passing := func(e *Expr) (keys string) {
		for key, attrs := range rows {
			if roundTrip(t, e).Match(schema.Key{Int: int64(key)}, attrs) {
				keys += fmt.Sprint(key)
			}
		}
		return keys
	}
	// The comparisons are lenient, as below cluster version 36. Each result has the absent paths, the rows that pass, and the rows that pass without those paths.
	for source, want := range map[string]string{
		`colur != "red"`:                          `[colur] 012 `,
		`not (colur == "red")`:                    `[colur] 012 `,
		`colur not in ["red"]`:                    `[colur] 012 `,
		`colur not like "r%"`:                     `[colur] 012 `,
		`colur is null`:                           `[colur] 012 `,
		`not exists colur`:                        `[colur] 012 `,
		`not (colur > 1)`:                         `[colur] 012 `,
		`not json_contains(colur, 1)`:             `[colur] 012 `,
		`array_length(colur) is null`:             `[colur] 012 `,
		`colur + 1 is null`:                       `[colur] 012 `,
		`(colur == "red") == false`:               `[colur] 012 `,
		`colur != colour`:                         `[colur] 012 `,
		`$meta["colur"] != 1 and colur != 2`:      `[colur] 012 `,
		`$meta["the colour"] != 1`:                `[$meta["the colour"]] 012 `,
		`info["size"]["ue"] != 42`:                `[info["size"]["ue"]] 012 `,
		`sold or colur != "red"`:                  `[colur] 012 0`,
		`sold and colur != "red"`:                 `[colur] 0 `,
		`not (sold and colur == "red")`:           `[colur] 012 12`,
		`id >= 0 or colur != "red"`:               `[colur] 012 012`,
		`colur == "red" or sold`:                  `[] 0 0`,
		`colur is not null or not (colur != "a")`: `[]  `,
		`colour != "red"`:                         `[] 12 12`,
		`views is null`:                           `[] 2 2`,
	} {
		e, err := Parse(source, listings, nil)
		if err != nil {
			t.Fatal(err)
		}
		e = e.Lenient()
		absent := slices.DeleteFunc(e.PassesIfAbsent(listings), func(p Path) bool { return passing(p.Present()) != "" })
		var names []string
		for _, p := range absent {
			names = append(names, p.Name)
		}
		if got := fmt.Sprintf("%v %s %s", names, passing(e), passing(e.Without(listings, absent))); got != want {
			t.Errorf("%s: got %q, want %q", source, got, want)
		}
	}
}
