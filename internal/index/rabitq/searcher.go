package rabitq

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Hit is a row that a search found.
type Hit struct {
	Source      int // which call to Scan found it, counting from 0 since Reset
	Row         uint32
	Distance    float32            // as Metric.Distance, to within 1%
	Error       float32            // bounds the error of Distance
	Fingerprint vector.Fingerprint // zero unless Searcher.Rows is set
	// CentroidDistance is the same distance to the centroid of the row's cell, and Residual is
	// the Euclidean distance between that centroid and the row.
	CentroidDistance, Residual float32
}

// ReadRaw fills dst with the raw vector of a row.
type ReadRaw func(source int, row uint32, dst []float32) error

// Stored is for rows whose raw vectors are far away, and that have a Refinement close at hand.
type Stored interface {
	// Refinement returns nil if the row's raw vector is as cheap to read. The result is valid until the next call.
	Refinement(source int, row uint32) (Refinement, error)
	// ExpectRaw is told of all the refined rows whose raw vectors may be read, before the first is.
	ExpectRaw(source int, row uint32)
}

// Work counts what a search has done.
type Work struct {
	Scanned  int // short codes
	Reranked int // SQ8 or extended codes
	Read     int // raw vectors or refinements
}

// Searcher finds the nearest rows in chosen cells of several indexes. The zero
// value is ready for Reset. It is for one goroutine, and allocates nothing once
// it has served a few searches.
type Searcher struct {
	// Expect, if set, is told of raw vectors that Finish is about to read one by one,
	// so that a disk can fetch them together.
	Expect func(source int, row uint32)
	// Stored, if set, is tried before any raw vector is read.
	Stored Stored
	// Rows, if set, lets a search break ties by key. Otherwise it breaks them in any way.
	Rows Rows

	layout
	metric      vector.Metric
	query       []float32          // as given
	hash        vector.Digest      // of query, or zero until it is needed
	fingerprint vector.Fingerprint // likewise
	placed      []float32
	length      float32 // of placed
	rounding    float32 // see roundingError
	work        Work

	probed, cells int // cells named, out of those that the sources have
	insisted      bool
	precise       bool
	guessed       bool // the ceiling is from SetGuessedDistance

	sources []source
	ready   int       // how many of them rotateQuery has seen
	common  rotated   // for the sources that have no origin of their own
	queries []float32 // the memory of the rotated queries
	codes   []int8    // and of their codes
	probes  []probe   // not yet scanned
	picked  []uint32  // the sets of places that they have picked
	scanner scanner
	best    topK

	listScan listScan

	prefetched int    // how many of the candidates being settled prefetchRaw has looked at
	expanded   []int8 // an extended code
	scratch    []float32
	zeros      []float32
	doubtful   []candidate // even after their refinements
	hits       []Hit
}

// source is one call to Scan.
type source struct {
	index  *Index
	accept func(row uint32) bool
	rotated
}

// rotated is the query in the coordinates of an index.
type rotated struct {
	query  []float32
	length float32
	// A wide query is also rounded, to step times code.
	step float32
	code []int8
}

// probe is a cell to scan.
type probe struct {
	source        int
	cell          *cell
	centroid      []float32
	rows          int // with runs, the cell as it stood when the scan was planned
	runs          []run
	picked        []uint32 // the set of the places to search; nil means all
	picks         int      // how many those are
	distance      float32  // from the query to the centroid
	distanceError float32  // the standard error of that, if the centroid was rounded
	local         bool     // as in cell, whose cache line may be gone when the scan comes to it; listBlocks sets it
	listed        bool     // the cell is not scanned, but has a row that a list led to; distance is not set
	noise         float32  // the error that float32 adds to an SQ8 code's, in the same units
}

// Reset begins a search for the k rows nearest to query.
func (s *Searcher) Reset(query []float32, metric vector.Metric, k int) {
	s.layout, s.metric, s.work = newLayout(len(query)), metric, Work{}
	s.query, s.rounding = append(s.query[:0], query...), roundingError(len(query))
	s.placed, s.scratch = vector.Resize(s.placed, s.width), vector.Resize(s.scratch, s.width)
	metric.Place(s.placed, query)
	s.length = sqrt(kernel.Dot(s.placed, s.placed))
	clear(s.sources)
	s.sources, s.ready, s.common, s.queries, s.probes = s.sources[:0], 0, rotated{}, s.queries[:0], s.probes[:0]
	s.probed, s.cells, s.insisted, s.precise, s.picked = 0, 0, false, false, s.picked[:0]
	s.codes, s.guessed = s.codes[:0], false
	s.listScan.reset()
	s.scanner.sharedFor = nil
	s.hash, s.fingerprint = vector.Digest{}, 0
	s.best.shrink()
	s.best.reset(k, infinity)
	s.best.rows, s.best.own = s.Rows, 0
	if metric == vector.IP {
		s.best.own = metric.Distance(query, query)
	}
}

// Scan adds cells of x to the search; name each cell once. Only rows that
// accept approves can be found, and nil approves all. The work is put off, so x
// must stay open and accept valid until Finish returns.
func (s *Searcher) Scan(x *Index, cells []uint32, accept func(row uint32) bool) {
	if x.width != s.width || x.metric != s.metric {
		panic(fmt.Sprintf("rabitq: a %v search of width %d met a %v index of width %d", s.metric, s.width, x.metric, x.width))
	}
	first := len(s.probes)
	s.probes = slices.Grow(s.probes, len(cells))[:first+len(cells)]
	clear(s.probes[first:])
	for i, c := range cells {
		p := &s.probes[first+i]
		p.source, p.cell, p.centroid = len(s.sources), &x.cells[c], x.centroid(int(c))
	}
	s.probed, s.cells = s.probed+len(cells), s.cells+len(x.cells)
	s.sources = append(s.sources, source{index: x, accept: accept})
}

// CountProbed says that the caller searches so many more cells by itself. See thorough.
func (s *Searcher) CountProbed(cells int) { s.probed += cells }

// SetMaxDistance lets the search leave out the rows that are farther than a distance. It must
// come before any scanning.
func (s *Searcher) SetMaxDistance(distance float32) {
	s.best.ceiling = justAbove(distance * s.stretch())
	s.best.limit = s.best.ceiling
}

// SetGuessedDistance is SetMaxDistance for a generous guess at the kth distance, of a search that may span many nodes.
// The guess has slack of its own, so less is allowed for the short codes' error. See journal/search/guessed-ceiling.md.
func (s *Searcher) SetGuessedDistance(distance float32) {
	s.SetMaxDistance(distance)
	s.guessed = true
}

// Insist makes the search as careful as one that probes every cell.
func (s *Searcher) Insist() { s.insisted = true }

// SetPrecise makes the search prune less by short codes, and score every row of its result
// from the raw vector.
func (s *Searcher) SetPrecise() { s.precise = true }

// Flush does the scanning that has been put off.
func (s *Searcher) Flush() {
	if s.best.k > 0 {
		for _, src := range s.sources {
			src.index.mustBeOpen()
		}
		s.rotateQuery()
		s.scanner.thorough = s.thorough()
		s.scanProbes()
		s.scanLists()
	}
	s.picked = s.picked[:0]
}

// rotateQuery catches up with the sources added since it was last called.
func (s *Searcher) rotateQuery() {
	for ; s.ready < len(s.sources); s.ready++ {
		src := &s.sources[s.ready]
		if src.index.origin != nil {
			src.rotated = s.rotateFor(src.index)
			continue
		}
		if s.common.query == nil {
			s.common = s.rotateFor(src.index)
		}
		src.rotated = s.common
	}
}

func (s *Searcher) rotateFor(x *Index) rotated {
	used := len(s.queries)
	s.queries = slices.Grow(s.queries, s.width)[:used+s.width]
	query := s.queries[used:]
	x.rotate(query, s.placed, s.scratch)
	r := rotated{query: query, length: sqrt(kernel.Dot(query, query))}
	if s.wide {
		s.codes = slices.Grow(s.codes, s.width)[:used+s.width]
		r.code = s.codes[used:]
		r.step = kernel.Encode(r.code, query, kernel.BytePeak).Step
	}
	return r
}

func (s *Searcher) queryIn(source int) []float32 { return s.sources[source].query }

// Finish returns the k nearest accepted rows, nearest first, or all of them if
// there are fewer. After those come any further copies of their vectors, whose estimates may differ,
// for the caller to score alike and choose among by key. It calls read for the rare rows whose codes are too inexact
// to score or rank, or with wide vectors for all that may be in the result. A caller
// who wants more may Scan further cells and Finish again. The result is valid
// until the next call of any method.
func (s *Searcher) Finish(read ReadRaw) ([]Hit, error) {
	s.Flush()
	if err := s.settle(read); err != nil {
		return nil, err
	}
	s.hits = s.hits[:0]
	for _, c := range s.best.top() {
		s.hits = append(s.hits, s.hit(c))
	}
	for _, c := range s.best.candidates[len(s.hits):] {
		if c.copy {
			s.hits = append(s.hits, s.hit(c))
		}
	}
	return s.hits, nil
}

func (s *Searcher) hit(c candidate) Hit {
	stretch := s.stretch()
	return Hit{
		Source: int(c.source), Row: c.row, Distance: c.distance / stretch, Error: scoreSigmas * c.sigma / stretch,
		Fingerprint: c.fingerprint, CentroidDistance: c.centroidDistance / stretch, Residual: c.residual,
	}
}

// thorough reports whether the search probes every cell, or so many that the
// caller must want a recall that more cells alone cannot give: the codes lose
// up to 0.7%. Such a search takes no chances on short codes, and settles every
// close call. An ordinary one probes about 100 cells, 4% of its indexes', and
// one for hundreds of rows probes hundreds.
func (s *Searcher) thorough() bool {
	return s.precise || s.insisted || s.probed == s.cells || s.probed > 300+2*s.best.k && 5*s.probed > s.cells
}

// Work returns the work done since Reset.
func (s *Searcher) Work() Work { return s.work }
