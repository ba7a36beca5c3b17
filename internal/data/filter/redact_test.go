package filter

import (
	"strings"
	"testing"
)

func TestARedactedFilterReadsAsItWasWrittenWithoutItsValues(t *testing.T) {
	redacted := func(source string) string {
		e, err := Parse(source, listings, templates)
		if err != nil {
			t.Fatal(err)
		}
		return e.Redacted(listings)
	}
	for source, want := range map[string]string{
		" ":                  "",
		`seller == "secret"`: "seller == ?",
		"views in [1, 2] and (price < 3 or id == 7)": "views in [?] and (price < ? or id == ?)",
		`title like "secret%" and !sold`:             "title like ? and not(sold)",
		`info["size"][2] <= id % 50`:                 `info["size"][?] <= (id % ?)`,
		`json_contains(info["tags"], "secret")`:      `contains_any(info["tags"], ?)`,
	} {
		if got := redacted(source); got != want {
			t.Errorf("%s reads %s, want %s", source, got, want)
		}
	}
	if got := redacted(strings.Repeat("price < 1 or views > 2 and ", 500) + "sold"); len(got) > 2*maxRedactedBytes || !strings.Contains(got, "…") {
		t.Errorf("a long filter reads %s", got)
	}
}
