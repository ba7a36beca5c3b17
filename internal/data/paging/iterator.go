package paging

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"math"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// shallowRows is how far into a large collection an iterator goes by approximate searches. Each
// finds all the earlier pages' rows again, so beyond this an exact search from the cursor is cheaper.
const shallowRows = 1024

// iteratorPage returns the rows after the request's cursor, at their exact distances.
func (s *Searcher) iteratorPage(ctx context.Context, q read.Request, position int) ([]read.Hit, error) {
	exact := q
	exact.Exact = true
	if q.After != nil && q.Floor.Admits(q.After.Floor().Distance) {
		exact.Floor = q.After.Floor()
	}
	if q.Exact || s.Small || position < 0 || position+q.Limit > shallowRows {
		return s.hits(ctx, exact, s.Recall)
	}
	q.Collector, q.Projection = read.Collector{Limit: position + q.Limit}.FirstAsk(), read.Projection{}
	candidates, err := s.hits(ctx, q, max(s.Recall, thoroughRecall))
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	rescore := exact
	rescore.Filter = s.among(candidates)
	hits, err := s.hits(ctx, rescore, s.Recall)
	if err != nil || len(hits) == exact.Limit {
		return hits, err
	}
	return s.hits(ctx, exact, s.Recall) // Only an exact search may say that no rows are left.
}

// Iterator is where a search iterator stands. Clients carry it as a token.
//
// Some SDKs keep the first page's token for good, and of later pages send back only a float, the Bound.
// It is a distance between the last row returned and the next, which is enough to go on from. If those two
// tie, it is a number that no distance can be, and only the gateway that remembers it can go on.
type Iterator struct {
	ID       uint64 // random
	Snapshot hlc.Timestamp
	Position int          // as in read.Page
	Cursor   *read.Cursor // nil before the first row
	Bound    float32
}

// firstHandle is 2 to the 104th. schema.MaxNorm keeps every distance below it.
const firstHandle, handles = (127 + 104) << 23, 23 << 23

var (
	errBadToken  = failure.Invalid.Errorf("the search iterator's token is not one that this cluster made")
	errLostPlace = failure.Invalid.Errorf("the search iterator's last page ended among rows of equal score, and this gateway does not " +
		"know where; start a new iterator, and keep it on one gateway or use an SDK that sends back each page's cursor")
)

// Token returns the iterator as text.
func (it *Iterator) Token() string {
	body := codec.Marshal(it)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(body, codec.Checksum(body)))
}

func parseToken(token string) (it Iterator, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(token)
	end := len(raw) - 4
	if err != nil || end < 0 || codec.Checksum(raw[:end]) != binary.LittleEndian.Uint32(raw[end:]) || codec.Unmarshal(raw[:end], &it) != nil {
		return it, errBadToken
	}
	return it, nil
}

// Encode implements codec.Encoder.
func (it *Iterator) Encode(w *codec.Writer) {
	w.Uint64(it.ID)
	w.Uint64(uint64(it.Snapshot))
	w.Int(int64(it.Position))
	w.Float32(it.Bound)
	w.Bool(it.Cursor != nil)
	if it.Cursor != nil {
		it.Cursor.Encode(w)
	}
}

// Decode implements codec.Decoder.
func (it *Iterator) Decode(r *codec.Reader) {
	*it = Iterator{ID: r.Uint64(), Snapshot: hlc.Timestamp(r.Uint64()), Position: int(r.Int()), Bound: r.Float32()}
	if r.Bool() {
		it.Cursor = read.DecodeCursor(r)
	}
	if it.Position < -1 || it.Position > 1<<48 {
		r.Fail("position out of range")
	}
}

// Ask turns a search for one page of rows into that for the iterator's next page. It asks
// for one row more, which shows whether the page ends in a tie.
func (it *Iterator) Ask(q *read.Request) {
	page := read.Page{Iterator: true, Position: it.Position}
	if q.Page != nil {
		page.Like = q.Page.Like
	}
	q.Page, q.After = &page, it.Cursor
	q.Limit++
}

// Resume returns the iterator of a token, moved on to a later page's bound if that is set.
func (m *Memory) Resume(token string, bound read.Bound) (Iterator, error) {
	it, err := parseToken(token)
	if err != nil || !bound.Set || bound.Distance == it.Bound {
		return it, err
	}
	if later, known := m.get(boundKey(it.ID, bound.Distance)); known {
		return parseToken(string(later))
	}
	if bound.Distance >= math.Float32frombits(firstHandle) {
		return it, errLostPlace
	}
	it.Position, it.Bound, it.Cursor = -1, bound.Distance, &read.Cursor{Distance: bound.Distance}
	it.Cursor.Key.Int = math.MaxInt64 // after every row at that distance
	return it, nil
}

// Advance moves an iterator past a page of so many rows, given the hits that Ask's request found, and returns the page.
func (m *Memory) Advance(it *Iterator, hits []read.Hit, size int) []read.Hit {
	page := hits[:min(len(hits), size)]
	if len(page) == 0 {
		return nil
	}
	it.Cursor = it.Cursor.Advance(page)
	if it.Position >= 0 {
		it.Position += len(page)
	}
	last := &page[len(page)-1]
	switch {
	case len(hits) == len(page):
		it.Bound = last.Reach()
	case hits[size].Distance == last.Distance:
		it.Bound = math.Float32frombits(firstHandle + uint32(last.Key.Hash()%handles))
	default:
		next := hits[size].Distance
		it.Bound = min(last.Distance+(next-last.Distance)/2, math.Nextafter32(next, last.Distance))
	}
	m.put(boundKey(it.ID, it.Bound), []byte(it.Token()))
	return page
}

func boundKey(id uint64, bound float32) (key memoryKey) {
	binary.LittleEndian.PutUint64(key[:], id)
	binary.LittleEndian.PutUint32(key[8:], math.Float32bits(bound))
	return key
}
