package reader

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Routes is a view, with the ways to its cells and to the nodes that serve them.
type Routes struct {
	*view.View
	Metric vector.Metric
	Schema *schema.Schema
	Atlas  *cellmap.Atlas
	// usesStore says that reads of its vectors may have to wait for the object store.
	usesStore bool
	// Parts holds every region. Those that are routed to are also in routed,
	// in the atlas's order, and the others in strays.
	Parts, routed, strays []fanout.Part
	long                  []longRegion      // empty unless the metric is IP
	Growing               *readreplica.View // the replica's index of the rows above it, if the replica is in this process
	// Readers counts the reads and the samples that are using the view.
	Readers atomic.Int32
	text    textRoutes
}

// OpenView prepares to read from a view, until CloseView. Unless last is nil, it is an earlier view's
// routes, which save looking up most owners again. Calls must not overlap.
func (r *Reader) OpenView(v *view.View, def *catalog.Collection, cells *cellmap.Atlas, last *Routes) *Routes {
	routes := &Routes{View: v, Metric: def.Metric, Schema: &def.Schema, Atlas: cells, usesStore: v.OutgrowsVectorCache(def.Schema.Dim)}
	if local := r.replica.Local(); local != nil {
		routes.Growing = local.AddView(routes.ID(), cells)
	}
	if def.Metric == vector.IP {
		routes.long = findLongRegions(v, cells.Regions)
	}
	var known []fanout.Part
	if last != nil {
		known = last.Parts
	}
	routes.Parts = r.host.fanout.QueryNodes.Parts(v.Regions, known)
	if len(cells.Strays) == 0 {
		routes.routed = routes.Parts
		return routes
	}
	for _, whole := range routes.Parts {
		if _, stray := slices.BinarySearch(cells.Strays, whole.ID); stray {
			routes.strays = append(routes.strays, whole)
		} else {
			routes.routed = append(routes.routed, whole)
		}
	}
	return routes
}

// CloseView frees the index of a view's growing rows.
func (r *Reader) CloseView(v *Routes) {
	if local := r.replica.Local(); local != nil {
		local.DropView(v.Growing)
	}
}

// Detach returns a copy of v that outlasts CloseView, for scans and counts. Its readers do not count as v's.
func (v *Routes) Detach() *Routes {
	return &Routes{View: v.View, Metric: v.Metric, Schema: v.Schema, Atlas: v.Atlas, Parts: v.Parts, routed: v.routed, strays: v.strays, long: v.long}
}

// ID returns the name by which a replica knows the view.
func (v *Routes) ID() readreplica.ViewID {
	return readreplica.ViewID{Stamp: v.Stamp, Frontier: v.Frontier, Metric: v.Metric}
}

// Test looks for one key in every region of a view, to find out whether all of them are served.
func (r *Reader) Test(ctx context.Context, v *Routes) error {
	request := read.Scan((*filter.Expr)(nil).Among(v.Schema, []schema.Key{{}}), 1)
	_, err := new(question).prepare(r.host, v, &request, fanout.Interactive, time.Time{}).Read(ctx, v.Parts)
	return err
}
