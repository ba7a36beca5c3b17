package fusion

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Curve is the shape of a Decay.
type Curve uint8

// The curves.
const (
	Gauss Curve = iota
	Exponential
	Linear
)

// Decay lowers a row's score as one of its fields gets farther from an origin. The factor is 1 up
// to Offset away, and has fallen to AtScale once it is Scale beyond that. It is 0 for a null.
type Decay struct {
	// Distance returns how far a row is from the origin, or false if it has no value.
	Distance func(schema.Row) (float64, bool)

	Curve                  Curve
	Offset, Scale, AtScale float64
}

// FromNumber measures the difference between a numeric or Timestamp field and an origin, in some unit.
func FromNumber(f filter.Field, origin, unit float64) func(schema.Row) (float64, bool) {
	return func(row schema.Row) (float64, bool) {
		v := f.Value(row.Key, row.Attrs)
		return math.Abs(v.Float+float64(v.Int)-origin) / unit, !v.Null()
	}
}

// FromPoint measures the metres from a Geometry attribute to a longitude and latitude. Any shape but a point counts as null.
func FromPoint(attr int, longitude, latitude float64) func(schema.Row) (float64, bool) {
	return func(row schema.Row) (float64, bool) {
		x, y, isPoint := geo.Point(schema.Attr(row.Attrs, attr).Bytes)
		return geo.Metres(x, y, longitude, latitude), isPoint
	}
}

// logFactor returns the logarithm of the factor at a distance, which stays finite long after the factor has rounded to zero.
func (d *Decay) logFactor(distance float64) float64 {
	scales := max(0, distance-d.Offset) / d.Scale
	switch d.Curve {
	case Gauss:
		return math.Log(d.AtScale) * scales * scales
	case Exponential:
		return math.Log(d.AtScale) * scales
	}
	return math.Log(max(0, 1-scales*(1-d.AtScale)))
}

// lower applies the decay to a row's score. Whatever its sign, a score loses 1 - factor times its size.
func (d *Decay) lower(s *score, row schema.Row) {
	distance, known := d.Distance(row)
	if !known {
		distance = math.Inf(1)
	}
	logFactor := d.logFactor(distance)
	s.distance = distance
	if s.undecayed > 0 {
		s.value, s.log = s.undecayed*math.Exp(logFactor), math.Log(s.undecayed)+logFactor
	} else {
		s.value, s.log = s.undecayed*(2-math.Exp(logFactor)), math.Inf(-1)
	}
}
