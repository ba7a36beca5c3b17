package paging

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// shallowRows is how far into a large collection an iterator goes by approximate searches. Each
	// finds all the earlier pages' rows again, so beyond this an exact search from the cursor is cheaper.
	shallowRows = 1024
	// An exact search bounds every row, however few it returns. So it also lists the keys of the
	// next pages: aheadGrowth times as many as the client has read, up to about aheadBytes.
	aheadGrowth = 8
	aheadBytes  = 1 << 20
	// fewestGaps between rows give a usable estimate of their spacing.
	fewestGaps = 5
)

// iteratorPage returns the rows after the request's cursor, at their exact distances.
// Beyond the request's limit it may list the next rows too, without their fields.
func (s *Searcher) iteratorPage(ctx context.Context, q read.Request, page *read.Page) ([]read.Hit, error) {
	exact := q
	exact.Exact = true
	if q.After != nil && q.Floor.Admits(q.After.Floor().Distance) {
		exact.Floor = q.After.Floor()
	}
	var hits []read.Hit
	var err error
	switch {
	case len(page.Ahead) > 0:
		hits, err = s.among(ctx, exact, page.Ahead)
	case !q.Exact && !s.Small && page.Position >= 0 && page.Position+q.Limit <= shallowRows:
		hits, err = s.shallowPage(ctx, q, exact, page.Position)
	case page.Position > 0 && q.After != nil:
		hits, err = s.readAhead(ctx, exact, page)
	}
	if err != nil || len(hits) >= q.Limit {
		return hits, err
	}
	return s.hits(ctx, exact, s.Recall) // Only this may say that no rows are left.
}

// among answers a request from the rows with some keys.
func (s *Searcher) among(ctx context.Context, q read.Request, keys []schema.Key) ([]read.Hit, error) {
	q.Filter = q.Filter.Among(s.Schema, slices.SortedFunc(slices.Values(keys), schema.Key.Compare))
	return s.hits(ctx, q, s.Recall)
}

// shallowPage finds the rows up to a page's end approximately, and answers an exact request from those.
func (s *Searcher) shallowPage(ctx context.Context, q, exact read.Request, position int) ([]read.Hit, error) {
	q.Collector, q.Projection = read.Collector{Limit: position + q.Limit}.FirstAsk(), read.Projection{}
	candidates, err := s.hits(ctx, q, max(s.Recall, thoroughRecall))
	if err != nil || len(candidates) < exact.Limit {
		return nil, err
	}
	return s.among(ctx, exact, keysOf(candidates))
}

// readAhead returns a full page and the rows after it, or nothing.
func (s *Searcher) readAhead(ctx context.Context, exact read.Request, page *read.Page) ([]read.Hit, error) {
	wide := exact
	wide.Limit, wide.Projection = min(aheadGrowth*page.Position, aheadBytes/(16+len(exact.After.Key.Str)), read.MaxLimit), read.Projection{}
	if wide.Limit < 2*exact.Limit {
		return nil, nil
	}
	if page.Spacing > 0 {
		// Without a bound, every node would score a whole limit of rows. This one supposes that the number of rows
		// grows exponentially with the distance. If that is wrong, the list is only shorter, or no cheaper.
		rank := float64(page.Position)
		span := float64(page.Spacing) * rank * math.Log1p(float64(wide.Limit)/rank)
		wide.MaxDistance = read.Bound{Set: true, Distance: exact.After.Distance + float32(span)}
	}
	ahead, err := s.hits(ctx, wide, s.Recall)
	ahead = slices.DeleteFunc(ahead, func(hit read.Hit) bool { return wide.MaxDistance.Set && hit.Reach() > wide.MaxDistance.Distance })
	switch {
	case errors.Is(err, failure.TooLarge): // Later keys are far longer than the cursor's.
		return nil, nil
	case err != nil || len(ahead) < exact.Limit:
		return nil, err
	case exact.Projection == wide.Projection:
		return ahead, nil
	}
	hits, err := s.among(ctx, exact, keysOf(ahead[:exact.Limit]))
	if len(hits) < exact.Limit {
		return nil, err
	}
	return append(hits, ahead[exact.Limit:]...), nil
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
	Spacing  float32      // likewise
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
	w.Float32(it.Spacing)
	w.Float32(it.Bound)
	w.Bool(it.Cursor != nil)
	if it.Cursor != nil {
		it.Cursor.Encode(w)
	}
}

// Decode implements codec.Decoder.
func (it *Iterator) Decode(r *codec.Reader) {
	*it = Iterator{ID: r.Uint64(), Snapshot: hlc.Timestamp(r.Uint64()), Position: int(r.Int()), Spacing: r.Float32(), Bound: r.Float32()}
	if r.Bool() {
		it.Cursor = read.DecodeCursor(r)
	}
	if it.Position < -1 || it.Position > 1<<48 {
		r.Fail("position out of range")
	}
}

// Ask turns a search for one page of rows into that for the iterator's next page. It asks
// for one row more, which shows whether the page ends in a tie.
func (m *Memory) Ask(it *Iterator, q *read.Request) {
	page := read.Page{Iterator: true, Position: it.Position, Spacing: it.Spacing}
	if q.Page != nil {
		page.Like, page.Scope = q.Page.Like, q.Page.Scope
	}
	q.Page, q.After = &page, it.Cursor
	q.Limit++
	if it.Cursor == nil {
		return
	}
	ahead := m.getKeys(aheadKey(it.ID))
	if i := slices.Index(ahead, it.Cursor.Key) + 1; i > 0 && len(ahead)-i >= q.Limit {
		page.Ahead = ahead[i:min(len(ahead), i+q.FirstAsk().Limit)]
	}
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
	if len(hits) > size+1 {
		m.putKeys(aheadKey(it.ID), keysOf(hits))
	}
	it.Cursor = it.Cursor.Advance(page)
	if it.Position >= 0 {
		it.Position += len(page)
	}
	last := &page[len(page)-1]
	it.Spacing = 0
	if gaps := len(page) / 2; gaps >= fewestGaps {
		it.Spacing = (last.Distance - page[len(page)-1-gaps].Distance) / float32(gaps)
	}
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

func aheadKey(id uint64) memoryKey { return boundKey(id, float32(math.NaN())) }

func boundKey(id uint64, bound float32) (key memoryKey) {
	binary.LittleEndian.PutUint64(key[:], id)
	binary.LittleEndian.PutUint32(key[8:], math.Float32bits(bound))
	return key
}
