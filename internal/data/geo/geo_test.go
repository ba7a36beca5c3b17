package geo

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/peterstace/simplefeatures/geom"
)

func parse(t testing.TB, text string) []byte {
	t.Helper()
	wkb, err := Encode(text)
	if err := errors.Join(err, Check(wkb)); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return wkb
}

func unlimited(int) bool { return true }

func match(t *testing.T, row string, relation Relation, shape string, metres float64) bool {
	t.Helper()
	q, err := NewQuery(relation, parse(t, shape), metres)
	if err != nil {
		t.Fatal(err)
	}
	related, err := q.Match(parse(t, row), unlimited)
	if err != nil {
		t.Fatal(err)
	}
	return related
}

var shapes = []string{
	"POINT (1 1)", "POINT (0 2)", "POINT (4 4)", "POINT (2.5 2.5)", "POINT (-0.1275 51.507222)",
	"LINESTRING (0 0, 4 4)", "LINESTRING (-1 2, 5 2)", "MULTIPOINT ((1 1), (9 9))", "MULTILINESTRING ((0 0, 1 1), (7 7, 8 8))",
	"POLYGON ((0 0, 4 0, 4 4, 0 4, 0 0))", "POLYGON ((0 0, 4 0, 4 4, 0 4, 0 0), (2 2, 3 2, 3 3, 2 3, 2 2))",
	"MULTIPOLYGON (((3 3, 6 3, 6 6, 3 3)))", "GEOMETRYCOLLECTION (POINT (1 1), LINESTRING (5 5, 6 6))", "POINT EMPTY", "GEOMETRYCOLLECTION EMPTY",
}

func TestTextComesBackAsItWasWritten(t *testing.T) {
	for _, text := range shapes {
		if got := string(Format(parse(t, text))); got != text {
			t.Errorf("%s comes back as %s", text, got)
		}
	}
}

func TestBadTextIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"": "WKT", "POINT (1)": "WKT", "POINT (1 2) x": "WKT", "POINT (NaN 1)": "WKT", "POINT (1e999 1)": "WKT",
		"POLYGON ((0 0, 2 2, 2 0, 0 2, 0 0))": "WKT", "POINT Z (1 2 3)": "two coordinates",
		"LINESTRING (0 0" + strings.Repeat(", 1 1", 5000) + ")":        "over 65536",
		"LINESTRING (0 0" + strings.Repeat(", 1e300 1e300", 999) + ")": "in full",
		strings.Repeat("GEOMETRYCOLLECTION (", 99):                     "collections",
	} {
		wkb, err := Encode(text)
		if err == nil {
			err = Check(wkb)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: got %v, want %q", text, err, want)
		}
	}
}

func TestBadBinaryIsRefused(t *testing.T) {
	const collectionOfOne = "\x01\x07\x00\x00\x00\x01\x00\x00\x00"
	point := string(parse(t, "POINT (1 2)"))
	bad := []string{"", point[:20], point + point, strings.Repeat(collectionOfOne, maxCollections+1) + point}
	for kind := range byte(9) {
		bad = append(bad, string([]byte{1, kind, 0, 0, 0, 0xff, 0xff, 0xff, 0xff}))
	}
	for _, wkb := range bad {
		if Check([]byte(wkb)) == nil {
			t.Errorf("%.30x was accepted", wkb)
		}
	}
	bigEndianLine := "\x00\x00\x00\x00\x02\x00\x00\x00\x02" + strings.Repeat("\x00", 24) + "\x40" + strings.Repeat("\x00", 7)
	if err := Check([]byte(collectionOfOne + bigEndianLine)); err != nil {
		t.Error(err)
	}
}

func TestTheShortCutsAgreeWithTheLibrary(t *testing.T) {
	for _, row := range shapes {
		for _, shape := range shapes {
			for relation, overlay := range overlays {
				want, err := overlay(unmarshal(parse(t, row)), unmarshal(parse(t, shape)))
				if got := match(t, row, Relation(relation), shape, 0); got != want || err != nil {
					t.Errorf("relation %d of %s to %s is %v, want %v, %v", relation, row, shape, got, want, err)
				}
			}
		}
	}
}

func TestDistancesAreInMetres(t *testing.T) {
	for _, c := range []struct {
		row, centre string
		metres      float64
	}{
		{"POINT (2.3522 48.8566)", "POINT (-0.1276 51.5072)", 343_500}, // Paris and London
		{"POINT (179.5 0)", "POINT (-179.5 0)", 111_195},
		{"POINT (180 89.5)", "POINT (0 89.5)", 111_195},
		{"LINESTRING (-1 1, 1 1)", "POINT (0 0)", 111_200},
		{"POLYGON ((1 -1, 2 -1, 2 1, 1 1, 1 -1))", "POINT (0 0)", 111_195},
		{"LINESTRING (176.3 -41, 176.3 -40)", "POINT (-3.7 40.4)", 19_948_000}, // through the point opposite Madrid
		{"LINESTRING (179 1, -179 1)", "POINT (180 0)", 111_200},
		{"LINESTRING (1 -90, 1 90)", "POINT (0 0)", 111_195},
		{"LINESTRING (1 0, 2 0)", "POINT (0 0)", 111_195},
		{"GEOMETRYCOLLECTION (POLYGON EMPTY, MULTIPOINT ((-9 0), (1 0)))", "POINT (0 0)", 111_195},
		{"POLYGON ((-9 -9, 9 -9, 9 9, -9 9, -9 -9), (-1 -2, 1 -2, 1 2, -1 2, -1 -2))", "POINT (0 0)", 111_195},
	} {
		if match(t, c.row, Near, c.centre, c.metres*0.999) || !match(t, c.row, Near, c.centre, c.metres*1.001) {
			t.Errorf("%s is not %v m from %s", c.row, c.metres, c.centre)
		}
	}
	if !match(t, "POLYGON ((0 0, 4 0, 4 4, 0 0))", Near, "POINT (3 1)", 0) || match(t, "POINT EMPTY", Near, "POINT (3 1)", 1e9) {
		t.Error("a polygon must be at no distance from its inside, and an empty shape near nothing")
	}
}

func TestBoundsHoldEveryPointInRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	point := func() geom.XY { return geom.XY{X: 360*random.Float64() - 180, Y: 180*random.Float64() - 90} }
	for range 100_000 {
		a, b := point(), point()
		b = a.Add(b.Sub(a).Scale(1 / float64(int(1)<<random.IntN(20))))
		if box := circleBounds(a.X, a.Y, distance(a, b)); !box.has(b.X, b.Y) {
			t.Fatalf("%v round %v lacks %v", box, a, b)
		}
	}
}

func TestLargeShapesAreNotOverlaid(t *testing.T) {
	zigzag := "LINESTRING (0 0"
	for i := range maxOverlayVertices {
		zigzag += fmt.Sprintf(", %d %d", i%2, i)
	}
	wkb := parse(t, zigzag+")")
	q, _ := NewQuery(Crosses, wkb, 0)
	if _, err := q.Match(wkb, unlimited); !errors.Is(err, ErrTooComplex) {
		t.Fatal(err)
	}
}

func TestACollectionIsTheUnionOfItsParts(t *testing.T) {
	const square = "POLYGON ((0 0, 4 0, 4 4, 0 4, 0 0))"
	for _, c := range []struct {
		other, shape string
		contains     bool // or else touches
	}{
		{"LINESTRING (2 2, 6 2)", "POINT (2 2)", true},
		{"LINESTRING (2 2, 6 2)", "POINT (6 2)", false},
		{"LINESTRING (4 2, 6 2)", "POINT (4 2)", false},
		{"GEOMETRYCOLLECTION (LINESTRING (1 1, 2 2))", "MULTIPOINT ((1 1), (2 2))", true},
		{"POLYGON ((2 2, 6 2, 6 6, 2 2))", "POINT (2 2)", true},
		{"MULTIPOLYGON (((9 9, 9 8, 8 8, 9 9)), ((2 2, 6 2, 6 6, 2 2)))", "MULTIPOINT ((2 2), (8.8 8.2))", true},
		{"POLYGON ((4 0, 8 0, 8 4, 4 4, 4 0))", "POINT (4 2)", true},
		{"POLYGON ((-1 -1, 5 -1, 5 5, -1 5, -1 -1), (1 1, 3 1, 3 3, 1 3, 1 1))", "POINT (2 2)", true},
	} {
		all := fmt.Sprintf("GEOMETRYCOLLECTION (%s, %s)", square, c.other)
		if match(t, all, Contains, c.shape, 0) != c.contains || match(t, c.shape, Within, all, 0) != c.contains ||
			match(t, all, Touches, c.shape, 0) == c.contains || match(t, c.shape, Touches, all, 0) == c.contains {
			t.Errorf("%s and %s: want contains to be %v, and touches the opposite", all, c.shape, c.contains)
		}
	}
}

func TestTheInsideOfAShapeOnTheGlobe(t *testing.T) {
	for shape, points := range map[string]struct{ near, far string }{
		"POLYGON ((179 -18, -179 -18, -179 -16, 179 -16, 179 -18))":         {"179.9 -17,180 -17,-180 -17,-179.5 -17", "-65 -17,0 -17,180 -19,180 0,179 -40"},
		"POLYGON ((179 -18, 181 -18, 181 -16, 179 -16, 179 -18))":           {"179.9 -17,-179.5 -17", "-65 -17"},
		"LINESTRING (179 0, -179 0)":                                        {"180 0", "-65 0"},
		"POLYGON ((0 70, 120 80, -120 80, 0 70))":                           {"0 90,180 85,0 75", "180 75,0 0,0 -90"},
		"POLYGON ((0 -70, 120 -80, -120 -80, 0 -70))":                       {"0 -90,180 -85", "0 0,0 90"},
		"POLYGON ((-180 -10, 180 -10, 180 10, -180 10, -180 -10))":          {"0 0,180 0,-180 0,90 10", "0 20,0 -20"},
		"POLYGON ((-180 -90, 180 -90, 180 -70, 0 -60, -180 -70, -180 -90))": {"0 -65,100 -80", "0 0,170 -65"},
	} {
		for want, list := range map[bool]string{true: points.near, false: points.far} {
			for point := range strings.SplitSeq(list, ",") {
				if match(t, shape, Near, "POINT ("+point+")", 0) != want {
					t.Errorf("%s in %s: want %v", point, shape, want)
				}
			}
		}
	}
}
