package ivf

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// RowsPerCell is the cell size at which searches cost least: at ten million rows
// half or twice as many cost about the same, and half takes 4% more memory.
const RowsPerCell = 256

const (
	coldRounds = 10
	warmRounds = 6
	// settleRounds come last, and neither split nor dissolve clusters.
	settleRounds = 3
	// flatCells is the most cells made by one k-means, whose cost a row grows
	// with their number. More are made in two levels.
	flatCells = 1024
	// A cell is dissolved below 1/thinFactor of the mean size, and split above
	// fatFactor times it. Holding cells any closer to the mean would put rows
	// in cells that are not their nearest, where queries do not look first.
	thinFactor = 4
	fatFactor  = 3
)

// Options says how to Partition.
type Options struct {
	Metric      vector.Metric
	RowsPerCell int // the mean to aim for; 0 means RowsPerCell
	Seed        uint64
	Warm        []float32 // centroids of an earlier partition of much the same rows, or nil
}

// Partition clusters original vectors, which lie end to end, into cells of
// similar size, none empty. It returns the cells' centroids and each row's cell.
// The same arguments give the same answer on the same kind of processor.
func Partition(vectors []float32, dim int, o Options) (centroids []float32, cells []uint32) {
	if len(vectors) == 0 {
		return nil, nil
	}
	p := partitioner{size: cmp.Or(o.RowsPerCell, RowsPerCell), random: rand.New(rand.NewPCG(o.Seed, 0))}
	if p.points = padded(vectors, dim); o.Metric == vector.Cosine {
		p.points.data = slices.Clone(p.points.data)
		for i := range p.points.len() {
			vector.Normalize(p.points.row(i), p.points.row(i))
		}
	}
	rows := sequence(p.points.len())
	var clusters [][]int32
	if p.cellsFor(rows) <= flatCells {
		clusters = p.lloyd(rows, p.cellsFor(rows), padded(o.Warm, dim))
	} else {
		clusters = p.twoLevels(rows)
	}
	clusters = p.splitFat(nil, clusters)

	means := newMatrix(p.points.width, len(clusters))
	for c, members := range clusters {
		p.points.mean(means.row(c), members)
	}
	centroids, cells = make([]float32, 0, len(clusters)*dim), make([]uint32, len(rows))
	for c, members := range p.moveToNearest(clusters, means) {
		for _, row := range members {
			cells[row] = uint32(len(centroids) / dim)
		}
		if len(members) > 0 {
			centroids = append(centroids, means.row(c)[:dim]...)
		}
	}
	return centroids, cells
}

// moveToNearest returns the clusters once each row has gone to its nearest centroid. The rounds
// of k-means compare a row only with the centroids around its own, and a fat cluster is split
// with no regard for the rest. Either can leave a row far from where searches will look for it.
func (p *partitioner) moveToNearest(clusters [][]int32, means matrix) [][]int32 {
	middle := make([]float32, p.points.width)
	vector.Middle(middle, p.points.len(), p.points.row)
	rounded := roundedCentroids{means: means}
	rounded.setOrigin(middle)
	moved := make([][]int32, len(clusters))
	for c, members := range clusters {
		isOrigin := false
		for _, row := range members {
			point := p.points.row(int(row))
			to, least := c, kernel.SquaredL2(point, means.row(c))
			if least > 0 {
				candidates := rounded.within(point, least)
				if len(candidates) > manyCandidates && !isOrigin {
					// Near-duplicates can be told apart only from an origin among them.
					rounded.setOrigin(means.row(c))
					candidates, isOrigin = rounded.within(point, least), true
				}
				for _, other := range candidates {
					if square := kernel.SquaredL2(point, means.row(int(other))); square < least {
						to, least = int(other), square
					}
				}
			}
			moved[to] = append(moved[to], row)
		}
	}
	return moved
}

// manyCandidates is the number of centroids that are too many to measure for each row of a cluster.
const manyCandidates = 64

// roundedCentroids says, from distances between rounded points, which centroids are worth measuring.
type roundedCentroids struct {
	means      matrix
	origin     []float32
	int8Blocks int8Blocks
	scratch    offset
	distances  []float32
	positions  []uint32
}

func (r *roundedCentroids) setOrigin(origin []float32) {
	k := r.means.len()
	r.origin = origin
	r.int8Blocks.reset(r.means.width, k)
	for c := range k {
		r.int8Blocks.set(c, r.means.row(c), origin, &r.scratch)
	}
	r.distances, r.positions = vector.Resize(r.distances, kernel.WholeLanes(k)), vector.Resize(r.positions, kernel.WholeLanes(k))
}

// within returns the centroids that may be within a squared distance of a point. The next call overwrites them.
func (r *roundedCentroids) within(point []float32, square float32) []uint32 {
	r.scratch.encode(point, r.origin, kernel.QueryPeak)
	r.int8Blocks.distances(r.distances, &r.scratch)
	// Rounding has moved the point by about noise, and a centroid near it by no more.
	noise := r.scratch.Step * root(float32(r.means.width)/12)
	reach := root(square) + 2*noise
	return r.positions[:kernel.Below(r.positions, r.distances, reach*reach)]
}

type partitioner struct {
	points matrix
	size   int
	random *rand.Rand
}

func (p *partitioner) cellsFor(rows []int32) int { return (len(rows) + p.size - 1) / p.size }

// lloyd returns about k clusters of rows, none empty.
func (p *partitioner) lloyd(rows []int32, k int, warm matrix) [][]int32 {
	if k == 1 {
		return [][]int32{rows}
	}
	m, rounds := newKMeans(p.points, rows), coldRounds
	if old := warm.len(); 8*old >= k && old <= 2*k { // Each of the first three rounds may double them.
		m.centroids, rounds = matrix{warm.width, slices.Clone(warm.data)}, warmRounds
	} else {
		m.seed(k, p.random)
	}
	for round := range rounds {
		m.round()
		if round < rounds-settleRounds {
			p.rebalance(m, k)
		}
	}
	return m.clusters()
}

// rebalance leaves k centroids or a few less, by dropping those of the smallest
// clusters and doubling those of the largest.
func (p *partitioner) rebalance(m *kmeans, k int) {
	bySize := sequence(len(m.members))
	slices.SortStableFunc(bySize, func(a, b int32) int { return len(m.members[b]) - len(m.members[a]) })
	size := func(rank int) int { return len(m.members[bySize[rank]]) }
	kept := min(k, len(bySize))
	// A cluster also gives way when another's halves would each be well larger.
	for kept > 1 && (size(kept-1)*thinFactor*k < len(m.rows) || k-kept < kept && size(k-kept) > 4*size(kept-1)) {
		kept--
	}
	next := matrix{width: m.centroids.width}
	var members [][]int32
	for rank, c := range bySize {
		switch {
		case rank >= kept:
			m.unassigned = append(m.unassigned, m.members[c]...)
		case rank >= k-kept || size(rank) < 2:
			next.data, members = append(next.data, m.centroids.row(int(c))...), append(members, m.members[c])
		default:
			for _, half := range m.halve(m.members[c], p.random) {
				next.data, members = m.appendMean(next.data, half), append(members, half)
			}
		}
	}
	m.centroids, m.members = next, members
}

// cutAlongLine divides rows into equal parts along a line through two of them. Unlike
// k-means it cannot fail, even if the rows are all the same.
func (p *partitioner) cutAlongLine(rows []int32, parts int) [][]int32 {
	a, b := p.points.row(int(rows[p.random.IntN(len(rows))])), p.points.row(int(rows[p.random.IntN(len(rows))]))
	return cut(rows, parts, func(row int32) float32 {
		x := p.points.row(int(row))
		return kernel.SquaredL2(x, a) - kernel.SquaredL2(x, b)
	})
}

// cut divides rows into equal parts, in order of their positions on some line.
func cut(rows []int32, parts int, position func(row int32) float32) [][]int32 {
	keys := make([]uint64, len(rows))
	for i, row := range rows {
		keys[i] = kernel.SortKey(position(row), uint32(row))
	}
	slices.Sort(keys)
	regions := make([][]int32, parts)
	for i, key := range keys {
		part := i * parts / len(keys)
		regions[part] = append(regions[part], int32(key))
	}
	return regions
}

// splitFat appends clusters to done, splitting those that are too large. Each
// split rounds its rows afresh, and so sees detail that its parent could not.
func (p *partitioner) splitFat(done, clusters [][]int32) [][]int32 {
	for _, rows := range clusters {
		if len(rows) <= fatFactor*p.size {
			done = append(done, rows)
			continue
		}
		if copies, others := p.majority(rows); len(copies) > len(others) {
			// Such rows get cells of their own, whose centroids are all exactly their vector. If other rows
			// pulled those centroids apart, moveToNearest would gather every copy in the nearest cell.
			done = append(done, cut(copies, (p.cellsFor(copies)+1)/2, func(int32) float32 { return 0 })...)
			if len(others) > 0 {
				done = p.splitFat(done, [][]int32{others})
			}
			continue
		}
		parts := p.lloyd(rows, min(p.cellsFor(rows), flatCells), matrix{width: p.points.width})
		if slices.ContainsFunc(parts, func(part []int32) bool { return len(part) > len(rows)*9/10 }) {
			parts = p.cutAlongLine(rows, (p.cellsFor(rows)+1)/2)
		}
		done = p.splitFat(done, parts)
	}
	return done
}

// majority separates the copies of one vector from the other rows. If more than half of
// the rows have the same vector, it is that one (by the Boyer-Moore majority vote).
func (p *partitioner) majority(rows []int32) (copies, others []int32) {
	var candidate []float32
	votes := 0
	for _, row := range rows {
		switch point := p.points.row(int(row)); {
		case votes == 0:
			candidate, votes = point, 1
		case slices.Equal(point, candidate):
			votes++
		default:
			votes--
		}
	}
	for _, row := range rows {
		if slices.Equal(p.points.row(int(row)), candidate) {
			copies = append(copies, row)
		} else {
			others = append(others, row)
		}
	}
	return copies, others
}

// twoLevels clusters rows coarsely and then each coarse cluster finely. Many a
// row's nearest cell is then across a border, so a last round moves it there.
func (p *partitioner) twoLevels(rows []int32) [][]int32 {
	const cellsPerRegion = flatCells / 8
	var regions []*RegionCentroids
	var firstCell []int
	var moving []int32
	var repeats [][]int32
	total := 0
	for _, coarse := range p.lloyd(rows, p.cellsFor(rows)/cellsPerRegion, matrix{width: p.points.width}) {
		centroids, centroid := matrix{width: p.points.width}, make([]float32, p.points.width)
		for _, members := range p.splitFat(nil, [][]int32{coarse}) {
			p.points.mean(centroid, members)
			// A lookup scores every centroid that ties for the nearest. So of the cells that
			// hold the copies of one vector, all but the first stay out of the last round.
			if n := centroids.len(); n > 0 && slices.Equal(centroid, centroids.row(n-1)) {
				repeats = append(repeats, members)
				continue
			}
			centroids.data, moving = append(centroids.data, centroid...), append(moving, members...)
		}
		regions, firstCell = append(regions, NewRegionCentroids(centroids.width, centroids.data)), append(firstCell, total)
		total += centroids.len()
	}
	slices.Sort(moving)
	table, clusters := NewTable(vector.L2, regions), make([][]int32, total)
	for _, row := range moving {
		nearest := table.Nearest(p.points.row(int(row)))
		c := firstCell[nearest.Region] + int(nearest.Cell)
		clusters[c] = append(clusters[c], row)
	}
	return append(slices.DeleteFunc(clusters, func(c []int32) bool { return len(c) == 0 }), repeats...)
}
