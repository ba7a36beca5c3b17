package replicarpc

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Finish is a readreplica.Request. With no reads, it only asks for a snapshot.
// Of each sealed hit it carries just what a merge looks at, so its size does not depend on the fields that the client wants.
type Finish struct {
	Ticket    shardclient.Ticket // or the zero value
	MayMove   bool
	Freshness shardclient.Freshness
	View      readreplica.ViewID
	Reads     []readreplica.Read // for each of which CanFinish holds
}

// CanFinish reports whether a read can be sent in a Finish. Its collectors must only keep the first few rows.
func CanFinish(q *readreplica.Read) bool {
	plain := func(c read.Collector) bool { return c == read.Collector{Limit: c.Limit} }
	return q.Through == nil && plain(q.Asked) && plain(q.Request.Collector)
}

// Encode implements codec.Encoder.
func (m *Finish) Encode(w *codec.Writer) {
	m.Ticket.Encode(w)
	w.Bool(m.MayMove)
	encodeFreshness(w, m.Freshness)
	encodeView(w, m.View)
	w.Count(len(m.Reads))
	for i := range m.Reads {
		q := &m.Reads[i]
		q.Request.Encode(w)
		w.Uint(uint64(q.Asked.Limit))
		w.Bool(q.ByCell)
		w.Bool(q.Slow)
		schema.EncodeTags(w, q.Cells)
		w.Count(len(q.Sealed))
		for _, part := range q.Sealed {
			w.Count(len(part.Hits))
			for j := range part.Hits {
				encodeScore(w, &part.Hits[j])
			}
		}
	}
}

// Decode implements codec.Decoder. It reuses the memory of m.Reads.
func (m *Finish) Decode(r *codec.Reader) {
	m.Ticket.Decode(r)
	m.MayMove, m.Freshness, m.View = r.Bool(), decodeFreshness(r), decodeView(r)
	m.Reads = resized(m.Reads, r.Count(16))
	for i := range m.Reads {
		q := &m.Reads[i]
		q.Request.Decode(r)
		q.Asked.Limit, q.ByCell, q.Slow = int(r.Uint()), r.Bool(), r.Bool()
		q.Cells = schema.DecodeTags(r)
		q.Sealed = resized(q.Sealed, r.Count(1))
		for part := range q.Sealed {
			q.Sealed[part].Hits = resized(q.Sealed[part].Hits, r.Count(scoreBytes))
			for j := range q.Sealed[part].Hits {
				decodeScore(r, &q.Sealed[part].Hits[j])
			}
		}
	}
}

// resized returns a list of n elements, or nil if that is none. They keep whatever they held.
func resized[T any](list []T, n int) []T {
	if n == 0 {
		return nil
	}
	return slices.Grow(list[:0], n)[:n]
}

const scoreBytes = 12

func encodeScore(w *codec.Writer, hit *read.Hit) {
	hit.Key.Encode(w)
	w.Float32(hit.Distance)
	w.Float32(hit.Error)
	w.Uint32(uint32(hit.Fingerprint))
}

func decodeScore(r *codec.Reader, hit *read.Hit) {
	hit.Key.Decode(r)
	hit.Distance, hit.Error, hit.Fingerprint, hit.Attrs = r.Float32(), r.Float32(), vector.Fingerprint(r.Uint32()), leftBehind
}

// leftBehind stands for the attributes of a sealed hit, whose row has stayed on the gateway. It is recognised by its address.
var leftBehind = []byte{0}

func isLeftBehind(hit *read.Hit) bool { return len(hit.Attrs) == 1 && &hit.Attrs[0] == &leftBehind[0] }

// Finished answers a Finish. The gateway must pass each outcome to RestoreRows.
type Finished struct {
	Ticket   shardclient.Ticket
	Time     hlc.Timestamp
	Outcomes []readreplica.Outcome
}

// Encode implements codec.Encoder.
func (m *Finished) Encode(w *codec.Writer) {
	m.Ticket.Encode(w)
	w.Uint64(uint64(m.Time))
	w.Count(len(m.Outcomes))
	for i := range m.Outcomes {
		o := &m.Outcomes[i]
		shardclient.EncodeError(w, o.Err)
		w.Uint64(uint64(o.Token))
		w.Bool(o.More)
		w.Uint(uint64(o.Next.Limit))
		w.Uint(uint64(o.Duplicates))
		growing := o.Result
		growing.Hits = nil
		w.Count(len(o.Hits))
		for j := range o.Hits {
			sealed := isLeftBehind(&o.Hits[j])
			w.Bool(sealed)
			if sealed {
				encodeScore(w, &o.Hits[j])
			} else {
				growing.Hits = append(growing.Hits, o.Hits[j])
			}
		}
		growing.Encode(w)
	}
}

// Decode implements codec.Decoder. It appends to m.Outcomes.
func (m *Finished) Decode(r *codec.Reader) {
	m.Ticket.Decode(r)
	m.Time = hlc.Timestamp(r.Uint64())
	for range r.Count(8) {
		o := readreplica.Outcome{Err: shardclient.DecodeError(r), Token: hlc.Timestamp(r.Uint64())}
		o.More, o.Next.Limit, o.Duplicates = r.Bool(), int(r.Uint()), int(r.Uint())
		hits, growing := make([]read.Hit, r.Count(scoreBytes)), 0
		for j := range hits {
			if sealed := r.Bool(); sealed {
				decodeScore(r, &hits[j])
			} else {
				growing++
			}
		}
		o.Result.Decode(r)
		if len(o.Hits) != growing {
			r.Fail("the wrong number of growing rows")
			return
		}
		for j := range hits {
			if !isLeftBehind(&hits[j]) {
				hits[j], o.Hits = o.Hits[0], o.Hits[1:]
			}
		}
		o.Hits = hits
		m.Outcomes = append(m.Outcomes, o)
	}
}

// RestoreRows gives the sealed hits of a decoded outcome the rest of their rows, from the results that were sent.
func RestoreRows(hits []read.Hit, sealed []read.Result) {
	// Each part's hits are nearly always merged in their order, so a search begins where the last one ended.
	next := make([]int, len(sealed))
	find := func(key schema.Key) *read.Hit {
		for step, more := 0, true; more; step++ {
			more = false
			for part := range sealed {
				list := sealed[part].Hits
				if step >= len(list) {
					continue
				}
				more = true
				if at := (next[part] + step) % len(list); list[at].Key == key {
					next[part] = at + 1
					return &list[at]
				}
			}
		}
		panic(fmt.Sprintf("a replica returned the sealed key %v, which it was not sent", key))
	}
	for i := range hits {
		if hit := &hits[i]; isLeftBehind(hit) {
			whole := *find(hit.Key)
			whole.Distance, whole.Error = hit.Distance, hit.Error // The merge may have scored copies alike.
			*hit = whole
		}
	}
}
