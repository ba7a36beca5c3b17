package geo

import (
	"slices"

	"github.com/peterstace/simplefeatures/geom"
)

// intersects reports whether two shapes have a point in common.
func intersects(some, others []part, spend Spend) bool {
	for _, a := range some {
		if !spend(boxWork * len(others)) {
			return false
		}
		for _, b := range others {
			if a.box.meets(b.box) && partsIntersect(a, b, spend) {
				return true
			}
		}
	}
	return false
}

func partsIntersect(a, b part, spend Spend) bool {
	if !spend(indexWork) {
		return false
	}
	ofA, ofB := edgeBoxes(a), edgeBoxes(b)
	work := indexWork * (len(ofA) + len(ofB))
	ofA = slices.DeleteFunc(ofA, func(edge Box) bool { return !edge.meets(b.box) })
	ofB = slices.DeleteFunc(ofB, func(edge Box) bool { return !edge.meets(a.box) })
	work += boxWork*len(ofA)*len(ofB) + edgePairWork*pairsBetween(ofA, ofB)
	return spend(work) && geom.Intersects(a.Geometry, b.Geometry)
}

// overlay tests the relation by laying a row's shape over the query's.
func (q *Query) overlay(g geom.Geometry, spend Spend) (bool, error) {
	row, err := dissolve(g, spend)
	if err != nil {
		return false, err
	}
	shape, err := dissolve(q.shape, spend)
	if err != nil || !spendOnOverlay(row, shape, spend) {
		return false, err
	}
	return overlays[q.relation](row, shape)
}

func spendOnOverlay(a, b geom.Geometry, spend Spend) bool {
	parts := append(partsOf(a), partsOf(b)...)
	edges := edgeBoxes(parts...)
	return spend(overlayWork*(len(parts)+len(edges))+boxWork*len(edges)*len(edges)/2) &&
		spend(crossingWork*max(0, pairsAmong(edges)-len(edges))) // Each edge meets the next without crossing it.
}

// dissolve returns the same points, in a form that the library relates rightly. Only a collection needs it,
// since only its parts can overlap. The library takes the end of a line, or a polygon's corner, for boundary
// even if another polygon surrounds it. So the polygons are joined, and lines that end inside them are cut back.
func dissolve(g geom.Geometry, spend Spend) (geom.Geometry, error) {
	if !g.IsGeometryCollection() {
		return g, nil
	}
	area, err := areaOf(polygonsOf(g), spend)
	if err != nil {
		return g, err
	}
	var members []geom.Geometry
	for _, p := range partsOf(g) {
		if p.IsLineString() && endsInside(p.MustAsLineString(), area) && spendOnOverlay(p.Geometry, area, spend) {
			p.Geometry, err = geom.Difference(p.Geometry, area)
			if err != nil {
				return g, err
			}
		}
		if !p.IsPolygon() {
			members = append(members, p.Geometry)
		}
	}
	// The area comes last, so that its outline stays boundary where a line ends on it.
	return geom.NewGeometryCollection(append(members, area)).AsGeometry(), nil
}

func endsInside(line geom.LineString, area geom.Geometry) bool {
	return slices.ContainsFunc(line.Boundary().Dump(), func(end geom.Point) bool {
		return geom.Intersects(end.AsGeometry(), area) && !geom.Intersects(end.AsGeometry(), area.Boundary())
	})
}

// areaOf returns the union of some polygons. One that meets no other needs no overlay.
func areaOf(polygons []part, spend Spend) (geom.Geometry, error) {
	var apart, meeting []part
	for i, p := range polygons {
		if own := polygons[i : i+1]; intersects(own, meeting, spend) || intersects(own, polygons[i+1:], spend) {
			meeting = append(meeting, p)
		} else {
			apart = append(apart, p)
		}
	}
	joined, err := union(meeting, spend)
	if err != nil || len(apart) == 0 {
		return joined, err
	}
	return multiPolygon(append(apart, polygonsOf(joined)...)), nil
}

func multiPolygon(parts []part) geom.Geometry {
	polygons := make([]geom.Polygon, len(parts))
	for i, p := range parts {
		polygons[i] = p.MustAsPolygon()
	}
	return geom.NewMultiPolygon(polygons).AsGeometry()
}

// union joins parts two at a time. Given all at once, the library keeps a hole that another polygon covers.
func union(parts []part, spend Spend) (geom.Geometry, error) {
	switch len(parts) {
	case 0:
		return geom.Geometry{}, nil
	case 1:
		return parts[0].Geometry, nil
	}
	first, err := union(parts[:len(parts)/2], spend)
	if err != nil {
		return first, err
	}
	second, err := union(parts[len(parts)/2:], spend)
	if err != nil || !spendOnOverlay(first, second, spend) {
		return first, err
	}
	return geom.Union(first, second)
}
