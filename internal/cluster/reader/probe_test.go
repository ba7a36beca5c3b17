package reader

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The shop is small, but has as many small cells as a search needs room to widen in.
const shopDim, shopRows, shopRegions, shopRowsPerCell = 32, 48_000, 12, 32

var (
	shopData   = workload.New(workload.Config{Seed: 1, Dim: shopDim})
	shopSchema = &schema.Schema{
		Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: shopDim, Attrs: []schema.Field{{Name: "lean", Type: schema.Double}},
	}
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeShop returns a view of regions whose rows' lean is their vector's first value.
func writeShop(t *testing.T, store blob.Store) *view.View {
	var vectors []float32
	for n := range uint64(shopRows) {
		vectors = shopData.AppendRow(vectors, n)
	}
	return writeShopOf(t, store, vectors)
}

func writeShopOf(t *testing.T, store blob.Store, vectors []float32) *view.View {
	return writeRegions(t, store, vectors, vectors, shopRegions)
}

// writeRegions draws the cells for one version of the rows, and stores another in them.
func writeRegions(t *testing.T, store blob.Store, drawn, vectors []float32, count int) *view.View {
	centres, cells := ivf.Partition(drawn, shopDim, ivf.Options{RowsPerCell: shopRowsPerCell})
	groups, regions := ivf.Group(centres, shopDim, nil, count), make([]segment.Region, count)
	for cell, group := range groups {
		r := &regions[group]
		for n := range cells {
			if vec := vectors[n*shopDim:][:shopDim]; int(cells[n]) == cell {
				attrs := schema.AppendAttrs(nil, []schema.Value{{Type: schema.Double, Float: float64(vec[0])}})
				r.Rows.Append(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: vec, Attrs: attrs})
				r.Cells = append(r.Cells, uint32(len(r.Centres)/shopDim))
			}
		}
		r.Centres = append(r.Centres, centres[cell*shopDim:][:shopDim]...)
	}
	v := &view.View{Frontier: 1}
	for i := range regions {
		lengths := view.MeasureLengths(regions[i].Vectors, shopDim)
		v.Regions = append(v.Regions, view.Region{ID: view.RegionID(i + 1), File: fmt.Sprint(i), Base: 1, Lengths: lengths})
		must(t, segment.WriteBase(t.Context(), store, fmt.Sprint(i), &regions[i]))
	}
	return v
}

// serveShop has two nodes serve half the regions each, with codes made for a metric. It
// returns a function that makes the scalar indexes which the searches so far would have used.
func serveShop(t *testing.T, store blob.Store, v *view.View, codes vector.Metric) (index func()) {
	return serveShopFrom(t, sealed.NewHost(store, t.TempDir()), v, codes)
}

func serveShopFrom(t *testing.T, host *sealed.Host, v *view.View, codes vector.Metric) (index func()) {
	return serveShopOn(t, []*transport.Network{listen(t), listen(t)}, host, v, codes)
}

func serveShopOn(t *testing.T, nodes []*transport.Network, host *sealed.Host, v *view.View, codes vector.Metric) (index func()) {
	shelf := host.NewShelf(shopSchema)
	var regions []*sealed.Region
	for i := range v.Regions {
		r, err := shelf.Load(t.Context(), &v.Regions[i], codes)
		must(t, err)
		regions = append(regions, r)
	}
	t.Cleanup(func() { shelf.Close(regions) })
	snapshot := shelf.Snapshot(regions, v)
	for _, node := range nodes {
		reader := sealed.Reader{Patient: true}
		var mu sync.Mutex // guards reader
		node.Handle(protocol.KindReadSealed, func(r transport.Request) {
			go func() {
				mu.Lock()
				defer mu.Unlock()
				var m protocol.ReadSealed
				if err := codec.Unmarshal(r.Body, &m); err != nil {
					r.Fail(err)
				} else if result, err := readFor(t.Context(), r.From, node, &reader, snapshot, &m); err != nil {
					r.Fail(err)
				} else {
					r.Reply(codec.Marshal(&result))
				}
			}()
		})
	}
	for i := range v.Regions {
		v.Regions[i].Owners = []transport.Addr{nodes[i%len(nodes)].Self()}
	}
	return func() { shelf.Index(regions...) }
}

// readFor answers a gateway's read as a query node does, which fetches any changes that the read names.
func readFor(ctx context.Context, gateway transport.Addr, node *transport.Network, reader *sealed.Reader, snapshot *sealed.Snapshot, m *protocol.ReadSealed) (read.Result, error) {
	for _, changes := range m.Request.Masked {
		err := snapshot.Learn(ctx, changes, func(ask protocol.AskChangedKeys) (page protocol.ChangedKeys, err error) {
			body, err := node.Call(ctx, gateway, transport.Bulk, protocol.KindChangedKeys, codec.Marshal(&ask))
			if err == nil {
				err = codec.Unmarshal(body, &page)
			}
			return page, err
		})
		if err != nil {
			return read.Result{}, err
		}
	}
	return reader.Read(ctx, snapshot, m)
}

// shopper searches the shop through a gateway that has seen no search before.
type shopper struct {
	*Reader
	t    *testing.T
	view *Routes
}

func newShopper(t *testing.T, store blob.Store, v *view.View, metric, codes vector.Metric) *shopper {
	serveShop(t, store, v, codes)
	return newGatewayFor(t, store, v, metric)
}

// newGatewayFor is newShopper for a shop that is already served.
func newGatewayFor(t *testing.T, store blob.Store, v *view.View, metric vector.Metric) *shopper {
	cells, err := cellmap.NewCache(store).Open(t.Context(), v.Regions, shopDim, metric)
	must(t, err)
	c, _ := newReader(t, &fakeLogs{})
	return &shopper{c, t, c.OpenView(v, &catalog.Collection{Schema: *shopSchema, Metric: metric, Shards: make([]catalog.Shard, 1)}, cells, nil)}
}

// keys runs a search, and its sample if one is due.
func (s *shopper) keys(request read.Request, target float64) []int64 {
	keys := s.search(request, target)
	if len(s.host.samples) > 0 {
		(<-s.host.samples).takeWithBlend(s.t.Context())
	}
	return keys
}

// search returns the keys that a search finds, in order.
func (s *shopper) search(request read.Request, target float64) []int64 {
	frontier := s.view.Frontier
	search := search{
		Reader: s.Reader, view: s.view, request: request, patience: fanout.Scan.Timeout,
		snapshot: SnapshotAt(frontier, growing.New(frontier)),
	}
	result, err := search.answer(s.t.Context(), target)
	must(s.t, err)
	var keys []int64
	for _, hit := range result.Hits {
		keys = append(keys, hit.Key.Int)
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// recall returns the true recall of so many searches, which must each have all the rows due.
func (s *shopper) recall(queries uint64, where string, limit int, target float64) float64 {
	e, err := filter.Parse(where, shopSchema, nil)
	must(s.t, err)
	sought, found := 0, 0
	for query := range queries {
		request := read.Request{
			Source:    read.Source{Metric: s.view.Metric, Vector: shopData.Query(query)},
			Filter:    e,
			Collector: read.Collector{Limit: limit},
		}
		got := s.keys(request, target)
		request.Exact = true
		want := s.keys(request, target)
		if len(got) != len(want) {
			s.t.Errorf("%q: query %d found %d different rows, want %d", where, query, len(got), len(want))
		}
		sought += len(want)
		found += len(slices.DeleteFunc(got, func(key int64) bool { return !slices.Contains(want, key) }))
	}
	if sought == 0 {
		return 1
	}
	return float64(found) / float64(sought)
}

func TestFilteredSearchesGoOnUntilTheyHaveTheNearestRows(t *testing.T) {
	store := blob.NewMemory()
	v := writeShop(t, store)
	for _, codes := range []vector.Metric{vector.L2, vector.IP} { // as just after the metric has changed
		for _, where := range []string{
			"id % 2 == 0", "id % 20 == 0", "id % 500 == 0", "id % 10000 == 0", "id < 0",
			"lean > 0", "lean > 1", "lean > 1.5 and id % 3 == 0", "lean > 1 + id % 2", "id % 400 < id % 3 - 1",
		} {
			index := serveShop(t, store, v, codes) // afresh, since a shelf indexes only a few operands
			s := newGatewayFor(t, store, v, vector.L2)
			unindexed := s.recall(12, where, 10, recall.Default)
			index()
			indexed := s.recall(12, where, 10, recall.Default)
			if min(unindexed, indexed) < 0.9 {
				t.Errorf("%s, with %v codes: the recall is %.3f without indexes and %.3f with them", where, codes, unindexed, indexed)
			}
		}
	}
}

func TestEachKindHasItsRecallFromItsFirstHundredSearches(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares a thousand searches with exact ones")
	}
	store := blob.NewMemory()
	v := writeShop(t, store)
	for _, kind := range []struct {
		metric vector.Metric
		where  string
		limit  int
		target float64
	}{
		{vector.L2, "", 1, 0.95}, {vector.L2, "", 10, 0.95}, {vector.L2, "", 10, 0.99}, {vector.L2, "", 1000, 0.95},
		{vector.L2, "id % 10 == 0", 10, 0.95}, {vector.L2, "id % 100 == 0", 10, 0.95}, {vector.L2, "lean > 1", 10, 0.95},
		{vector.IP, "", 10, 0.95}, {vector.IP, "lean > 1", 100, 0.95},
	} {
		s := newShopper(t, store, v, kind.metric, kind.metric)
		got := s.recall(100, kind.where, kind.limit, kind.target)
		estimate := s.calibrator.Estimates()[0]
		t.Logf("%+v: recall %.3f, estimated at %.3f, from %.0f cells", kind, got, estimate.Recall, estimate.NProbe)
		if got < kind.target || math.Abs(got-estimate.Recall) > 0.02 {
			t.Errorf("%+v: the recall is %.3f, and is estimated at %.3f", kind, got, estimate.Recall)
		}
	}
}
