package geo

import (
	"math"

	"github.com/peterstace/simplefeatures/geom"
)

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
