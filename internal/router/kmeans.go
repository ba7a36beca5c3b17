package router

import (
	"math/rand/v2"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// kmeans is the state of Lloyd's algorithm over some rows of a matrix. Rows are
// rounded to bytes once, so that each round costs a quarter of what it would
// in float32. Centres are still means of the true rows.
type kmeans struct {
	points  matrix
	rows    []int32
	origin  []float32
	rounded []offset // of each of rows

	centres matrix
	members [][]int32 // of each centre, as rows of points

	panels    panels
	distances []float32
	positions []uint32
	scratch   offset
}

func newKMeans(points matrix, rows []int32) *kmeans {
	m := &kmeans{points: points, rows: rows, origin: make([]float32, points.width), rounded: make([]offset, len(rows))}
	vector.Middle(m.origin, len(rows), func(i int) []float32 { return points.row(int(rows[i])) })
	codes, exact := make([]int8, len(rows)*points.width), make([]float32, points.width)
	for i, row := range rows {
		m.rounded[i] = offset{code: codes[i*points.width:], exact: exact}
		m.rounded[i].encode(points.row(int(row)), m.origin, kernel.QueryPeak)
	}
	return m
}

// seed starts from k rows, one drawn from each kth of the list.
func (m *kmeans) seed(k int, random *rand.Rand) {
	m.centres = newMatrix(m.points.width, k)
	for c := range k {
		first, end := c*len(m.rows)/k, (c+1)*len(m.rows)/k
		copy(m.centres.row(c), m.points.row(int(m.rows[first+random.IntN(end-first)])))
	}
}

// beginRound prepares to measure against the centres, which have no members yet.
func (m *kmeans) beginRound() {
	k := m.centres.len()
	m.panels.reset(m.points.width, k)
	m.members = vector.Resize(m.members, k)
	for c := range k {
		m.panels.set(c, m.centres.row(c), m.origin, &m.scratch)
		m.members[c] = m.members[c][:0]
	}
	m.distances, m.positions = vector.Resize(m.distances, kernel.WholeLanes(k)), vector.Resize(m.positions, kernel.WholeLanes(k))
}

// nearest returns the centre nearest to rows[i], and leaves the distances to
// all of them in m.distances.
func (m *kmeans) nearest(i int) int {
	m.panels.distances(m.distances, &m.rounded[i])
	return argMin(m.distances, m.positions)
}

// round gives each row to its nearest centre, and moves the centres to suit.
func (m *kmeans) round() {
	m.beginRound()
	for i, row := range m.rows {
		c := m.nearest(i)
		m.members[c] = append(m.members[c], row)
	}
	m.recentre()
}

func (m *kmeans) recentre() {
	for c, rows := range m.members {
		if len(rows) > 0 {
			m.points.mean(m.centres.row(c), rows)
		}
	}
}
