package geo

import (
	"math"
	"slices"

	"github.com/peterstace/simplefeatures/geom"
)

// isNear reports whether a part has an edge within reach of the query's centre, or surrounds it.
func (q *Query) isNear(p part) bool {
	const slack = 1e-6 // metres, so that a point on an edge is at no distance from it
	paths := p.paths()
	for _, path := range paths {
		for i := range path.Length() {
			if distanceToEdge(q.centre, path.GetXY(max(i-1, 0)), path.GetXY(i)) <= q.metres+slack {
				return true
			}
		}
	}
	return p.IsPolygon() && locate(q.centre, paths[0]) != outside &&
		!slices.ContainsFunc(paths[1:], func(hole geom.Sequence) bool { return locate(q.centre, hole) == inside })
}

type location uint8

const (
	outside location = iota
	onRing
	inside
)

// locate places a point against a ring, on a map whose east and west sides are joined. It counts the edges
// due north of the point. A ring that goes round the globe surrounds the nearer pole.
func locate(point geom.XY, ring geom.Sequence) location {
	var in bool
	var turned, northness float64
	wraps := crossesMeridian(ring)
	for i := 1; i < ring.Length(); i++ {
		a, b := ring.GetXY(i-1), ring.GetXY(i)
		east := b.X - a.X
		if wraps && math.Abs(east) > 180 {
			east = math.Remainder(east, 360)
		}
		turned += east
		northness += east * math.Sin((a.Y+b.Y)/2*radians)
		if east < 0 {
			a, b, east = b, a, -east
		}
		// Unless the edge passes the point's meridian, the way east to the point is shorter from b by the edge's width.
		fromA := degreesEast(a.X, point.X)
		if degreesEast(b.X, point.X)-(fromA-east) < 180 {
			continue
		}
		latitude := a.Y + (b.Y-a.Y)*fromA/east
		if latitude == point.Y {
			return onRing
		}
		in = in != (latitude > point.Y)
	}
	if hasNorthPole := math.Abs(turned) > 180 && turned*northness > 0; in != hasNorthPole {
		return inside
	}
	return outside
}

// crossesMeridian reports whether the shorter way between two of a ring's vertices is over the 180th meridian.
// An edge from -180 to 180 does not count: that is how a band round the whole globe is drawn.
func crossesMeridian(ring geom.Sequence) bool {
	for i := 1; i < ring.Length(); i++ {
		if width := math.Abs(ring.GetXY(i).X - ring.GetXY(i-1).X); width > 180 && width != 360 {
			return true
		}
	}
	return false
}

// degreesEast returns how far east one goes from a longitude to another, from 0 to 360.
func degreesEast(from, to float64) float64 { return to - from - 360*math.Floor((to-from)/360) }

// Metres returns the distance between two longitudes and latitudes.
func Metres(x1, y1, x2, y2 float64) float64 {
	return distance(geom.XY{X: x1, Y: y1}, geom.XY{X: x2, Y: y2})
}

// distance is the haversine formula.
func distance(a, b geom.XY) float64 {
	north, east := math.Sin((b.Y-a.Y)*radians/2), math.Sin((b.X-a.X)*radians/2)
	h := north*north + math.Cos(a.Y*radians)*math.Cos(b.Y*radians)*east*east
	return 2 * earthRadius * math.Asin(math.Sqrt(min(max(h, 0), 1)))
}

// distanceToEdge measures from a point to the shorter arc of the great circle through two others.
func distanceToEdge(point, from, to geom.XY) float64 {
	p, a, b := unitVector(point), unitVector(from), unitVector(to)
	normal := a.cross(b.addScaled(a, -1)) // a × b, with less rounding if the edge is short
	toEnds := min(distance(point, from), distance(point, to))
	if a.cross(p).dot(normal) <= 0 || p.cross(b).dot(normal) <= 0 || p.dot(a.addScaled(b, 1)) <= 0 {
		return toEnds // The circle's nearest point is not on the arc.
	}
	sine := math.Abs(p.dot(normal)) / math.Hypot(math.Hypot(normal.x, normal.y), normal.z)
	return min(toEnds, earthRadius*math.Asin(min(sine, 1)))
}

type vector3 struct{ x, y, z float64 }

func unitVector(p geom.XY) vector3 {
	sinLongitude, cosLongitude := math.Sincos(p.X * radians)
	sinLatitude, cosLatitude := math.Sincos(p.Y * radians)
	return vector3{cosLatitude * cosLongitude, cosLatitude * sinLongitude, sinLatitude}
}

func (a vector3) addScaled(b vector3, scale float64) vector3 {
	return vector3{a.x + scale*b.x, a.y + scale*b.y, a.z + scale*b.z}
}

func (a vector3) dot(b vector3) float64 { return a.x*b.x + a.y*b.y + a.z*b.z }

func (a vector3) cross(b vector3) vector3 {
	return vector3{a.y*b.z - a.z*b.y, a.z*b.x - a.x*b.z, a.x*b.y - a.y*b.x}
}
