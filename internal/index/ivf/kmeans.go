package ivf

import (
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// nearbyCentroids is about how many centroids a row is compared with once it has a cluster:
// those nearest to its cluster's own. See journal/handoff/cheaper-compaction.md.
const nearbyCentroids = 48

// kmeans is the state of Lloyd's algorithm over some rows of a matrix. Rows are
// rounded to bytes once, so that each round costs a quarter of what it would
// in float32. The centroids are means of the rounded rows, whose errors mostly cancel.
type kmeans struct {
	points matrix
	rows   []int32
	origin []float32
	codes  []int8        // of each of rows, end to end
	scales []kernel.Code // of each of rows

	centroids matrix
	// members and unassigned hold positions in rows. Between rounds each is in exactly one list.
	members    [][]int32 // of each centroid
	unassigned []int32

	spare              [][]int32 // the members of the round before, whose memory the next reuses
	sums               matrix    // of the members of each centroid, as offsets from origin
	int8Blocks, nearby int8Blocks
	distances          []float32
	positions          []uint32
	scratch            offset
}

func newKMeans(points matrix, rows []int32) *kmeans {
	m := &kmeans{
		points: points, rows: rows, origin: make([]float32, points.width), unassigned: sequence(len(rows)),
		codes: make([]int8, len(rows)*points.width), scales: make([]kernel.Code, len(rows)),
	}
	vector.Middle(m.origin, len(rows), func(i int) []float32 { return m.point(int32(i)) })
	exact := make([]float32, points.width)
	for i := range int32(len(rows)) {
		kernel.AddScaled(exact, m.point(i), m.origin, -1)
		m.scales[i] = kernel.Encode(m.code(i), exact, kernel.QueryPeak)
	}
	return m
}

func (m *kmeans) point(i int32) []float32 { return m.points.row(int(m.rows[i])) }

func (m *kmeans) code(i int32) []int8 { return m.codes[int(i)*m.points.width:][:m.points.width] }

// seed starts from k rows, one drawn from each kth of the list.
func (m *kmeans) seed(k int, random *rand.Rand) {
	m.centroids = newMatrix(m.points.width, k)
	for c := range k {
		first, end := c*len(m.rows)/k, (c+1)*len(m.rows)/k
		copy(m.centroids.row(c), m.point(int32(first+random.IntN(end-first))))
	}
}

// beginRound prepares to measure against the centroids as they now are.
func (m *kmeans) beginRound() {
	k := m.centroids.len()
	m.int8Blocks.reset(m.points.width, k)
	for c := range k {
		m.int8Blocks.set(c, m.centroids.row(c), m.origin, &m.scratch)
	}
	m.members = append(m.members, make([][]int32, k-len(m.members))...)
	m.distances, m.positions = vector.Resize(m.distances, kernel.WholeLanes(k)), vector.Resize(m.positions, kernel.WholeLanes(k))
}

// nearest returns the centroid nearest to rows[i], and leaves the distances to
// all of them in m.distances.
func (m *kmeans) nearest(i int32) int {
	m.int8Blocks.distances(m.distances, &offset{Code: m.scales[i], code: m.code(i)})
	return argMin(m.distances, m.positions)
}

// round gives each row to its nearest centroid, and moves each centroid to the mean of its rows.
func (m *kmeans) round() {
	m.beginRound()
	before := m.members
	m.members, m.spare = vector.Resize(m.spare, len(before)), before
	for c := range m.members {
		m.members[c] = slices.Grow(m.members[c][:0], len(before[c]))
	}
	m.sums = matrix{m.points.width, vector.Resize(m.sums.data, len(m.centroids.data))}
	clear(m.sums.data)
	for c, members := range before {
		m.reassign(c, members)
	}
	for _, i := range m.unassigned {
		m.assign(i, m.nearest(i))
	}
	m.unassigned = nil
	for c, members := range m.members {
		if len(members) > 0 {
			kernel.AddScaled(m.centroids.row(c), m.origin, m.sums.row(c), 1/float32(len(members)))
		}
	}
}

func (m *kmeans) assign(i int32, c int) {
	m.members[c] = append(m.members[c], i)
	kernel.AddCode(m.sums.row(c), m.code(i), m.scales[i].Step)
}

// rowsAhead is how many rows the prefetches run ahead of the work.
const rowsAhead = 4

// reassign gives each of a cluster's former members to the nearest of the centroids around it.
func (m *kmeans) reassign(c int, members []int32) {
	if len(members) == 0 {
		return
	}
	m.scratch.encode(m.centroids.row(c), m.origin, kernel.QueryPeak)
	m.int8Blocks.distances(m.distances, &m.scratch)
	m.distances[c] = infinity
	const slack = kernel.Lanes / 4
	others := kernel.Below(m.positions, m.distances, kernel.Cutoff(m.distances, nearbyCentroids-1-slack, slack))
	candidates := append([]uint32{uint32(c)}, m.positions[:others]...)
	m.nearby.gather(&m.int8Blocks, candidates)

	distances := m.distances[:kernel.WholeLanes(len(candidates))]
	var row offset
	for n, i := range members {
		if n+rowsAhead < len(members) {
			next := members[n+rowsAhead]
			kernel.Prefetch(m.code(next))
			kernel.Prefetch(m.scales[next:][:1])
		}
		row.Code, row.code = m.scales[i], m.code(i)
		m.nearby.distances(distances, &row)
		if kernel.Min(distances) < distances[0] {
			m.assign(i, int(candidates[argMin(distances, m.positions)]))
		} else {
			m.assign(i, c)
		}
	}
}

// halve divides a cluster of two rows or more along a line through two of them.
func (m *kmeans) halve(members []int32, random *rand.Rand) [][]int32 {
	direction := make([]float32, m.points.width)
	a, b := members[random.IntN(len(members))], members[random.IntN(len(members))]
	kernel.AddScaled(direction, m.point(a), m.point(b), -1)
	row := make([]float32, m.points.width)
	return cut(members, 2, func(i int32) float32 {
		clear(row)
		kernel.AddCode(row, m.code(i), m.scales[i].Step)
		return kernel.Dot(row, direction)
	})
}

// appendMean appends the mean of some rows, as they were rounded, to dst.
func (m *kmeans) appendMean(dst []float32, members []int32) []float32 {
	sum := make([]float32, m.points.width)
	for _, i := range members {
		kernel.AddCode(sum, m.code(i), m.scales[i].Step)
	}
	kernel.AddScaled(sum, m.origin, sum, 1/float32(len(members)))
	return append(dst, sum...)
}

// clusters returns the rows of points in each cluster that has any.
func (m *kmeans) clusters() (clusters [][]int32) {
	for _, members := range m.members {
		if len(members) == 0 {
			continue
		}
		rows := make([]int32, len(members))
		for n, i := range members {
			rows[n] = m.rows[i]
		}
		clusters = append(clusters, rows)
	}
	return clusters
}
