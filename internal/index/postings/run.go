package postings

import (
	"math"
	"math/bits"
	"slices"
)

// run has the postings of some consecutive rows. It holds no pointers but its slices, so the garbage collector does not scan it.
type run struct {
	first   int
	lengths []float32 // how many tokens each row has

	entries []entry // by rising term, and then one whose start is where the last postings end

	rows     []uint16 // counted from first, and rising within a term
	payloads []payload
	text     bool // which says what a payload is

	// These are set by summarise.
	buckets       []uint32 // where each bucket begins in entries, and then where the last ends
	blocks        []block  // one for each blockPostings postings
	texts, tokens int64    // how many lengths are not zero, and their sum
}

// entry is a term of a run. It bounds the term's postings, so that a search can pass over the run without reading them.
type entry struct {
	term  Term
	start uint32 // where its postings begin in rows and payloads
	// These are a block's bounds, each rounded outward to the upper half of its bits. Their order is that of the floats.
	maxWeight, minLengthPerWeight uint16
}

func (e *entry) setBounds(b block) {
	e.maxWeight = uint16((math.Float32bits(b.maxWeight) + 0xffff) >> 16)
	e.minLengthPerWeight = uint16(math.Float32bits(b.minLengthPerWeight) >> 16)
}

func (e *entry) bounds() block {
	maxWeight := min(math.Float32frombits(uint32(e.maxWeight)<<16), math.MaxFloat32)
	return block{maxWeight, math.Float32frombits(uint32(e.minLengthPerWeight) << 16)}
}

// payload is what a posting holds beside its row. For a sparse vector it is the bits of the element. For a text it is the
// term's frequency above the text's length, which spares a search a cache miss. No text has 2¹⁶ tokens.
type payload uint32

func (r *run) pack(weight, length float32) payload {
	if r.text {
		return payload(weight)<<16 | payload(length)
	}
	return payload(math.Float32bits(weight))
}

// unpack returns a posting's weight and, for a text, its row's length.
func (r *run) unpack(posting int) (weight, length float32) {
	p := r.payloads[posting]
	if r.text {
		return float32(int32(p >> 16)), float32(int32(p & 0xffff))
	}
	return math.Float32frombits(uint32(p)), 1
}

// blockPostings is how many postings share one bound on their scores. A block may span several rare terms.
const blockPostings = 64

// block bounds the scores of some postings, whatever the statistics. BM25 rises with
// a term's frequency, and falls with the text's length divided by that frequency.
type block struct{ maxWeight, minLengthPerWeight float32 }

func (r *run) end() int  { return r.first + len(r.lengths) }
func (r *run) size() int { return len(r.rows) + len(r.lengths) }

// termsPerBucket keeps a bucket within a cache line or two. Terms are spread evenly, so a bucket is an equal range of them.
const termsPerBucket = 4

func (r *run) bucket(t Term) int {
	bucket, _ := bits.Mul64(uint64(t), uint64(len(r.buckets)-1))
	return int(bucket)
}

// find returns where a term's postings begin and end, and their bounds.
func (r *run) find(t Term) (start, end int, bounds block) {
	bucket := r.bucket(t)
	for i := r.buckets[bucket]; i < r.buckets[bucket+1]; i++ {
		if e := &r.entries[i]; e.term == t {
			return int(e.start), int(r.entries[i+1].start), e.bounds()
		}
	}
	return 0, 0, block{}
}

func (r *run) terms() int { return len(r.entries) - 1 }

// boundsOf returns those of some postings.
func (r *run) boundsOf(start, end int) block {
	b := block{minLengthPerWeight: math.MaxFloat32}
	for posting := start; posting < end; posting++ {
		weight, length := r.unpack(posting)
		if weight > b.maxWeight {
			b.maxWeight = weight
		}
		if ratio := length / weight; ratio < b.minLengthPerWeight {
			b.minLengthPerWeight = ratio
		}
	}
	return b
}

const (
	// buildBytes is how much of the field one new run covers, and rowBytes is what a row counts for beside that.
	buildBytes = 64 << 10
	rowBytes   = 8
)

// buildRun indexes some of the rows from first up to end.
func buildRun(reader TermReader, first, end int, attrs func(row int) []byte) *run {
	type posting struct {
		list   int32
		row    uint16
		weight float32
	}
	type list struct{ size, last int32 } // last is its latest posting
	var postings []posting
	var lists []list
	var terms []Term
	listOf, r := map[Term]int32{}, &run{first: first, text: reader.analyzer != nil}
	for read := 0; r.end() < end && read < buildBytes; read += rowBytes {
		row, length := uint16(len(r.lengths)), float32(0)
		read += reader.Read(attrs(r.end()), func(t Term, weight float32) {
			length++
			i, known := listOf[t]
			if !known {
				i = int32(len(lists))
				listOf[t], lists, terms = i, append(lists, list{}), append(terms, t)
			} else if last := &postings[lists[i].last]; last.row == row {
				last.weight += weight
				return
			}
			lists[i] = list{lists[i].size + 1, int32(len(postings))}
			postings = append(postings, posting{i, row, weight})
		})
		r.lengths = append(r.lengths, length)
	}

	// This is a counting sort by term, in which next has each list's next place.
	slices.Sort(terms)
	next := make([]uint32, len(lists))
	r.entries = make([]entry, len(lists)+1)
	for i, t := range terms {
		list, start := listOf[t], r.entries[i].start
		next[list], r.entries[i].term, r.entries[i+1].start = start, t, start+uint32(lists[list].size)
	}
	r.rows, r.payloads = make([]uint16, len(postings)), make([]payload, len(postings))
	for _, p := range postings {
		r.rows[next[p.list]], r.payloads[next[p.list]] = p.row, r.pack(p.weight, r.lengths[p.row])
		next[p.list]++
	}
	for i := range terms {
		r.entries[i].setBounds(r.boundsOf(int(r.entries[i].start), int(r.entries[i+1].start)))
	}
	return r
}

// mergeRuns joins a run and the one that follows it.
func mergeRuns(a, b *run) *run {
	postings := len(a.rows) + len(b.rows)
	r := &run{
		first: a.first, text: a.text, lengths: slices.Concat(a.lengths, b.lengths), entries: make([]entry, 0, a.terms()+b.terms()+1),
		rows: make([]uint16, 0, postings), payloads: make([]payload, 0, postings),
	}
	for i, j := 0, 0; i < a.terms() || j < b.terms(); {
		r.entries = append(r.entries, entry{term: min(a.termOrLast(i), b.termOrLast(j)), start: uint32(len(r.rows)), minLengthPerWeight: math.MaxUint16})
		i = r.appendList(a, i)
		j = r.appendList(b, j)
	}
	r.entries = append(r.entries, entry{start: uint32(len(r.rows))})
	return r
}

func (r *run) termOrLast(i int) Term {
	if i == r.terms() {
		return math.MaxUint64
	}
	return r.entries[i].term
}

// appendList copies list i of another run if that is of r's last term. It returns the first list of that run still to be copied.
func (r *run) appendList(from *run, i int) int {
	e, source := &r.entries[len(r.entries)-1], &from.entries[i]
	if i == from.terms() || source.term != e.term {
		return i
	}
	e.maxWeight, e.minLengthPerWeight = max(e.maxWeight, source.maxWeight), min(e.minLengthPerWeight, source.minLengthPerWeight)
	start, end, shift := source.start, from.entries[i+1].start, uint16(from.first-r.first)
	for _, row := range from.rows[start:end] {
		r.rows = append(r.rows, row+shift)
	}
	r.payloads = append(r.payloads, from.payloads[start:end]...)
	return i + 1
}

// summarise sets the buckets, the block maxima and the totals.
func (r *run) summarise() {
	r.buckets = make([]uint32, r.terms()/termsPerBucket+2)
	for _, e := range r.entries[:r.terms()] {
		r.buckets[r.bucket(e.term)+1]++
	}
	for i := 1; i < len(r.buckets); i++ {
		r.buckets[i] += r.buckets[i-1]
	}
	r.blocks = make([]block, (len(r.rows)+blockPostings-1)/blockPostings)
	for i := range r.blocks {
		r.blocks[i] = r.boundsOf(i*blockPostings, min((i+1)*blockPostings, len(r.rows)))
	}
	for _, length := range r.lengths {
		r.texts += min(int64(length), 1)
		r.tokens += int64(length)
	}
}
