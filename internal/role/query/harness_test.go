package query

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	dim            = 16
	cellsPerRegion = 3
	keySpace       = 400
	elsewhere      = transport.Addr("elsewhere:1")
)

// harness runs a query node, and plays the coordinator, index nodes and gateway.
type harness struct {
	*testing.T
	rand   *rand.Rand
	node   cluster.Node
	server *Server
	stop   func()
	def    *catalog.Collection
	files  int
	now    *world                         // published
	cells  map[view.RegionID][]uint32     // that reads name
	keys   map[string]protocol.RegionKeys // read so far, by file
}

// world is a view, and the plain map that it should amount to.
type world struct {
	*view.View
	rows map[schema.Key]placedRow
}

type placedRow struct {
	schema.Row
	region view.RegionID
	cell   uint32
}

type silence struct{}

func (silence) Announce(string, uint64)                       {}
func (silence) Notices() (map[string]uint64, <-chan struct{}) { return nil, nil }

func start(t *testing.T, seed uint64, key schema.Type, metric vector.Metric) *harness {
	return startOn(t, blob.NewMemory(), seed, key, metric)
}

func startOn(t *testing.T, store blob.Store, seed uint64, key schema.Type, metric vector.Metric) *harness {
	h := startIn(t, store, t.TempDir(), seed, key, metric)
	h.run()
	h.publish(&world{&view.View{Collection: h.def.ID}, map[schema.Key]placedRow{}})
	return h
}

// run runs the node until the test ends, or stop is called.
func (h *harness) run() {
	ctx, cancel := context.WithCancel(h.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = h.server.Run(ctx) })
	h.stop = func() { cancel(); running.Wait() }
	h.Cleanup(h.stop)
}

// startIn returns a node that is not running yet.
func startIn(t *testing.T, store blob.Store, dir string, seed uint64, key schema.Type, metric vector.Metric) *harness {
	h := &harness{T: t, rand: rand.New(rand.NewPCG(seed, 0)), keys: map[string]protocol.RegionKeys{}}
	network, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	h.must(err)
	log := slog.New(slog.DiscardHandler)
	h.node = cluster.Node{Dir: dir, Net: network, Store: store, State: cluster.NewState(store, silence{}, log), Log: log}
	h.server = New(h.node)
	// The seeds take turns to keep every vector on disk, some of them, and none.
	h.server.host.VectorCache = []int64{view.AssuredVectorBytes, 8 << 10, 0}[seed/2%3]
	t.Cleanup(func() { network.Close() })
	h.must(h.node.State.Update(t.Context(), func(c *catalog.Catalog) error {
		if len(c.Collections) > 0 { // another node's store
			h.def = c.Collections[0]
			return nil
		}
		h.def = &catalog.Collection{ID: catalog.ID(c.Version), Name: "c", Metric: metric, Shards: make([]catalog.Shard, 1), Schema: schema.Schema{
			Key: schema.Field{Name: "id", Type: key}, Vector: "v", Dim: dim, Attrs: []schema.Field{{Name: "price", Type: schema.Int64}},
		}}
		c.Collections = append(c.Collections, h.def)
		return nil
	}))
	return h
}

func (h *harness) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harness) await(what string, done func() bool) {
	h.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatal("gave up waiting for", what)
		}
	}
}

func (h *harness) key(n int) schema.Key {
	if h.def.Schema.Key.Type == schema.Int64 {
		return schema.Key{Int: int64(n - 5)}
	}
	if n == 0 {
		return schema.Key{} // the empty string is a key too
	}
	return schema.Key{Str: fmt.Sprint("k", n)}
}

func (h *harness) floats(n int) []float32 {
	v := make([]float32, n)
	for i := range v {
		v[i] = float32(h.rand.NormFloat64())
	}
	return v
}

func (h *harness) file() string {
	h.files++
	return fmt.Sprint("files/", h.files)
}

// draft returns the next world, as yet no different from the published one.
func (h *harness) draft() *world {
	v := *h.now.View
	v.Number, v.Stamp = v.Number+1, h.rand.Uint64()
	v.Regions, v.Deltas = slices.Clone(v.Regions), slices.Clone(v.Deltas)
	return &world{&v, maps.Clone(h.now.rows)}
}

func (h *harness) addRegion(w *world, rows segment.Block) {
	w.LastRegion++
	r := view.Region{
		ID: w.LastRegion, File: h.file(), Base: w.Frontier, Rows: rows.Len(), Owners: []transport.Addr{h.node.Net.Self()},
		Normalized: h.def.Metric == vector.Cosine != (w.LastRegion%6 == 0), // some were drawn for another metric
	}
	h.must(segment.WriteBase(h.Context(), h.node.Store, r.File, &segment.Region{Centres: h.floats(cellsPerRegion * dim), Block: rows}))
	w.Regions = append(w.Regions, r)
	for i, key := range rows.Keys {
		w.rows[key] = placedRow{rows.Row(i), r.ID, rows.Cells[i]}
	}
}

// seal makes random changes. The rows go to sections, and perhaps to a new region.
func (h *harness) seal(w *world) *world {
	delta := view.Delta{File: h.file(), After: w.Frontier, Through: w.Frontier + 10}
	sections, choices := make([]segment.Section, len(w.Regions)+1), len(w.Regions)
	if len(w.Regions) < 2 || h.rand.IntN(4) == 0 {
		choices++
	}
	var changed []segment.Changed
	for _, n := range h.rand.Perm(keySpace)[:1+h.rand.IntN(80)] {
		key := h.key(n)
		changed = append(changed, segment.Changed{Key: key, Time: delta.Through - hlc.Timestamp(h.rand.IntN(10))})
		if delete(w.rows, key); h.rand.IntN(4) == 0 {
			continue
		}
		row := schema.Row{Key: key, Vector: h.floats(dim), Attrs: schema.AppendAttrs(nil, []schema.Value{{Type: schema.Int64, Int: h.rand.Int64N(100)}})}
		i, cell := h.rand.IntN(choices), h.rand.Uint32N(cellsPerRegion)
		if sections[i].Add(row, cell); i < len(w.Regions) {
			sections[i].Region = w.Regions[i].ID
			w.rows[key] = placedRow{row, w.Regions[i].ID, cell}
		}
	}
	h.must(segment.WriteDelta(h.Context(), h.node.Store, delta.File, changed, sections[:len(w.Regions)]))
	w.Frontier, w.Deltas = delta.Through, append(w.Deltas, delta)
	if fresh := sections[len(w.Regions)].Block; choices > len(w.Regions) {
		h.addRegion(w, fresh)
	}
	return w
}

// compact replaces a region or two by what segment.Replay says they hold.
func (h *harness) compact(w *world) *world {
	i := h.rand.IntN(len(w.Regions))
	j := min(i+1+h.rand.IntN(2), len(w.Regions))
	held, err := segment.Replay(h.Context(), h.node.Store, w.Regions[i:j], w.View)
	h.must(err)
	var rows segment.Block
	for _, holding := range held {
		for k := range holding.Len() {
			rows.Add(holding.Row(k), holding.Cells[k])
		}
	}
	w.Regions = slices.Delete(w.Regions, i, j)
	h.addRegion(w, rows)
	return w
}

// merge replaces the last few deltas by one.
func (h *harness) merge(w *world) *world {
	i := max(0, len(w.Deltas)-2-h.rand.IntN(3))
	changed, sections, err := segment.MergeDeltas(h.Context(), h.node.Store, w.Regions, w.Deltas[i:])
	h.must(err)
	merged := view.Delta{File: h.file(), After: w.Deltas[i].After, Through: w.Frontier}
	h.must(segment.WriteDelta(h.Context(), h.node.Store, merged.File, changed, sections))
	w.Deltas = append(w.Deltas[:i], merged)
	return w
}

// move takes a region away from the node, or gives it back.
func (h *harness) move(w *world) *world {
	r := &w.Regions[h.rand.IntN(len(w.Regions))]
	if r.Owners[0] == elsewhere {
		r.Owners = []transport.Addr{h.node.Net.Self()}
	} else {
		r.Owners = []transport.Addr{elsewhere}
	}
	return w
}

func (w *world) owned() (ids []view.RegionID) {
	for _, r := range w.Regions {
		if r.Owners[0] != elsewhere {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

func (h *harness) askPrepare(w *world) (protocol.Prepared, error) {
	return protocol.PrepareMethod.Call(h.Context(), h.node.Net, h.node.Net.Self(), protocol.Prepare{View: *w.View})
}

func (h *harness) prepare(w *world) {
	if len(w.Checkpoints) > 0 && h.node.State.View(h.def.ID).Frontier < w.DeltasBegin() {
		h.node.State.Published(h.now.View) // A real node would read it from the store.
	}
	h.await("a view to be prepared", func() bool {
		prepared, err := h.askPrepare(w)
		h.must(err)
		return len(prepared.Regions) == len(w.owned())
	})
}

func (h *harness) publish(w *world) {
	h.now = w
	h.node.State.Published(w.View)
	h.await("the node to be ready", h.server.Ready)
}

func (h *harness) read(w *world, regions []view.RegionID, q read.Request) (result read.Result, err error) {
	q.Metric = h.def.Metric
	ctx, cancel := context.WithTimeout(h.Context(), time.Minute)
	defer cancel()
	m := protocol.ReadSealed{Collection: h.def.ID, Stamp: w.Stamp, Request: q}
	for _, id := range regions {
		m.Regions = append(m.Regions, protocol.RegionCells{ID: id, Cells: h.cells[id]})
	}
	reply, err := h.node.Net.Call(ctx, h.node.Net.Self(), transport.Fast, protocol.KindReadSealed, codec.Marshal(&m))
	if err == nil {
		err = codec.Unmarshal(reply, &result)
	}
	return result, err
}
