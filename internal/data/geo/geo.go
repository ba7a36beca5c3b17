// Package geo reads, writes and compares the values of Geometry fields. They are stored as
// two-dimensional well-known binary (WKB), and clients see well-known text (WKT).
//
// Relations are those of the OGC's simple features, on a flat plane. Distances are in metres
// on a sphere, with x as the longitude and y as the latitude, in degrees.
package geo

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/peterstace/simplefeatures/geom"
)

const (
	// MaxBytes bounds a stored geometry. It has room for about 4,000 vertices.
	MaxBytes = 65536
	// maxText has room for that many vertices with all their digits.
	maxText = 4 * MaxBytes
	// maxCollections bounds how deeply a geometry can nest.
	maxCollections = 32
)

var errTooLarge = fmt.Errorf("the geometry takes over %d bytes, at 16 for each vertex", MaxBytes)

// Encode turns WKT into WKB, in time proportional to its length. The result has yet to pass Check.
func Encode(text string) ([]byte, error) {
	if len(text) > maxText {
		return nil, fmt.Errorf("the geometry's text is %d bytes, over the limit of %d", len(text), maxText)
	}
	if strings.Count(strings.ToUpper(text), "GEOMETRYCOLLECTION") > maxCollections {
		return nil, errTooManyCollections
	}
	g, err := geom.UnmarshalWKT(text, geom.NoValidate{})
	if err != nil {
		return nil, fmt.Errorf("%.60q is not a valid geometry in WKT, such as POINT (-0.12 51.5): %.200v", text, err)
	}
	wkb := g.AsBinary()
	return wkb, checkLimits(g, len(wkb))
}

// Check says why some bytes cannot be stored as a geometry. It refuses an invalid shape, such as a polygon
// that crosses itself. That can take a second (see CheckWork), so it is done once, where a shape enters the cluster.
func Check(wkb []byte) (err error) {
	defer catchAssertion(&err)
	if x, y, ok := Point(wkb); ok && !math.IsInf(x, 0) && !math.IsInf(y, 0) {
		return nil
	}
	if len(wkb) > MaxBytes {
		return errTooLarge
	}
	if err := checkLayout(wkb); err != nil {
		return err
	}
	g, err := geom.UnmarshalWKB(wkb, geom.NoValidate{})
	if err != nil {
		return fmt.Errorf("the value is not a valid geometry in WKB: %.200v", err)
	}
	if err := checkLimits(g, len(wkb)); err != nil {
		return err
	}
	if err := g.Validate(); err != nil {
		return fmt.Errorf("%.60q is not a valid geometry in WKT or WKB: %.200v", format(g), err)
	}
	return nil
}

// catchAssertion turns a panic into an error. The library asserts invariants that rounding can break, and the shapes are a client's.
func catchAssertion(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the edges of a shape could not be compared: %v", cause)
	}
}

func checkLimits(g geom.Geometry, size int) error {
	if size > MaxBytes {
		return errTooLarge
	}
	if len(format(g)) > maxText { // Backups hold this text, in which 1e300 has all its digits.
		return fmt.Errorf("the geometry's text is over %d bytes once its numbers are written in full", maxText)
	}
	if g.CoordinatesType() != geom.DimXY {
		return errors.New("a geometry must have two coordinates, with no Z or M")
	}
	return nil
}

// Format turns WKB that has passed Check into WKT.
func Format(wkb []byte) []byte { return format(unmarshal(wkb)) }

// spacer gives the library's text the spaces that Milvus and Shapely write: after a type's name, and after a comma.
var spacer = strings.NewReplacer("T(", "T (", "G(", "G (", "N(", "N (", ",", ", ")

func format(g geom.Geometry) []byte { return []byte(spacer.Replace(g.AsText())) }

// unmarshal reads WKB that has passed Check. Anything else gives an empty geometry.
func unmarshal(wkb []byte) geom.Geometry {
	g, err := geom.UnmarshalWKB(wkb, geom.NoValidate{})
	if err != nil {
		return geom.Point{}.AsGeometry()
	}
	return g
}

// pointHeader begins the little-endian WKB of a point.
const pointHeader = "\x01\x01\x00\x00\x00"

// Point returns the coordinates of a geometry that is one point, without allocating.
func Point(wkb []byte) (x, y float64, ok bool) {
	if len(wkb) != len(pointHeader)+16 || string(wkb[:len(pointHeader)]) != pointHeader {
		return 0, 0, false
	}
	x = math.Float64frombits(binary.LittleEndian.Uint64(wkb[len(pointHeader):]))
	y = math.Float64frombits(binary.LittleEndian.Uint64(wkb[len(pointHeader)+8:]))
	return x, y, !math.IsNaN(x) && !math.IsNaN(y) // An empty point is written as NaNs.
}
