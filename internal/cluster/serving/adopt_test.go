package serving

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// largeGateway follows a collection of 8,000 regions on 1,000 nodes.
type largeGateway struct {
	*Collection
	store   blob.Store
	view    *view.View
	centres []float32 // any stretch of which serves for a region's
}

const largeDim, largeCells, largeRegions = 128, 150, 8000

func newLargeGateway(b *testing.B) *largeGateway {
	g := &largeGateway{store: blob.NewMemory(), view: &view.View{}, centres: make([]float32, largeCells*largeDim+largeRegions)}
	g.Collection = newCollection(b)
	g.host.atlases = cellmap.NewCache(g.store)
	def := &catalog.Collection{}
	def.Schema.Dim = largeDim
	g.def.Store(def)
	for i := range g.centres {
		g.centres[i] = rand.Float32()
	}
	g.rewrite(b, largeRegions)
	return g
}

// rewrite adopts a view with some new regions.
func (g *largeGateway) rewrite(b *testing.B, regions int) {
	b.StopTimer()
	next := *g.view
	next.Regions, g.view = slices.Clone(next.Regions), &next
	for range regions {
		if i := rand.IntN(largeRegions); len(next.Regions) == largeRegions {
			_ = g.store.Delete(b.Context(), next.Regions[i].File)
			next.Regions = slices.Delete(next.Regions, i, i+1)
		}
		next.LastRegion++
		r := view.Region{ID: next.LastRegion, File: view.FilePrefix(1, 1000, rand.Uint64())}
		for range 2 {
			r.Owners = append(r.Owners, transport.Addr(fmt.Sprintf("node%d:7100", rand.IntN(1000))))
		}
		centres := g.centres[rand.IntN(largeRegions):][:largeCells*largeDim]
		if err := segment.WriteBase(b.Context(), g.store, r.File, &segment.Region{Centres: centres}); err != nil {
			b.Fatal(err)
		}
		next.Regions = append(next.Regions, r)
	}
	b.StartTimer()
	if err := g.adopt(b.Context(), g.view); err != nil {
		b.Fatal(err)
	}
	for _, old := range g.views()[1:] {
		g.replica.DropView(old.Growing)
	}
	g.held.Store(new(g.views()[:1]))
}

func BenchmarkAdopt(b *testing.B) {
	g := newLargeGateway(b)
	for b.ReportAllocs(); b.Loop(); {
		g.rewrite(b, 20)
	}
}

// BenchmarkRefile files three seconds of the full load's rows under a view's cells.
func BenchmarkRefile(b *testing.B) {
	const rows, rowsPerChange = 180_000, 25
	g, mirror := newLargeGateway(b), growing.New(0)
	for at := range hlc.Timestamp(rows / rowsPerChange) {
		c := &growing.Change{Time: at + 1}
		c.Rows = schema.Rows{Keys: make([]schema.Key, rowsPerChange), Vectors: g.centres[:rowsPerChange*largeDim], Attrs: make([][]byte, rowsPerChange)}
		for range rowsPerChange {
			c.Tags = append(c.Tags, schema.Tag{Region: 1 + rand.Uint32N(largeRegions), Cell: rand.Uint32N(largeCells)})
		}
		mirror.Append(c)
	}
	cells := growing.NewCells(0, g.views()[0].Growing, mirror)
	for b.ReportAllocs(); b.Loop(); {
		next := cells.Next(0, g.views()[0].Growing)
		next.Inherit(cells)
		next.File()
		cells = next
	}
}

// A view has no cells once every row is deleted, or just after a change of metric.
func TestAdoptAViewWithNoCells(t *testing.T) {
	const dim = 4
	for name, next := range map[string]struct {
		keepRegion bool
		metric     vector.Metric
	}{"no regions": {false, vector.L2}, "regions of another metric": {true, vector.Cosine}} {
		t.Run(name, func(t *testing.T) {
			store, region := blob.NewMemory(), view.Region{ID: 1, File: "base"}
			if err := segment.WriteBase(t.Context(), store, region.File, &segment.Region{Centres: make([]float32, dim)}); err != nil {
				t.Fatal(err)
			}
			c := newCollection(t)
			c.host.atlases = cellmap.NewCache(store)
			adopt := func(metric vector.Metric, regions ...view.Region) *heldView {
				c.def.Store(&catalog.Collection{Schema: schema.Schema{Dim: dim}, Metric: metric, Shards: make([]catalog.Shard, 1)})
				if err := c.adopt(t.Context(), &view.View{Regions: regions}); err != nil {
					t.Fatal(err)
				}
				return c.views()[0]
			}
			mirror, change := growing.New(0), &growing.Change{Time: 1}
			change.Rows.Append(schema.Row{Vector: []float32{1, 2, 3, 4}})
			mirror.Append(change)
			q := readreplica.Read{Request: read.Nearest(vector.L2, change.Rows.Vectors, 1), Asked: read.Collector{Limit: 2}, ByCell: true, Cells: []schema.Tag{{Region: 1}}}
			request := readreplica.Request{At: reader.SnapshotAt(1, mirror).Snapshot, View: adopt(vector.L2, region).ID(), Reads: []readreplica.Read{q}}
			if reply, err := c.replica.Finish(t.Context(), &request, nil); err != nil || len(reply.Outcomes[0].Hits) != 1 {
				t.Fatalf("the row was not filed: %+v, %v", reply, err)
			}

			var regions []view.Region
			if next.keepRegion {
				regions = append(regions, region)
			}
			adopt(next.metric, regions...).Growing.Retag(schema.Tag{}, change.Rows.Vectors)
		})
	}
}
