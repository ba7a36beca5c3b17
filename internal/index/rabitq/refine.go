package rabitq

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Refinement is what a row keeps on disk in place of its raw vector. It brings the row's
// residual to two bytes a dimension, which scores it to 1% unless the query is nearer to it than
// about 0.003 of the residual's length. A hash covers the common case of a query that equals the row.
//
// The high byte is the SQ8 code, so a narrow row's refinement holds only the low byte. A wide
// row has no SQ8 code in memory, and its refinement holds both.
//
// It is a slice of float32 only so that its header is aligned.
type Refinement []float32

// refinementHeader precedes the low bytes, and for a wide row the high step and the high bytes.
type refinementHeader struct {
	hash        vector.Digest
	fingerprint vector.Fingerprint
	cell        uint32
	step        float32 // of the low bytes
	codes       uint32  // the checksum of the row's codes in memory; see Index.Verify
}

const headerFloats = int(unsafe.Sizeof(refinementHeader{})) / 4

// RefinementLen returns the length of a Refinement of a vector of that dimension.
func RefinementLen(dim int) int { return newLayout(dim).refinementLen() }

func (l layout) refinementLen() int {
	if l.wide {
		return headerFloats + 1 + l.width/2
	}
	return headerFloats + l.width/4
}

func (r Refinement) header() *refinementHeader { return (*refinementHeader)(unsafe.Pointer(&r[0])) }

// Hash returns the vector.Hash of the row's raw vector.
func (r Refinement) Hash() vector.Digest { return r.header().hash }

// Fingerprint returns the fingerprint of the row's raw vector.
func (r Refinement) Fingerprint() vector.Fingerprint { return r.header().fingerprint }

func (r Refinement) low(width int) []int8 { return int8s(r[headerFloats:][:width/4]) }

func (r Refinement) high(width int) (step *float32, code []int8) {
	rest := r[headerFloats+width/4:]
	return &rest[0], int8s(rest[1:][:width/4])
}

func int8s(v []float32) []int8 { return unsafe.Slice((*int8)(unsafe.Pointer(&v[0])), 4*len(v)) }

// Refine fills dst with the refinement of a vector that Add will be given for the same cell.
// Like Add, it is for the index's one writer.
func (x *Index) Refine(dst Refinement, cell int, vec []float32) {
	codes := x.checksumCodes(cell, x.setResidual(cell, vec))
	x.expanded = vector.Resize(x.expanded, x.width)
	step := kernel.Encode(x.expanded, x.residual, kernel.BytePeak).Step
	if x.wide {
		highStep, high := dst.high(x.width)
		*highStep = step
		copy(high, x.expanded)
	}
	kernel.AddCode(x.residual, x.expanded, -step)
	*dst.header() = refinementHeader{
		hash: vector.Hash(vec), fingerprint: vector.FingerprintOf(vec), cell: uint32(cell), codes: codes,
		step: kernel.Encode(dst.low(x.width), x.residual, kernel.BytePeak).Step,
	}
}

// recordOf returns the record of a row that is in a cell. A cell's rows were added in rising order.
func (x *Index) recordOf(cell int, row uint32) *record {
	rows := x.Rows(cell)
	runs := x.cells[cell].runs()
	place := sort.Search(rows, func(n int) bool { return x.recordIn(runs, n).row >= row })
	if place == rows || x.recordIn(runs, place).row != row {
		panic("rabitq: a refinement names a cell that does not hold its row")
	}
	return x.recordIn(runs, place)
}

// refine gives a candidate its distance by its refinement. If that leaves the candidate
// unsettled, only the raw vector can settle it.
func (s *Searcher) refine(c *candidate, r Refinement) {
	source, header := int(c.source), r.header()
	x, query := s.sources[source].index, s.queryIn(source)
	p := probe{source: source, cell: &x.cells[header.cell], centroid: x.centroid(int(header.cell))}
	s.useStoredCentroid(&p) // The scan has just brought it into the cache.
	var step float32
	var high []int8
	if s.wide {
		stored, code := r.high(s.width)
		step, high = *stored, code
	} else {
		sq8 := x.recordOf(int(header.cell), c.row)
		step, high = sq8.step, x.code(sq8)
	}
	low, deviation := r.low(s.width), header.step*s.rounding+s.noise(&p)
	if s.metric == vector.IP {
		c.distance = -kernel.Dot(query, p.centroid) - step*kernel.CodeDot(query, high) - header.step*kernel.CodeDot(query, low)
		c.sigma = s.length * (deviation + roundoff*step*kernel.BytePeak)
	} else {
		kernel.AddScaled(s.scratch, query, p.centroid, -1)
		// CodeL2 subtracts the high bytes, so the low bytes are taken from the query first.
		kernel.AddCode(s.scratch, low, -header.step)
		s.zeros = vector.Resize(s.zeros, s.width)
		c.distance = kernel.CodeL2(s.scratch, s.zeros, high, step)
		c.sigma = 2*sqrt(c.distance)*deviation + roundoff*c.distance + float32(s.width)*deviation*deviation
	}
	c.distance, c.sigma = finite(c.distance, c.sigma)
	switch {
	case s.accurate(*c):
		c.refined = header.hash[0] | 1
	case r.Hash() == s.queryHash():
		s.makeExact(c, s.query)
	}
}

func (s *Searcher) queryHash() vector.Digest {
	if s.hash == (vector.Digest{}) {
		s.hash = vector.Hash(s.query)
	}
	return s.hash
}

func (s *Searcher) queryFingerprint() vector.Fingerprint {
	if s.fingerprint == 0 {
		s.fingerprint = vector.FingerprintOf(s.query)
	}
	return s.fingerprint
}

// AddRefined adds one row of a source to the search, given its refinement. It is for a caller that
// has found its rows without the codes, such as by their keys.
func (s *Searcher) AddRefined(source int, row uint32, r Refinement) {
	s.rotateQuery()
	c, x := candidate{source: int32(source), row: row}, s.sources[source].index
	if s.metric == vector.Cosine && (s.length == 0 || x.recordOf(int(r.header().cell), row).step == noDirection) {
		c.distance = rightAngle
	} else {
		s.refine(&c, r)
	}
	if s.best.wants(c) {
		s.best.add(c)
	}
}

// leastCrowd is the fewest results that can show a crowd. Two or three may lie together by chance.
const leastCrowd = 4

// doubtCrowded moves refined candidates from the top-k heap to s.doubtful if they lie too close
// together for their refinements to rank them. The test is that of closeCall. Exact duplicates
// are no crowd, since their keys order them.
func (s *Searcher) doubtCrowded() {
	if !slices.ContainsFunc(s.best.candidates, func(c candidate) bool { return c.refined != 0 }) {
		return
	}
	top := s.best.top()
	if len(top) < leastCrowd {
		return
	}
	first, last := top[(len(top)-1)/3].distance, top[len(top)-1].distance
	crowded := func(c candidate) bool {
		return c.refined != 0 && c.sigma > crowdedSigmas*(last-first) && c.distance+rankSigmas*c.sigma >= first
	}
	all := s.best.candidates
	one := slices.IndexFunc(all, crowded)
	if one < 0 || !slices.ContainsFunc(all, func(c candidate) bool { return c.refined != all[one].refined && c.distance >= first }) {
		return
	}
	for _, c := range s.best.drain() {
		if crowded(c) {
			s.doubtful = append(s.doubtful, c)
		} else {
			s.best.add(c)
		}
	}
}

// settleFromRaw reads the raw vectors of the candidates that their refinements left in doubt.
// They are announced first, because each may take a request to the object store.
func (s *Searcher) settleFromRaw(read ReadRaw) error {
	s.doubtCrowded()
	// A row that equals the query has been settled by its hash, so the usual limit applies to these.
	if most := s.best.k + maxTies; len(s.doubtful) > most {
		slices.SortFunc(s.doubtful, func(a, b candidate) int { return cmp.Compare(a.distance, b.distance) })
		s.doubtful = s.doubtful[:most]
	}
	for _, c := range s.doubtful {
		if s.mayPlace(c) {
			s.Stored.ExpectRaw(int(c.source), c.row)
		}
	}
	for _, c := range s.doubtful {
		if !s.mayPlace(c) {
			continue
		}
		if err := s.readExact(&c, read); err != nil {
			return err
		}
		s.best.add(c)
	}
	return nil
}
