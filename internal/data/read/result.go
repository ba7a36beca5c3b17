package read

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Hit is one row of an answer.
type Hit struct {
	schema.Row
	Distance float32 // as vector.Metric.Distance gives it; zero unless the source is Ranked
	// Error bounds how far Distance may be from the true one. It is zero if the row's vector was read.
	Error float32
	// Fingerprint is that of the row's vector, or zero if the hits are not ranked by distance.
	Fingerprint vector.Fingerprint
	// A sealed row that an approximate search found through its codes also has the distance to its cell's
	// centroid, and the length of its residual from that centroid. The stopping rule uses them.
	// Residual is zero in any other hit, and only then.
	CentroidDistance, Residual float32
	// Values is the row's sort key in an ordered query, and names its group in a grouped search's answer.
	Values string
}

// Compare orders hits by distance, then by Values, and then by key.
func Compare(a, b Hit) int { return a.compare(&b) }

func (h *Hit) compare(other *Hit) int {
	if c := cmp.Compare(h.Distance, other.Distance); c != 0 {
		return c
	}
	if h.Values != other.Values {
		return cmp.Compare(h.Values, other.Values)
	}
	return h.Key.Compare(other.Key)
}

// Result is what a Collector has made of some rows. Hits are in the order of Compare.
type Result struct {
	Hits  []Hit
	Count int64
	// Buckets are those of Collector.Facets, in no order.
	Buckets []Bucket
	// Terms answers CountTerms.
	Terms TermCounts
	// Complete lists the regions that an approximate search searched whole, though it was not asked to.
	Complete []uint32
}

// Size returns about how much memory a takes, which is more than its encoding does.
func (a *Result) Size() (size int64) {
	for i := range a.Hits {
		hit := &a.Hits[i]
		size += int64(HitBytes + len(hit.Key.Str) + 4*len(hit.Vector) + len(hit.Attrs) + len(hit.Values))
	}
	for i := range a.Buckets {
		size += int64(a.Buckets[i].size())
	}
	return size + int64(4*len(a.Complete)+10*len(a.Terms))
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
	a.encodeExtensions(w)
}

// Decode implements codec.Decoder.
func (a *Result) Decode(r *codec.Reader) { a.DecodeAfter(r, []Hit{}) }

// DecodeAfter is Decode for a caller that reuses memory. It appends the hits to room, which they then share, and returns that.
func (a *Result) DecodeAfter(r *codec.Reader, room []Hit) []Hit {
	a.Count, a.Complete = r.Int(), nil
	for range r.Count(1) {
		a.Complete = append(a.Complete, uint32(r.Uint()))
	}
	first := len(room)
	room = append(room, make([]Hit, r.Count(8))...)
	a.Hits = slices.Clip(room[first:])
	for i := range a.Hits {
		hit := &a.Hits[i]
		hit.Key.Decode(r)
		hit.Distance, hit.Error, hit.Fingerprint = r.Float32(), r.Float32(), vector.Fingerprint(r.Uint32())
		hit.CentroidDistance, hit.Residual = r.Float32(), r.Float32()
		hit.Vector, hit.Attrs = r.Floats(), r.Bytes()
	}
	a.decodeExtensions(r)
	return room
}
