package read

import (
	"math"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Table says how to show the buckets of Facets, as a row for each.
type Table struct {
	Columns []Column
	// Order sorts the rows. Those that tie are in the order of their groups' values.
	Order []SortColumn
}

// Function is what a column shows of a bucket.
type Function uint8

// The functions. All from CountValues on pass over nulls, and the others of them are null if no value is left.
const (
	GroupValue Function = iota
	CountRows
	CountValues
	Min
	Max
	Sum
	Average
)

// Column is one figure of each bucket.
type Column struct {
	Function Function
	Field    int // a position in Facets.By for GroupValue, and otherwise in Facets.Of
}

// SortColumn is a column to sort by, which need not be shown.
type SortColumn struct {
	Column
	Direction
}

// Type returns the type of the column's values.
func (c Column) Type(f *Facets) schema.Type {
	switch {
	case c.Function == GroupValue:
		return f.By[c.Field].Type
	case c.Function == Min || c.Function == Max:
		return f.Of[c.Field].Type
	case c.Function == Average || c.Function == Sum && !f.Of[c.Field].Type.IsInteger():
		return schema.Double
	}
	return schema.Int64
}

var errSumOverflows = failure.Invalid.Errorf("a sum does not fit in 64 bits")

func (c Column) value(f *Facets, b *Bucket) (schema.Value, error) {
	switch c.Function {
	case GroupValue:
		return b.Values[c.Field], nil
	case CountRows:
		return schema.Value{Type: schema.Int64, Int: b.Rows}, nil
	}
	s := &b.Summaries[c.Field]
	sum, fits := s.FloatSum+float64(int64(s.SumLow)), s.SumHigh == int64(s.SumLow)>>63
	if !fits {
		sum = s.FloatSum + float64(s.SumHigh)*(1<<64) + float64(s.SumLow)
	}
	switch {
	case c.Function == CountValues:
		return schema.Value{Type: schema.Int64, Int: s.Count}, nil
	case c.Function == Min || s.Count == 0:
		return s.Min, nil
	case c.Function == Max:
		return s.Max, nil
	case s.Min.Type.Family() != schema.Double || s.Max.Type.Family() != schema.Double:
		return schema.Value{}, failure.Invalid.Errorf("a sum or an average needs numbers, and some row has another kind of value")
	case math.IsInf(sum, 0) || math.IsNaN(sum) || c.Function == Sum && !fits:
		return schema.Value{}, errSumOverflows
	case c.Function == Average:
		return schema.Value{Type: schema.Double, Float: sum / float64(s.Count)}, nil
	case c.Type(f) == schema.Int64:
		return schema.Value{Type: schema.Int64, Int: int64(s.SumLow)}, nil
	}
	return schema.Value{Type: schema.Double, Float: sum}, nil
}

// Rows sorts the buckets that f gave, and returns the columns of up to limit of them, from an offset.
// Facets that group by nothing have one bucket, even of no rows. If they summarise nothing either, a count will do.
func (t *Table) Rows(f *Facets, result Result, offset, limit int) ([][]schema.Value, error) {
	buckets := result.Buckets
	if len(buckets) > MaxBuckets {
		return nil, errTooManyBuckets
	}
	if len(f.By) == 0 && len(buckets) == 0 {
		buckets = []Bucket{{Rows: result.Count, Summaries: make([]Summary, len(f.Of))}}
	}
	sorted, err := t.sort(f, buckets)
	if err != nil {
		return nil, err
	}
	sorted = sorted[min(offset, len(sorted)):min(offset+limit, len(sorted))]
	rows := make([][]schema.Value, len(sorted))
	for i, b := range sorted {
		rows[i] = make([]schema.Value, len(t.Columns))
		for j, c := range t.Columns {
			rows[i][j], err = c.value(f, b.Bucket)
			if err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

type keyedBucket struct {
	*Bucket
	key string
}

func (t *Table) sort(f *Facets, buckets []Bucket) ([]keyedBucket, error) {
	sorted := make([]keyedBucket, len(buckets))
	var key []byte
	for i := range buckets {
		b := &buckets[i]
		key = key[:0]
		for _, c := range t.Order {
			v, err := c.value(f, b)
			if err != nil {
				return nil, err
			}
			key = c.appendValue(key, v)
		}
		for _, v := range b.Values {
			key = Direction{}.appendValue(key, v)
		}
		sorted[i] = keyedBucket{b, string(key)}
	}
	slices.SortFunc(sorted, func(a, b keyedBucket) int { return strings.Compare(a.key, b.key) })
	return sorted, nil
}
