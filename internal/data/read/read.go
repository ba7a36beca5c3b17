// Package read is the question that growing and sealed segments both answer,
// and the rule by which their answers are merged.
package read

import (
	"cmp"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Mode is a kind of question.
type Mode uint8

// The modes.
const (
	Nearest Mode = iota // the Limit rows nearest Vector, approximately
	Exact               // the same, as a comparison with every row's original vector would give them
	Scan                // the Limit rows with the lowest keys
	Count               // how many rows there are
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

// Request is a question about the live rows that pass Filter, less those that Exclude, Masked or DeletedThrough hide.
type Request struct {
	Mode   Mode
	Metric vector.Metric
	Vector []float32
	Limit  int
	Filter *filter.Expr
	// MaxDistance lets a Nearest or an Exact leave out the rows that are farther.
	MaxDistance Bound
	// Precise has a Nearest rank its rows by their raw vectors, and prune less by their codes.
	Precise bool
	// LongRows has a Nearest under IP also consider each region's unusually long rows, whatever their cells.
	LongRows bool
	// Floor leaves the nearest rows out of an Exact.
	Floor Bound
	// Exclude lists keys, some perhaps twice, whose sealed rows the asker knows to be stale.
	Exclude []schema.Key
	// Masked takes the place of Exclude when there are too many keys to send with each request.
	Masked []Changes
	// DeletedThrough hides the growing rows that were deleted after the snapshot, up to that time. It is not encoded.
	DeletedThrough hlc.Timestamp
	// WantAttrs and WantVector say what a Hit carries beside its key.
	WantAttrs, WantVector bool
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

// Ranked reports whether q's hits are ordered by their distance from Vector.
func (q *Request) Ranked() bool { return q.Mode == Nearest || q.Mode == Exact }

// Bound is a distance, or if not Set, none.
type Bound struct {
	Set      bool
	Distance float32
}

// Admits reports whether a row is no nearer than b.
func (b Bound) Admits(distance float32) bool { return !b.Set || distance >= b.Distance }

// Hit is one row of an answer.
type Hit struct {
	schema.Row
	Distance float32 // as vector.Metric.Distance gives it; zero in a Scan
	// Error bounds how far Distance may be from the true one. It is zero if the row's vector was read.
	Error float32
	// Fingerprint is that of the row's vector, or zero if the hits are not ranked by distance.
	Fingerprint vector.Fingerprint
	// A sealed row that a Nearest found through its codes also has the distance to its cell's
	// centroid, and the length of its residual from that centroid. The stopping rule uses them.
	// Residual is zero in any other hit, and only then.
	CentroidDistance, Residual float32
}

// Compare orders hits by distance and then by key.
func Compare(a, b Hit) int {
	if c := cmp.Compare(a.Distance, b.Distance); c != 0 {
		return c
	}
	return a.Key.Compare(b.Key)
}

// Result is an answer: a Count, or Hits in the order of Compare.
type Result struct {
	Hits  []Hit
	Count int64
	// Complete lists the regions that a Nearest searched whole, though it was not asked to.
	Complete []uint32
}

// Size returns about how much memory a takes, which is more than its encoding does.
func (a *Result) Size() (size int64) {
	for i := range a.Hits {
		hit := &a.Hits[i]
		size += int64(HitBytes + len(hit.Key.Str) + 4*len(hit.Vector) + len(hit.Attrs))
	}
	return size + int64(4*len(a.Complete))
}

// Encode implements codec.Encoder.
func (q *Request) Encode(w *codec.Writer) {
	w.Byte(byte(q.Mode))
	w.Byte(byte(q.Metric))
	w.Floats(q.Vector)
	w.Uint(uint64(q.Limit))
	q.Filter.Encode(w)
	schema.EncodeKeys(w, q.Exclude)
	w.Bool(q.WantAttrs)
	w.Bool(q.WantVector)
	w.Bool(q.Floor.Set)
	w.Float32(q.Floor.Distance)
	w.Bool(q.MaxDistance.Set)
	w.Float32(q.MaxDistance.Distance)
	w.Bool(q.Precise)
	w.Bool(q.Batch)
	w.Bool(q.LongRows)
	w.Count(len(q.Masked))
	for _, c := range q.Masked {
		w.Uint64(c.Mirror)
		w.Uint64(uint64(c.Snapshot))
		w.Uint64(uint64(c.Through))
	}
}

// Decode implements codec.Decoder.
func (q *Request) Decode(r *codec.Reader) {
	*q = Request{
		Mode: Mode(r.Byte()), Metric: vector.Metric(r.Byte()), Vector: r.Floats(), Limit: int(r.Uint()),
		Filter: filter.Decode(r), Exclude: schema.DecodeKeys(r), WantAttrs: r.Bool(), WantVector: r.Bool(),
		Floor: Bound{r.Bool(), r.Float32()}, MaxDistance: Bound{r.Bool(), r.Float32()}, Precise: r.Bool(), Batch: r.Bool(),
		LongRows: r.Bool(),
	}
	for range r.Count(24) {
		q.Masked = append(q.Masked, Changes{r.Uint64(), hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint64())})
	}
	most := MaxLimit // and a gateway asks for up to twice that, since it may hide some
	if q.Mode == Scan {
		most = maxScan
	}
	if q.Mode > Count || q.Metric > vector.Cosine || q.Limit < 0 || q.Limit > 2*most {
		r.Fail("mode, metric or limit out of range")
	}
}

// Encode implements codec.Encoder.
func (a *Result) Encode(w *codec.Writer) {
	w.Int(a.Count)
	w.Count(len(a.Complete))
	for _, id := range a.Complete {
		w.Uint(uint64(id))
	}
	w.Count(len(a.Hits))
	for i := range a.Hits {
		hit := &a.Hits[i]
		hit.Key.Encode(w)
		w.Float32(hit.Distance)
		w.Float32(hit.Error)
		w.Uint32(uint32(hit.Fingerprint))
		w.Float32(hit.CentroidDistance)
		w.Float32(hit.Residual)
		w.Floats(hit.Vector)
		w.Bytes(hit.Attrs)
	}
}

// Decode implements codec.Decoder.
func (a *Result) Decode(r *codec.Reader) {
	a.Count, a.Complete = r.Int(), nil
	for range r.Count(1) {
		a.Complete = append(a.Complete, uint32(r.Uint()))
	}
	a.Hits = make([]Hit, r.Count(8))
	for i := range a.Hits {
		hit := &a.Hits[i]
		hit.Key.Decode(r)
		hit.Distance, hit.Error, hit.Fingerprint = r.Float32(), r.Float32(), vector.Fingerprint(r.Uint32())
		hit.CentroidDistance, hit.Residual = r.Float32(), r.Float32()
		hit.Vector, hit.Attrs = r.Floats(), r.Bytes()
	}
}
