// Package read is the question that growing and sealed segments both answer,
// and the collector that reduces their rows and merges their answers.
package read

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// MaxLimit is the most rows that a client may ask for, as in Milvus.
const MaxLimit = 16384

const (
	// MaxBytes bounds the Size of one call's results. It has room for MaxLimit rows
	// of the largest dimension.
	MaxBytes = 512 << 20
	// HitBytes is about what a hit takes before its vector and attributes.
	HitBytes = 128
	// maxScan is as many rows as MaxBytes can hold.
	maxScan = MaxBytes / HitBytes
)

// ErrTooLarge refuses a read whose results are over MaxBytes.
var ErrTooLarge = failure.TooLarge.Errorf("the result is over %d MiB; ask for fewer rows or fields, or use a query iterator", MaxBytes>>20)

// Request is a question about a collection's live rows. Source yields and scores rows, Filter
// selects among them, Collector reduces them to a Result, and Projection says what its hits carry.
// Those and Page are the client's. The other two are filled in on the way to the rows.
type Request struct {
	Source
	Filter *filter.Expr
	Collector
	Projection
	Page *Page // nil in a plain read

	Visibility
	Hints
}

// Nearest returns a request for the rows nearest to a vector, approximately.
func Nearest(metric vector.Metric, query []float32, limit int) Request {
	return Request{Source: Source{Metric: metric, Vector: query}, Collector: Collector{Limit: limit}}
}

// Scan returns a request for the rows with the lowest keys among those that pass a filter, which may be nil.
func Scan(which *filter.Expr, limit int) Request {
	return Request{Source: Source{From: AllRows}, Filter: which, Collector: Collector{Limit: limit}}
}

// FirstLimit returns the limit with which to begin a scan that has none, and whether
// it is sure to be enough.
func FirstLimit(which *filter.Expr) (limit int, whole bool) {
	if keys, limited, _ := which.Keys(); limited && len(keys) <= MaxLimit {
		return max(len(keys), 1), true
	}
	return MaxLimit, false
}

// Count returns a request for the number of rows that pass a filter, which may be nil.
func Count(which *filter.Expr) Request {
	return Request{Source: Source{From: AllRows}, Filter: which, Collector: Collector{Count: true}}
}

// SourceKind is a way to find and score rows.
type SourceKind uint8

// The kinds of source.
const (
	ByVector SourceKind = iota // each row is at its distance from Source.Vector
	AllRows                    // every row is at distance zero, so they are in the order of their keys
	ByField                    // each row is at the exact distance that Source.Field gives it; unless Exact, a dense field may miss a few
)

// Source says which rows a read considers, and gives each a distance.
type Source struct {
	From   SourceKind
	Metric vector.Metric
	// Exact asks for what a comparison with every row's original vector would give.
	Exact bool
	// Floor leaves out the rows that are nearer. Only an exact search of a segment can have one.
	Floor  Bound
	Vector []float32
	// Field is set for ByField. With AllRows, it asks for Result.Terms: see CountTerms.
	Field *FieldQuery
}

// Ranked reports whether the rows are ordered by their distances.
func (s *Source) Ranked() bool { return s.From != AllRows }

// Approximate reports whether the source may miss rows, and estimate their distances.
func (s *Source) Approximate() bool { return s.From == ByVector && !s.Exact }

// Projection says what a Hit carries beside its key and its distance.
type Projection struct {
	WantAttrs, WantVector bool
}

// Visibility names rows that a part holds, but must treat as absent. It is applied before the collector.
type Visibility struct {
	// Exclude lists keys, some perhaps twice, whose sealed rows the caller knows to be stale.
	Exclude []schema.Key
	// Masked takes the place of Exclude when there are too many keys to send with each request.
	Masked []Changes
	// DeletedThrough hides the growing rows that were deleted after the snapshot, up to that time. It is not encoded.
	DeletedThrough hlc.Timestamp
}

// Hints say how to run a read. They change its cost, and the recall of an approximate source, but not its meaning.
type Hints struct {
	// MaxDistance lets a ranked source leave out the rows that are farther.
	MaxDistance Bound
	// Guessed says that MaxDistance is a generous guess, so an approximate source may prune more by its codes.
	Guessed bool
	// Precise has an approximate source rank its rows by their raw vectors, and prune less by their codes.
	Precise bool
	// LongRows has an approximate source under IP also consider each region's unusually long rows, whatever their cells.
	LongRows bool
	// Batch says that the request is one of many in a client's call. If it proves slow, it
	// gives way to those of other calls.
	Batch bool
	// Meter, if set, limits and can interrupt a read of growing rows. It is not encoded.
	Meter *filter.Meter
}

// Changes names the changes above a view's frontier in a gateway's mirror of one shard. A sealed
// row is stale if its key was written there by Snapshot, or deleted there by Through.
type Changes struct {
	Mirror            uint64 // see growing.Segment.ID
	Snapshot, Through hlc.Timestamp
}

// Bound is a distance, or if not Set, none.
type Bound struct {
	Set      bool
	Distance float32
}

// Admits reports whether a row is no nearer than b.
func (b Bound) Admits(distance float32) bool { return !b.Set || distance >= b.Distance }

// Encode implements codec.Encoder.
func (q *Request) Encode(w *codec.Writer) {
	w.Byte(byte(q.From))
	w.Byte(byte(q.Metric))
	w.Bool(q.Exact)
	q.Floor.encode(w)
	w.Floats(q.Vector)
	q.Filter.Encode(w)
	w.Uint(uint64(q.Limit))
	w.Bool(q.Count)
	w.Bool(q.WantAttrs)
	w.Bool(q.WantVector)
	q.MaxDistance.encode(w)
	w.Bool(q.Precise)
	w.Bool(q.LongRows)
	w.Bool(q.Batch)
	schema.EncodeKeys(w, q.Exclude)
	w.Count(len(q.Masked))
	for _, c := range q.Masked {
		w.Uint64(c.Mirror)
		w.Uint64(uint64(c.Snapshot))
		w.Uint64(uint64(c.Through))
	}
	q.encodeExtensions(w)
}

// Decode implements codec.Decoder.
func (q *Request) Decode(r *codec.Reader) {
	*q = Request{
		Source:     Source{From: SourceKind(r.Byte()), Metric: vector.Metric(r.Byte()), Exact: r.Bool(), Floor: decodeBound(r), Vector: r.Floats()},
		Filter:     filter.Decode(r),
		Collector:  Collector{Limit: int(r.Uint()), Count: r.Bool()},
		Projection: Projection{WantAttrs: r.Bool(), WantVector: r.Bool()},
		Hints:      Hints{MaxDistance: decodeBound(r), Precise: r.Bool(), LongRows: r.Bool(), Batch: r.Bool()},
		Visibility: Visibility{Exclude: schema.DecodeKeys(r)},
	}
	for range r.Count(24) {
		q.Masked = append(q.Masked, Changes{r.Uint64(), hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint64())})
	}
	q.decodeExtensions(r)
	most := MaxLimit // and a part is asked for up to twice that, since some may be hidden
	if !q.Ranked() {
		most = maxScan
	}
	switch {
	case q.From > ByField || q.Metric > vector.Cosine || q.Limit < 0 || q.Limit > 2*most:
		r.Fail("source, metric or limit out of range")
	case q.From == ByField && q.Field == nil:
		r.Fail("a search of a field names none")
	case q.Ranked() && q.Aggregates():
		r.Fail("an aggregate needs a source that yields every row")
	case q.Ranked() && q.Order != nil:
		r.Fail("a search is ordered after its merge")
	}
}

func (b Bound) encode(w *codec.Writer) {
	w.Bool(b.Set)
	w.Float32(b.Distance)
}

func decodeBound(r *codec.Reader) Bound { return Bound{Set: r.Bool(), Distance: r.Float32()} }
