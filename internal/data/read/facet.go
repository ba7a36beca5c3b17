package read

import (
	"bytes"
	"math/bits"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// MaxBuckets is the most groups that facets may have. Every bucket travels, because the
	// largest buckets of each part do not give the largest of all.
	MaxBuckets = 16384
	// maxCollectedBytes bounds what one part copies out of its rows, as sort keys or as buckets.
	maxCollectedBytes = 32 << 20
	// These are about what each takes in memory, beside its text.
	bucketBytes, valueBytes, summaryBytes = 112, 48, 128
)

var (
	errTooManyBuckets = failure.TooLarge.Errorf("the rows fall into over %d groups; narrow the filter, or group by fewer fields", MaxBuckets)
	errValuesTooLong  = failure.TooLarge.Errorf("the values to order or group by take over %d MiB; ask for fewer rows, or use shorter fields", maxCollectedBytes>>20)
)

// Facets divides rows into buckets, and counts and summarises each.
type Facets struct {
	By []filter.Field // with none, all the rows are in one bucket
	Of []filter.Field // the fields to summarise
}

// Bucket describes the rows that have the same values.
type Bucket struct {
	Values    []schema.Value // of Facets.By
	Rows      int64
	Summaries []Summary // of Facets.Of
}

// Summary describes the values of one field, less the nulls.
type Summary struct {
	Count    int64
	Min, Max schema.Value
	// The integers' sum has 128 bits, so that it does not depend on their order.
	SumHigh  int64
	SumLow   uint64
	FloatSum float64
}

// add takes in another summary, and returns by how many bytes s has grown.
func (s *Summary) add(other *Summary) (grown int) {
	if other.Count == 0 {
		return 0
	}
	if s.Count == 0 || filter.CompareValues(other.Min, s.Min) < 0 {
		grown += len(other.Min.Bytes) - len(s.Min.Bytes)
		s.Min = other.Min
	}
	if s.Count == 0 || filter.CompareValues(other.Max, s.Max) > 0 {
		grown += len(other.Max.Bytes) - len(s.Max.Bytes)
		s.Max = other.Max
	}
	low, carry := bits.Add64(s.SumLow, other.SumLow, 0)
	s.SumHigh, s.SumLow = s.SumHigh+other.SumHigh+int64(carry), low
	s.FloatSum += other.FloatSum
	s.Count += other.Count
	return grown
}

// bucketSet collects buckets, whose values point into the rows. The zero value is empty.
type bucketSet struct {
	list     []Bucket
	position map[string]int // in list, by the encoding of the values
	bytes    int
	key      []byte         // scratch
	values   []schema.Value // scratch
}

// bucket returns the bucket for some values, which it makes if need be.
func (s *bucketSet) bucket(values []schema.Value, summaries int) *Bucket {
	s.key = s.key[:0]
	for _, v := range values {
		if v.Type == schema.JSON {
			s.key = filter.AppendCanonical(s.key, v.Bytes)
		} else {
			s.key = Direction{}.appendValue(s.key, v)
		}
	}
	i, known := s.position[string(s.key)]
	if !known {
		if s.position == nil {
			s.position = map[string]int{}
		}
		i = len(s.list)
		s.position[string(s.key)] = i
		s.list = append(s.list, Bucket{Values: append([]schema.Value(nil), values...), Summaries: make([]Summary, summaries)})
		s.bytes += len(s.key) + s.list[i].size()
	}
	return &s.list[i]
}

func (s *bucketSet) addRow(f *Facets, key schema.Key, attrs []byte) error {
	s.values = s.values[:0]
	for i := range f.By {
		s.values = append(s.values, f.By[i].Value(key, attrs))
	}
	b := s.bucket(s.values, len(f.Of))
	b.Rows++
	for i := range f.Of {
		if v := f.Of[i].Value(key, attrs); !v.Null() {
			s.bytes += b.Summaries[i].add(&Summary{Count: 1, Min: v, Max: v, SumHigh: v.Int >> 63, SumLow: uint64(v.Int), FloatSum: v.Float})
		}
	}
	switch {
	case len(s.list) > MaxBuckets:
		return errTooManyBuckets
	case s.bytes > maxCollectedBytes:
		return errValuesTooLong
	}
	return nil
}

// mergeBuckets adds up the parts' buckets of equal values. It stops once it has too many, which Table.Rows refuses.
func mergeBuckets(parts []Result) []Bucket {
	var all bucketSet
	for _, part := range parts {
		for _, from := range part.Buckets {
			b := all.bucket(from.Values, len(from.Summaries))
			b.Rows += from.Rows
			for i := range b.Summaries {
				b.Summaries[i].add(&from.Summaries[i])
			}
			if len(all.list) > MaxBuckets {
				return all.list
			}
		}
	}
	return all.list
}

func (b *Bucket) size() int {
	size := bucketBytes
	for _, v := range b.Values {
		size += valueBytes + len(v.Bytes)
	}
	for i := range b.Summaries {
		size += summaryBytes + len(b.Summaries[i].Min.Bytes) + len(b.Summaries[i].Max.Bytes)
	}
	return size
}

func (f *Facets) encode(w *codec.Writer) {
	for _, fields := range [][]filter.Field{f.By, f.Of} {
		w.Count(len(fields))
		for i := range fields {
			fields[i].Encode(w)
		}
	}
}

func decodeFacets(r *codec.Reader) *Facets {
	fields := func() (list []filter.Field) {
		for range r.Count(4) {
			list = append(list, filter.DecodeField(r))
		}
		return list
	}
	return &Facets{By: fields(), Of: fields()}
}

func (b *Bucket) encode(w *codec.Writer) {
	w.Count(len(b.Values))
	for _, v := range b.Values {
		v.Encode(w)
	}
	w.Int(b.Rows)
	w.Count(len(b.Summaries))
	for i := range b.Summaries {
		s := &b.Summaries[i]
		w.Int(s.Count)
		s.Min.Encode(w)
		s.Max.Encode(w)
		w.Int(s.SumHigh)
		w.Uint(s.SumLow)
		w.Float64(s.FloatSum)
	}
}

func decodeBucket(r *codec.Reader) (b Bucket) {
	value := func() (v schema.Value) {
		v.Decode(r)
		v.Bytes = bytes.Clone(v.Bytes)
		return v
	}
	for range r.Count(1) {
		b.Values = append(b.Values, value())
	}
	b.Rows = r.Int()
	for range r.Count(13) {
		b.Summaries = append(b.Summaries, Summary{Count: r.Int(), Min: value(), Max: value(), SumHigh: r.Int(), SumLow: r.Uint(), FloatSum: r.Float64()})
	}
	return b
}
