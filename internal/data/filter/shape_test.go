package filter

import (
	"strings"
	"testing"
	"unicode/utf8"
)

func shapeOf(t *testing.T, source string) string {
	t.Helper()
	e, err := Parse(source, listings, templates)
	if err != nil {
		t.Fatal(err)
	}
	return e.Shape(listings)
}

func TestAShapeKeepsFieldsAndOperatorsButNoValues(t *testing.T) {
	for source, want := range map[string]string{
		" ":                              "",
		"price < 3":                      "lt(price,?)",
		"price > 3":                      "lt(?,price)",
		"views == 7":                     "in(views)",
		"views in [1, 2, 3]":             "in(views)",
		`title like "secret%" and !sold`: "and(like(title),not(sold))",
		`info["size"]["eu"] <= id % 50`:  `le(info["size"]["eu"],mod(id,?))`,
	} {
		if got := shapeOf(t, source); got != want {
			t.Errorf("%s has the shape %s, want %s", source, got, want)
		}
	}
}

// A shape is the value of a metric's label, and one that is not UTF-8 would fail the whole page.
func TestEveryShapeIsShortAndValidText(t *testing.T) {
	sources := []string{
		`info["x` + strings.Repeat("é", 100) + `"] == 1`,
		"info" + strings.Repeat(`["`+strings.Repeat("\x01", 40)+`"]`, 20) + " == 1",
		strings.Repeat("price < 1 or views > 2 and ", 500) + "sold",
		strings.Repeat("(", 50) + "views" + strings.Repeat(" + id)", 50) + " > 0",
	}
	for source := range matches {
		sources = append(sources, source)
	}
	for _, source := range sources {
		shape := shapeOf(t, source)
		if !utf8.ValidString(shape) || len(shape) > 3*maxShapeBytes {
			t.Errorf("%.50s has the shape %q", source, shape)
		}
	}
}

func TestEveryOperatorHasANameOfItsOwn(t *testing.T) {
	seen := map[string]bool{"": true}
	for o := opAnd; o <= opPower; o++ {
		if seen[operatorNames[o]] {
			t.Errorf("operator %d is named %q", o, operatorNames[o])
		}
		seen[operatorNames[o]] = true
	}
}
