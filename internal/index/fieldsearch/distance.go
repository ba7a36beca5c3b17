package fieldsearch

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// distance scores one row from its attributes. A null has no score, and nor has a row that shares no term with the query.
func (s *Search) distance(attrs []byte) (distance float32, scored bool) {
	f := s.request.Field
	if f.HasPostings() {
		found, length := s.termsOf(attrs)
		score := 0.0
		for _, t := range found {
			score += s.query.Weights[t.term] * s.query.Impact(t.weight, float32(length))
		}
		return -float32(score), float32(score) > 0
	}
	packed := schema.Attr(attrs, f.Attr).Bytes
	s.meter.SpendOnRows(len(packed) / 4)
	if f.Scoring != read.DenseMetric {
		return bitDistance(f.Scoring, f.Value.Bytes, packed)
	}
	if len(packed) != len(s.floats)*f.Precision.Size() {
		return 0, false
	}
	f.Precision.Unpack(s.floats, packed)
	return s.request.Metric.Distance(s.request.Vector, s.floats), true
}

func bitDistance(scoring read.Scoring, a, b []byte) (distance float32, scored bool) {
	if len(a) != len(b) {
		return 0, false
	}
	var differing, either int
	for ; len(a) >= 8; a, b = a[8:], b[8:] {
		x, y := binary.LittleEndian.Uint64(a), binary.LittleEndian.Uint64(b)
		differing, either = differing+bits.OnesCount64(x^y), either+bits.OnesCount64(x|y)
	}
	for i := range a {
		differing, either = differing+bits.OnesCount8(a[i]^b[i]), either+bits.OnesCount8(a[i]|b[i])
	}
	if scoring == read.Hamming {
		return float32(differing), true
	}
	return float32(differing) / float32(max(either, 1)), true
}

// termWeight is the weight that one of the query's terms has in a row.
type termWeight struct {
	term   int
	weight float32
}

// termsOf returns those of the query's terms that a row has, in the query's order, and the row's length in tokens.
// The list is valid until the next call.
func (s *Search) termsOf(attrs []byte) (found []termWeight, length int) {
	if s.placeOf == nil {
		s.placeOf = make(map[postings.Term]int, len(s.query.Terms))
		for i, t := range s.query.Terms {
			s.placeOf[t] = i
		}
	}
	s.found = s.found[:0]
	size := s.reader.Read(attrs, func(t postings.Term, weight float32) {
		length++
		if i, wanted := s.placeOf[t]; wanted {
			s.found = append(s.found, termWeight{i, weight})
		}
	})
	s.meter.SpendOnRows(termByteWork * size)
	slices.SortFunc(s.found, func(a, b termWeight) int { return a.term - b.term })
	found = s.found[:0]
	for _, t := range s.found {
		if last := len(found) - 1; last >= 0 && found[last].term == t.term {
			found[last].weight += t.weight
		} else {
			found = append(found, t)
		}
	}
	return found, length
}
