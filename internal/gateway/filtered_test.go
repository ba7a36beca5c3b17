package gateway

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/atlas"
	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/filter"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/sealed"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
	"github.com/parcelbright/tidewater/internal/workload"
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
	centres, cells := router.Partition(vectors, shopDim, router.Options{RowsPerCell: shopRowsPerCell})
	groups, regions := router.Group(centres, shopDim, nil, shopRegions), make([]segment.Region, shopRegions)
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
		v.Regions = append(v.Regions, view.Region{ID: view.RegionID(i + 1), File: fmt.Sprint(i), Base: 1})
		must(t, segment.WriteBase(t.Context(), store, fmt.Sprint(i), &regions[i]))
	}
	return v
}

// serveShop has two nodes serve half the regions each, with codes made for a metric.
func serveShop(t *testing.T, store blob.Store, v *view.View, codes vector.Metric) (surveys *atomic.Int64) {
	surveys = new(atomic.Int64)
	shelf := sealed.NewHost(store, t.TempDir()).NewShelf(shopSchema)
	var regions []*sealed.Region
	for i := range v.Regions {
		r, err := shelf.Load(t.Context(), &v.Regions[i], codes)
		must(t, err)
		regions = append(regions, r)
	}
	t.Cleanup(func() { shelf.Close(regions) })
	snapshot, nodes := shelf.Snapshot(regions, v), []*transport.Network{listen(t), listen(t)}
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
				} else if result, err := reader.Read(t.Context(), snapshot, &m); err != nil {
					r.Fail(err)
				} else {
					surveys.Add(int64(len(result.Regions)))
					r.Reply(codec.Marshal(&result))
				}
			}()
		})
	}
	for i := range v.Regions {
		v.Regions[i].Owners = []transport.Addr{nodes[i%2].Self()}
	}
	return surveys
}

func TestFilteredSearchesWidenUntilTheyHaveTheNearestRows(t *testing.T) {
	const queries, limit, effort = 12, 10, leastHabitEffort
	store := blob.NewMemory()
	v := writeShop(t, store)
	cells, err := atlas.NewCache(store).Open(t.Context(), v.Regions, shopDim, vector.L2)
	must(t, err)
	for _, codes := range []vector.Metric{vector.L2, vector.IP} { // as just after the metric has changed
		surveys := serveShop(t, store, v, codes)
		c := &collection{g: &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}}
		held := c.hold(v, &catalog.Collection{}, cells)
		ask := func(mode read.Mode, effort float64, query uint64, e *filter.Expr) (keys []int64) {
			request := read.Request{Mode: mode, Vector: shopData.Query(query), Filter: e}
			s := search{collection: c, view: held, request: request, effort: effort, patience: slow.patience}
			found, err := s.ask(t.Context(), limit, nil, nil)
			must(t, err)
			found.gain(nil)
			for _, hit := range found.sealed[0].Hits {
				keys = append(keys, hit.Key.Int)
			}
			if len(keys) < limit && mode == read.Nearest && !s.exhausted {
				t.Errorf("query %d found %d rows, and has not seen all", query, len(keys))
			}
			return slices.Compact(slices.Sorted(slices.Values(keys)))
		}
		for _, source := range []string{
			"id % 2 == 0", "id % 20 == 0", "id % 500 == 0", "id % 10000 == 0", "id < 0",
			"lean > 0", "lean > 1", "lean > 1.5 and id % 3 == 0", "lean > 1 + id % 2", "id % 400 < id % 3 - 1",
		} {
			e, err := filter.Parse(source, shopSchema, nil)
			must(t, err)
			sought, found := 0, 0
			for query := range uint64(queries) {
				c.habitOf(e).strength.Store(int32(query % 2 * habitMost))
				got, want := ask(read.Nearest, effort, query, e), ask(read.Exact, 0, query, e)
				if len(got) != len(want) {
					t.Errorf("%s: query %d found %d different rows, want %d", source, query, len(got), len(want))
				}
				sought += len(want)
				found += len(slices.DeleteFunc(got, func(key int64) bool { return !slices.Contains(want, key) }))
			}
			if 10*found < 9*sought {
				t.Errorf("%s, with %v codes: found %d of %d rows", source, codes, found, sought)
			}
		}
		if surveys.Load() == 0 {
			t.Error("no search needed a survey")
		}
	}
}
